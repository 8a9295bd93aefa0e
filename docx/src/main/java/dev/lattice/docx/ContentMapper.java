package dev.lattice.docx;

import dev.lattice.docx.LineFlattener.FlatLine;
import dev.lattice.docx.model.Inline.Run;
import dev.lattice.docx.model.ListLabel;
import dev.lattice.docx.model.ParagraphFormat;
import dev.lattice.docx.model.RunFormat;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.model.WordDocument;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ContentEncoder;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Maps a {@link WordDocument} to content of schema version 1, and reports what that cannot hold. */
final class ContentMapper {
    private static final int MAX_UTF8_BYTES_PER_UNIT = 3;

    private final MemoryMeter meter;
    private final Omissions omissions;
    private final ContentEncoder encoder = new ContentEncoder();
    private @Nullable Attributes previousAttributes;
    private RunFormat previousFormat = RunFormat.PLAIN;
    private @Nullable String previousTarget;
    private Attributes linkAttributes = Attributes.NONE;
    private long length;
    private long formatBytes;

    private ContentMapper(MemoryMeter meter, Omissions omissions) {
        this.meter = meter;
        this.omissions = omissions;
    }

    static ByteChunks mapDocument(WordDocument document, MemoryMeter meter, Omissions omissions) {
        var flattener = new LineFlattener(document, omissions);
        List<FlatLine> lines = flattener.getLines();
        var lists = new ListMapper(lines, flattener.getLiteralListIds());
        var mapper = new ContentMapper(meter, omissions);
        lines.forEach(line -> mapper.appendLine(line, lists.getBlock(line)));
        if (lines.isEmpty()) {
            mapper.appendText("\n", Attributes.NONE);
        }
        return mapper.encoder.build();
    }

    private void appendLine(FlatLine line, String block) {
        ListLabel label = line.label();
        if (label != null && !block.equals("ordered") && !block.equals("bullet")) {
            omissions.addOmissions(Omission.NUMBERING, label.isBullet() ? 0 : 1);
            LineFlattener.createLabelRuns(label).forEach(run -> appendRun(run, block));
        }
        line.runs().forEach(run -> appendRun(run, block));

        ParagraphFormat format = line.format();
        int indent = label != null ? label.level() : Math.round((float) format.indentTwips() / DocxFormat.INDENT_TWIPS);
        Attributes attributes = block.isEmpty() ? Attributes.NONE : Attributes.of("block", block);
        if (indent > 0) {
            attributes = attributes.with("indent", Math.min(indent, DocxFormat.LEVEL_COUNT - 1));
        }
        if (format.alignment() != ParagraphFormat.Alignment.DEFAULT) {
            attributes = attributes.with("align", format.alignment().name().toLowerCase(Locale.ROOT));
        }
        appendText("\n", attributes);
        previousFormat = RunFormat.PLAIN;
    }

    private void appendRun(Run run, String block) {
        if (run.text().isEmpty()) {
            return;
        }
        RunFormat format = run.format();
        reportPassage(format, Effect.HIGHLIGHT, Omission.HIGHLIGHTING);
        reportPassage(format, Effect.CAPITALS, Omission.CAPITALS);
        previousFormat = format;
        Attributes attributes = mapLink(run.link());
        // The editor displays these effects for the block or the link itself.
        if (hasOwnEffect(format, Effect.UNDERLINE, !attributes.isEmpty()) || format.hasEffect(Effect.INSERTED)) {
            attributes = attributes.with("underline", true);
        }
        if (hasOwnEffect(format, Effect.BOLD, block.startsWith("h") && !block.equals("h6"))) {
            attributes = attributes.with("bold", true);
        }
        if (hasOwnEffect(format, Effect.ITALIC, List.of("h5", "h6", "quote").contains(block))) {
            attributes = attributes.with("italic", true);
        }
        if (format.hasEffect(Effect.STRIKE) || format.hasEffect(Effect.DELETED)) {
            attributes = attributes.with("strike", true);
        }
        if (format.hasEffect(Effect.SUPERSCRIPT) || format.hasEffect(Effect.SUBSCRIPT)) {
            attributes = attributes.with("script", format.hasEffect(Effect.SUPERSCRIPT) ? "super" : "sub");
        }
        appendText(format.hasEffect(Effect.CAPITALS) ? run.text().toUpperCase(Locale.ROOT) : run.text(), attributes);
    }

    private static boolean hasOwnEffect(RunFormat format, Effect effect, boolean isImplied) {
        return format.hasEffect(effect)
                && !(isImplied && format.inheritedEffects().contains(effect));
    }

    /** Counts adjacent runs that have {@code effect} once. */
    private void reportPassage(RunFormat format, Effect effect, Omission omission) {
        if (format.hasEffect(effect) && !previousFormat.hasEffect(effect)) {
            omissions.addOmission(omission);
        }
    }

    private Attributes mapLink(@Nullable String target) {
        if (!Objects.equals(target, previousTarget)) {
            previousTarget = target;
            linkAttributes = target == null ? Attributes.NONE : createLinkAttributes(target);
        }
        return linkAttributes;
    }

    private Attributes createLinkAttributes(String target) {
        // One character past the limit is enough for the schema to refuse it.
        String link = target.substring(0, Math.min(target.length(), Schema.MAX_LINK_LENGTH + 1));
        int schemeLength = link.indexOf(':') + 1;
        try {
            return Attributes.of(
                    "link", link.substring(0, schemeLength).toLowerCase(Locale.ROOT) + link.substring(schemeLength));
        } catch (InvalidDeltaException exception) {
            omissions.addOmission(Omission.LINKS);
            return Attributes.NONE;
        }
    }

    private void appendText(String text, Attributes attributes) {
        int addedFormatBytes = attributes.equals(previousAttributes) ? 0 : attributes.getFormatBytes();
        previousAttributes = attributes;
        length += text.length();
        formatBytes += addedFormatBytes;
        Schema.requireContentLimits(length, formatBytes);
        meter.addBytes((long) MAX_UTF8_BYTES_PER_UNIT * (text.length() + addedFormatBytes));
        encoder.appendText(text, 0, text.length(), attributes);
    }
}
