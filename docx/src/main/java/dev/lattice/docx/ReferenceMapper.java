package dev.lattice.docx;

import dev.lattice.docx.DraftLine.Piece;
import dev.lattice.docx.model.Field;
import dev.lattice.docx.model.Inline;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.ObjectKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns REF and NOTEREF fields, and the clause numbers in a table of contents, into cross-references, and reports the fields
 * that stay text. It visits the inlines of all lines first, because a field may precede its bookmark.
 */
final class ReferenceMapper {
    private static final Set<String> STATIC_REFERENCES =
            Set.of("REF", "PAGEREF", "NOTEREF", "STYLEREF", "TOC", "TOA", "INDEX");
    private static final Set<String> NUMBER_FORMS = Set.of("", "label", "relative");
    private static final Pattern VALID_ID = Pattern.compile("\\w{1,32}");
    private static final Pattern HEADER_REFERENCE = Pattern.compile("REF +(\\w{1,32})\\b");
    /** Word puts directional marks around a number. */
    private static final Pattern DIRECTIONAL_MARKS = Pattern.compile("[\u200E\u200F]");

    /** Leaves room for a piece's other attributes, and for later bookmarks. */
    private static final int MAX_ATTRIBUTE_COUNT = Schema.MAX_ATTRIBUTE_COUNT / 2;

    /** Pieces of one line. */
    private static final class Range {
        final String name;
        final DraftLine line;
        final int firstPiece;
        /** Past the line's pieces if the range continues in the next line. */
        int endPiece = Integer.MAX_VALUE;

        Range(String name, DraftLine line, int firstPiece) {
            this.name = name;
            this.line = line;
            this.firstPiece = firstPiece;
        }

        List<Piece> getPieces() {
            return line.pieces.subList(firstPiece, Math.min(endPiece, line.pieces.size()));
        }

        String getText() {
            return getPieces().stream().map(piece -> piece.text).collect(Collectors.joining());
        }
    }

    private record OpenField(Field field, Range result) {}

    /**
     * @param forms the attributes of each object that replaces the result, without {@code ref}
     * @param isPrefix whether only the start of the result is the reference, if any of it is
     */
    private record Candidate(Range result, List<Attributes> forms, boolean isPrefix) {}

    /**
     * Text that an export makes a field or an internal link again.
     *
     * @param target the name of its bookmark, or empty
     * @param instruction of a field that has no bookmark, or its type, or empty for a link
     */
    private record KeptText(Piece piece, Element properties, String target, String instruction) {}

    private final TemplateBuilder template;
    private final MemoryMeter meter;
    private final Omissions omissions;
    private final Deque<OpenField> openFields = new ArrayDeque<>();
    private final Map<String, Range> openBookmarks = new HashMap<>();
    private final Map<String, Range> bookmarks = new HashMap<>();
    private final Set<String> usedNames = new HashSet<>();
    private final List<KeptText> keptTexts = new ArrayList<>();
    private final List<Candidate> candidates = new ArrayList<>();
    private final IdentityHashMap<DraftLine, String> lineBookmarkIds = new IdentityHashMap<>();
    private @Nullable DraftLine line;
    private @Nullable Field contentsField;
    private @Nullable Field lineContentsField;
    private String entryTarget = "";
    private Element lastRunProperties = Element.ABSENT;

    ReferenceMapper(TemplateBuilder template, MemoryMeter meter, Omissions omissions) {
        this.meter = meter;
        this.template = template;
        this.omissions = omissions;
    }

    void startLine(DraftLine newLine) {
        line = newLine;
        lineContentsField = null;
        entryTarget = "";
        // Like a field's result, a bookmark counts only in the line where it starts.
        openBookmarks.clear();
    }

    boolean isInContents() {
        return contentsField != null;
    }

    /** Visits an inline of the current line, after its piece was added. */
    void visitInline(Inline inline) {
        DraftLine current = Objects.requireNonNull(line);
        if (inline instanceof Inline.BookmarkStart start) {
            var range = new Range(start.name(), current, current.pieces.size());
            openBookmarks.put(start.id(), range);
            bookmarks.putIfAbsent(start.name().toLowerCase(Locale.ROOT), range);
        } else if (inline instanceof Inline.BookmarkEnd end) {
            Optional.ofNullable(openBookmarks.remove(end.id()))
                    .ifPresent(range -> range.endPiece = current.pieces.size());
        } else if (inline instanceof Inline.FieldStart start) {
            Field field = start.field();
            String operand = field.findOperand("\\*", "\\d", "\\#", "\\@").orElse("");
            openFields.push(new OpenField(field, new Range(operand, current, current.pieces.size())));
            contentsField = field.type().equals("TOC") ? field : contentsField;
            entryTarget = field.type().equals("PAGEREF") ? operand : entryTarget;
        } else if (inline instanceof Inline.FieldEnd && !openFields.isEmpty()) {
            finishField(openFields.pop(), current);
        } else if (inline instanceof Inline.Run run) {
            lastRunProperties = run.format().properties();
            String anchor = run.link() != null && run.link().startsWith("#")
                    ? run.link().substring(1)
                    : "";
            if (isInContents()) {
                lineContentsField = contentsField;
                entryTarget = anchor.isEmpty() ? entryTarget : anchor;
            } else if (!anchor.isEmpty()) {
                keptTexts.add(
                        new KeptText(current.pieces.get(current.pieces.size() - 1), lastRunProperties, anchor, ""));
            }
        }
    }

    /** Returns the instruction of the table of contents that the current line is an entry of, or the empty string. */
    String finishLine() {
        if (line == null || lineContentsField == null) {
            return "";
        }
        candidates.add(
                new Candidate(new Range(entryTarget, line, 0), List.of(Attributes.of("refForm", "label")), true));
        return lineContentsField.formatInstruction();
    }

    private void finishField(OpenField open, DraftLine current) {
        Field field = open.field;
        boolean isReference = field.type().equals("REF") || field.type().equals("NOTEREF");
        if (isReference && open.result.line == current && open.result.firstPiece == current.pieces.size()) {
            // Programs that generate files leave the result to Word.
            current.pieces.add(new Piece("", Attributes.NONE));
        }
        boolean isInOneLine = open.result.line == current && open.result.firstPiece < current.pieces.size();
        if (isInOneLine && isReference) {
            open.result.endPiece = current.pieces.size();
            candidates.add(new Candidate(open.result, selectForms(field), false));
        } else if (field == contentsField || !isInContents()) {
            contentsField = null;
            reportField(field.type());
            if (isInOneLine && Field.PAGE_AND_SEQUENCE_TYPES.contains(field.type())) {
                keepField(field, open.result);
            }
        }
    }

    private void keepField(Field field, Range result) {
        List<Piece> pieces = result.getPieces();
        if (pieces.stream().allMatch(piece -> ObjectKind.fromAttributes(piece.attributes) == ObjectKind.TEXT)) {
            String text = result.getText();
            pieces.forEach(piece -> piece.text = "");
            pieces.get(0).text = text;
            keptTexts.add(
                    field.type().equals("PAGEREF")
                            ? new KeptText(pieces.get(0), lastRunProperties, result.name, field.type())
                            : new KeptText(pieces.get(0), lastRunProperties, "", field.formatInstruction()));
        }
    }

    private void addEntry(KeptText kept) {
        meter.checkCaller();
        String name = kept.target.toLowerCase(Locale.ROOT);
        Range range = bookmarks.get(name);
        String id = range == null ? "" : addLineBookmark(name, range);
        if (!id.isEmpty() || kept.target.isEmpty()) {
            Map<String, String> state = kept.instruction.isEmpty()
                    ? Map.of("target", id)
                    : Map.of("target", id, "field", kept.instruction, "result", kept.piece.text);
            kept.piece.attributes = kept.piece.attributes.with("runStyle", template.addEntry(state, kept.properties));
        }
    }

    private static List<Attributes> selectForms(Field field) {
        List<String> switches = field.arguments().stream()
                .map(argument -> argument.toLowerCase(Locale.ROOT))
                .toList();
        Attributes number = switches.contains("\\t") ? Attributes.of("refNumeric", true) : Attributes.NONE;
        List<Attributes> forms = new ArrayList<>();
        if (field.type().equals("NOTEREF")) {
            forms.add(Attributes.of("refForm", "note"));
        } else if (switches.contains("\\w")) {
            forms.add(number);
        } else if (switches.contains("\\r") || switches.contains("\\n")) {
            forms.add(number.with("refForm", switches.contains("\\r") ? "relative" : "label"));
        }
        if (switches.contains("\\p")) {
            forms.add(Attributes.of("refForm", "position"));
        }
        return forms.isEmpty() ? List.of(Attributes.of("refForm", "text")) : forms;
    }

    private void reportField(String type) {
        if (STATIC_REFERENCES.contains(type)) {
            omissions.addOmission(Omission.REFERENCES);
        } else if (type.equals("SEQ") || type.equals("LISTNUM") || type.startsWith("AUTONUM")) {
            omissions.addOmission(Omission.NUMBERING);
        } else if (type.startsWith("FORM")) {
            omissions.addOmission(Omission.FORM_CONTROLS);
        } else if (!type.equals("HYPERLINK")) {
            omissions.addOmission(Omission.FIELDS);
        }
    }

    /** Adds the bookmarks, and replaces the results for which the layout has a text. */
    void resolveReferences(List<DraftLine> lines, List<Element> templateParts) {
        templateParts.stream().filter(part -> part.name().equals("part")).forEach(this::keepHeaderBookmarks);
        keptTexts.forEach(this::addEntry);
        openFields.forEach(open -> reportField(open.field.type()));
        Set<Piece> resultPieces = new HashSet<>();
        candidates.forEach(
                candidate -> resultPieces.addAll(candidate.isPrefix ? List.of() : candidate.result.getPieces()));
        List<String> ids = new ArrayList<>();
        for (Candidate candidate : candidates) {
            meter.checkCaller();
            ids.add(addBookmark(candidate, resultPieces));
        }
        // Word names its own bookmarks with an underscore.
        bookmarks.keySet().stream()
                .filter(name -> !name.startsWith("_") && !usedNames.contains(name))
                .forEach(name -> omissions.addOmission(Omission.BOOKMARKS));
        if (candidates.isEmpty()) {
            return;
        }
        List<Component> content = new ArrayList<>();
        ContentMapper.visitPieces(lines, (text, attributes) -> content.add(Component.insert(text, attributes)));
        var layout = new Layout(content, byteCount -> meter.checkCaller());
        var displayedLines = new IdentityHashMap<DraftLine, Line>();
        layout.visitBlocks(block -> block.visitLines(shown -> displayedLines.put(lines.get(shown.index()), shown)));
        for (int index = 0; index < candidates.size(); index++) {
            meter.checkCaller();
            Candidate candidate = candidates.get(index);
            Line displayed = displayedLines.get(candidate.result.line);
            boolean isReplaced = displayed != null
                    && !ids.get(index).isEmpty()
                    && tryReplaceResult(candidate, ids.get(index), layout, displayed);
            omissions.addOmissions(Omission.REFERENCES, isReplaced || candidate.isPrefix ? 0 : 1);
        }
    }

    /** The fields of a header or a footer stay as they are, so their bookmarks keep their names. */
    private void keepHeaderBookmarks(Element part) {
        var instructions = new StringBuilder();
        part.replaceAll(element -> {
            instructions.append(element.name().equals("instrText") ? element.text() : element.getAttribute("instr"));
            instructions.append(element.name().startsWith("fld") ? " " : "");
            return element;
        });
        HEADER_REFERENCE.matcher(instructions).results().forEach(match -> {
            String name = match.group(1).toLowerCase(Locale.ROOT);
            Range range = bookmarks.get(name);
            if (range != null && usedNames.add(name)) {
                markPieces(range.getPieces().isEmpty() ? range.line.pieces : range.getPieces(), match.group(1));
            }
        });
    }

    /** Returns the ID of the candidate's bookmark, or the empty string. */
    private String addBookmark(Candidate candidate, Set<Piece> resultPieces) {
        String name = candidate.result.name.toLowerCase(Locale.ROOT);
        Range range = bookmarks.get(name);
        if (range == null) {
            return "";
        }
        String id = VALID_ID.matcher(range.name).matches()
                ? range.name
                : ElementWriter.computeId(Element.createProperty("name", range.name));
        String form = candidate.forms.get(0).getString("refForm");
        if (form.equals("text") || form.equals("note")) {
            // The text of a reference leaves out the objects in its bookmark.
            if (range.getPieces().isEmpty()
                    || range.getPieces().size() > Layout.MAX_REFERENCE_TEXT_LENGTH
                    || range.getPieces().stream().anyMatch(resultPieces::contains)) {
                return "";
            }
            usedNames.add(name);
            return markPieces(range.getPieces(), id);
        }
        return addLineBookmark(name, range);
    }

    /** All references to a line share one bookmark on its whole text, which lasts while any of that does. */
    private String addLineBookmark(String name, Range range) {
        usedNames.add(name);
        return lineBookmarkIds.computeIfAbsent(range.line, target -> {
            String lineId = "_" + ElementWriter.computeId(Element.createProperty("line", range.name));
            if (target.pieces.stream().allMatch(piece -> piece.text.isEmpty())) {
                target.attributes = target.attributes.with(Layout.BOOKMARK_PREFIX + lineId, true);
            }
            return markPieces(target.pieces, lineId);
        });
    }

    private static String markPieces(List<Piece> pieces, String id) {
        if (pieces.stream().anyMatch(piece -> piece.attributes.size() >= MAX_ATTRIBUTE_COUNT)) {
            return "";
        }
        Attributes bookmark = Attributes.of(Layout.BOOKMARK_PREFIX + id, true);
        pieces.forEach(piece -> piece.attributes = piece.attributes.withAll(bookmark));
        return id;
    }

    private boolean tryReplaceResult(Candidate candidate, String id, Layout layout, Line displayed) {
        List<Attributes> objects =
                candidate.forms.stream().map(form -> form.with("ref", id)).toList();
        List<String> texts = objects.stream()
                .flatMap(object -> layout.findObjectText(object, displayed).stream())
                .toList();
        List<Piece> pieces = candidate.result.getPieces();
        if (texts.size() < objects.size()) {
            return false;
        }
        String computed = String.join(" ", texts);
        if (candidate.isPrefix) {
            return tryReplacePrefix(pieces.get(0), computed, objects.get(0));
        }
        if (pieces.stream()
                .anyMatch(piece -> !piece.references.isEmpty()
                        || ObjectKind.fromAttributes(piece.attributes) != ObjectKind.TEXT)) {
            return false;
        }
        String stored = DIRECTIONAL_MARKS.matcher(candidate.result.getText()).replaceAll("");
        if (!stored.isEmpty() && !normalizeSpaces(stored).equals(normalizeSpaces(computed))) {
            Optional<Attributes> otherForm = findMatchingForm(objects, stored, layout, displayed);
            if (otherForm.isPresent()) {
                objects = List.of(otherForm.get());
            } else if (!isOutdated(objects, stored, computed)) {
                return false;
            } else {
                omissions.addOmission(Omission.OUTDATED_REFERENCES);
            }
        }
        pieces.forEach(piece -> piece.text = "");
        pieces.get(0).references = objects;
        return true;
    }

    /** A relative number was computed where its field stood at the last update, and may be another form of the right number. */
    private static Optional<Attributes> findMatchingForm(
            List<Attributes> objects, String stored, Layout layout, Line displayed) {
        Attributes full = objects.get(0).without("refForm");
        boolean isNumber =
                objects.size() == 1 && NUMBER_FORMS.contains(objects.get(0).getString("refForm"));
        return Stream.of(full, full.with("refForm", "label"))
                .filter(object -> isNumber)
                .filter(object ->
                        normalizeSpaces(layout.getObjectText(object, displayed)).equals(normalizeSpaces(stored)))
                .findFirst();
    }

    /** Word shows the new number after its next update, and other programs at once. Another text, case or language was chosen. */
    private static boolean isOutdated(List<Attributes> objects, String stored, String computed) {
        String lastForm = objects.get(objects.size() - 1).getString("refForm");
        return !lastForm.equals("text")
                && !stored.equalsIgnoreCase(computed)
                && (!lastForm.equals("position") || stored.endsWith("above") || stored.endsWith("below"));
    }

    private static boolean tryReplacePrefix(Piece piece, String label, Attributes object) {
        boolean isLabel = piece.text.startsWith(label)
                && piece.text.substring(label.length()).matches("(?s)\\.?(\\s.*)?")
                && piece.references.isEmpty();
        if (isLabel) {
            piece.text = piece.text.substring(label.length());
            piece.references = List.of(object);
        }
        return isLabel;
    }

    private static String normalizeSpaces(String text) {
        return text.replace('\u00A0', ' ').strip();
    }
}
