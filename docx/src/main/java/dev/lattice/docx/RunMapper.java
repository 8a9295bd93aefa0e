package dev.lattice.docx;

import dev.lattice.docx.DraftLine.Piece;
import dev.lattice.docx.model.Inline;
import dev.lattice.docx.model.ListLabel;
import dev.lattice.docx.model.RunFormat;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.xml.Element;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Schema;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives each line its pieces and its {@code style}. That style has the direct formatting of most of the line's text, so most
 * text, and most keystrokes, need no {@code runStyle}.
 */
final class RunMapper {
    private static final String OBJECT = String.valueOf(Schema.OBJECT_CHARACTER);
    private static final int MAX_IMAGE_TWIPS = 100_000;

    private record FormatKey(RunFormat format, String block, boolean isLink, boolean isBase) {}

    private final TemplateBuilder template;
    private final NoteMapper notes;
    private final ReferenceMapper references;
    private final MemoryMeter meter;
    private final Omissions omissions;
    private final Map<FormatKey, Attributes> mappedFormats = new HashMap<>();
    private @Nullable String previousTarget;
    private Attributes linkAttributes = Attributes.NONE;

    RunMapper(
            TemplateBuilder template,
            NoteMapper notes,
            ReferenceMapper references,
            MemoryMeter meter,
            Omissions omissions) {
        this.meter = meter;
        this.template = template;
        this.notes = notes;
        this.references = references;
        this.omissions = omissions;
    }

    void mapLine(DraftLine line) {
        Element base = findBaseProperties(line);
        ListLabel label = line.paragraph.label();
        boolean hasLiteralLabel = label != null && !line.attributes.hasValue("list");
        if (label != null && hasLiteralLabel && !label.label().getText().isBlank()) {
            omissions.addOmissions(Omission.NUMBERING, label.label().getLevel().isBullet() ? 0 : 1);
            line.pieces.add(new Piece(label.label().getText(), mapFormat(line, base, label.format(), null)));
            line.pieces.add(new Piece(
                    label.label().getSeparator(),
                    SuggestionMapper.addMarks(Attributes.NONE, label.format().tracking())));
        }
        references.startLine(line);
        Inline previous = null;
        for (Inline inline : line.paragraph.inlines()) {
            meter.checkCaller();
            if (inline instanceof Inline.Run run) {
                var piece = new Piece(run.text(), mapFormat(line, base, run.format(), run.link()));
                if (previous instanceof Inline.NoteReference reference && notes.hasCustomMark(reference.note())) {
                    notes.takeCustomMark(reference.note(), line.pieces.get(line.pieces.size() - 1), piece);
                }
                line.pieces.add(piece);
            } else if (inline instanceof Inline.NoteReference reference) {
                // A mark is raised wherever it is displayed.
                Attributes format =
                        mapFormat(line, base, reference.format(), null).without("script");
                line.pieces.add(new Piece(OBJECT, format.withAll(notes.getMark(reference.note()))));
            } else if (inline instanceof Inline.Break pageBreak) {
                line.pieces.add(new Piece(
                        OBJECT, mapFormat(line, base, pageBreak.format(), null).with("break", pageBreak.type())));
            } else if (inline instanceof Inline.Image image) {
                line.pieces.add(new Piece(OBJECT, mapImage(line, base, image)));
            } else if (inline instanceof Inline.CommentMarker marker) {
                line.commentMarkers.putIfAbsent(marker, line.pieces.size());
            }
            references.visitInline(inline);
            previous = inline;
        }
        String contentsInstruction = references.finishLine();
        // A line that only completes a cell or a note has no paragraph in the source.
        if (line.paragraph.properties().isPresent() || !line.pieces.isEmpty() || !line.boxId.isEmpty()) {
            Map<String, String> state = Map.of(
                    "block",
                    line.attributes.getString("block"),
                    "list",
                    hasLiteralLabel
                            ? "literal"
                            : line.attributes.getString("list").split("\\|", 2)[0],
                    "indent",
                    Integer.toString(line.attributes.getInteger("indent", 0)),
                    "align",
                    line.attributes.getString("align"),
                    "box",
                    line.boxId,
                    "contents",
                    contentsInstruction);
            if (label != null && !hasLiteralLabel) {
                state = template.addNumberingIds(state, label.label().getList());
            }
            line.attributes =
                    line.attributes.with("style", template.addEntry(state, line.paragraph.properties(), base));
        }
    }

    private static Element findBaseProperties(DraftLine line) {
        Map<Element, Integer> lengths = new LinkedHashMap<>();
        for (Inline inline : line.paragraph.inlines()) {
            if (inline instanceof Inline.Run run) {
                lengths.merge(run.format().properties(), run.text().length(), Integer::sum);
            }
        }
        return lengths.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(line.paragraph.properties().getChild("rPr"));
    }

    private Attributes mapImage(DraftLine line, Element base, Inline.Image image) {
        Attributes attributes =
                mapFormat(line, base, image.format(), image.link()).with("image", image.url());
        if (image.widthTwips() > 0 && image.heightTwips() > 0) {
            attributes = attributes
                    .with("width", Math.min(image.widthTwips(), MAX_IMAGE_TWIPS))
                    .with("height", Math.min(image.heightTwips(), MAX_IMAGE_TWIPS));
        }
        String description = image.description().replaceAll("\\s+", " ");
        if (Schema.isValidAttribute("alt", description)) {
            attributes = attributes.with("alt", description);
        }
        return image.drawing().isPresent()
                ? attributes.with(
                        "runStyle",
                        template.addEntry(
                                Map.of(),
                                image.format().properties(),
                                Descriptions.removeDescriptions(image.drawing())))
                : attributes;
    }

    private Attributes mapFormat(DraftLine line, Element base, RunFormat format, @Nullable String target) {
        Attributes link = mapLink(target);
        Attributes attributes = mapEffects(line, base, format, !link.isEmpty());
        Tracking.FormatChange<RunFormat> change = format.change();
        if (change != null) {
            attributes = SuggestionMapper.addFormatMark(
                    attributes, mapEffects(line, base, change.previous(), !link.isEmpty()), change.author());
        }
        return SuggestionMapper.addMarks(attributes, format.tracking()).withAll(link);
    }

    private Attributes mapEffects(DraftLine line, Element base, RunFormat format, boolean isLink) {
        boolean isBase = format.properties().equals(base)
                || (format.properties().children().isEmpty() && base.children().isEmpty());
        return mappedFormats.computeIfAbsent(
                new FormatKey(format, line.attributes.getString("block"), isLink, isBase), this::createAttributes);
    }

    private Attributes createAttributes(FormatKey key) {
        RunFormat format = key.format;
        Attributes attributes = key.isBase
                ? Attributes.NONE
                : Attributes.of("runStyle", template.addEntry(Map.of(), format.properties()));
        for (Effect effect : format.effects()) {
            if (!(format.inheritedEffects().contains(effect) && effect.isImplied(key.block, key.isLink))) {
                attributes = switch (effect) {
                    case BOLD -> attributes.with("bold", true);
                    case ITALIC -> attributes.with("italic", true);
                    case UNDERLINE -> attributes.with("underline", true);
                    case STRIKE -> attributes.with("strike", true);
                    case SUPERSCRIPT -> attributes.with("script", "super");
                    case SUBSCRIPT -> attributes.with("script", "sub");
                    case CAPITALS -> attributes.with("caps", true);
                    case HIDDEN -> attributes;
                };
            }
        }
        return format.highlight().isEmpty() ? attributes : attributes.with("highlight", format.highlight());
    }

    private Attributes mapLink(@Nullable String target) {
        if (!Objects.equals(target, previousTarget)) {
            previousTarget = target;
            linkAttributes = target == null ? Attributes.NONE : createLinkAttributes(target);
        }
        return linkAttributes;
    }

    private Attributes createLinkAttributes(String target) {
        int schemeLength = target.indexOf(':') + 1;
        String link = target.substring(0, schemeLength).toLowerCase(Locale.ROOT) + target.substring(schemeLength);
        if (Schema.isValidAttribute("link", link)) {
            return Attributes.of("link", link);
        }
        // Word links the entries again when it updates a table of contents.
        omissions.addOmissions(Omission.LINKS, references.isInContents() ? 0 : 1);
        return Attributes.NONE;
    }
}
