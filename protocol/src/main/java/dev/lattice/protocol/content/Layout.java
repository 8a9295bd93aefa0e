package dev.lattice.protocol.content;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.SuggestionMark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a content displays beyond its characters: labels, tables, cross-references and the numbers of notes. It reads the content
 * in passes, and holds one table at a time, the notes and the bookmarks. The SDK's {@code Layout} implements the same, and both
 * pass test-vectors/layout.json.
 */
public final class Layout {
    /** What a cross-reference shows once its target is gone. */
    public static final String MISSING_REFERENCE_TEXT = "[Reference not found]";

    public static final String BOOKMARK_PREFIX = "bookmark:";

    /** With its removed columns. The lines of a wider table are displayed as paragraphs. */
    public static final int MAX_COLUMN_COUNT = 256;

    public static final int MAX_REFERENCE_TEXT_LENGTH = 255;

    /** Of the lines, and of the cells, of one table or of all notes. */
    private static final int MAX_BUFFERED_COUNT = 200_000;

    /** Of a line, a run, a cell, a bookmark or a note, with what refers to it. */
    private static final int OBJECT_BYTES = 120;

    /** Between two calls of {@code reserveBytes}, with which a caller ends a pass whose result nobody awaits. */
    private static final int LINES_PER_CALL = 1024;

    /** @param mark the attributes of its first mark */
    public record Note(String id, ObjectKind kind, String label, Attributes mark) {}

    /** It covers the runs of {@code line} from {@code firstRun} to before {@code endRun}. */
    public record Bookmark(Line line, int firstRun, int endRun, boolean isOnText) {}

    private final Iterable<Component> content;
    private final LongConsumer reserveBytes;
    /** Every pass holds the same tables, one at a time, so only the largest counts. */
    private long maxTableBytes;

    private final Map<Integer, ReferencedLine> referencedLinesByIndex = new HashMap<>();
    private @Nullable Map<String, Note> notes;
    private @Nullable Map<String, Bookmark> bookmarks;

    /** @param content the inserts of a valid document, such as a {@code ChunkedDelta} or the components of a delta */
    public Layout(Iterable<Component> content) {
        this(content, byteCount -> {});
    }

    /** @param reserveBytes gets each increase of the memory that the layout holds, and may throw. A pass calls it regularly, if only with 0 */
    public Layout(Iterable<Component> content, LongConsumer reserveBytes) {
        this.content = content;
        this.reserveBytes = reserveBytes;
    }

    /**
     * Visits the displayed lines and tables, with those of notes. Any other line is empty.
     *
     * @throws InvalidDeltaException if a table is too large to hold
     */
    public void visitBlocks(Consumer<Block> visitor) {
        var counter = new ClauseCounter();
        UnaryOperator<Line> addLabel =
                line -> new Line(line.index(), line.runs(), line.attributes(), counter.countLine(line.attributes()));
        List<Line> tableLines = new ArrayList<>();
        long[] tableBytes = {0};
        LongConsumer addTableBytes = byteCount -> {
            tableBytes[0] += byteCount;
            if (tableBytes[0] > maxTableBytes) {
                reserveBytes.accept(tableBytes[0] - maxTableBytes);
                maxTableBytes = tableBytes[0];
            }
        };
        Runnable finishTable = () -> {
            new TableBuilder(addLabel, cellCount -> addTableBytes.accept((long) OBJECT_BYTES * cellCount))
                    .buildBlocks(tableLines, 0)
                    .forEach(visitor);
            tableLines.clear();
            tableBytes[0] = 0;
        };
        Line.splitLines(content, line -> {
            if (line.index() % LINES_PER_CALL == 0) {
                reserveBytes.accept(0);
            }
            if (!tableLines.isEmpty() && !isInSameTable(tableLines.get(0), line)) {
                finishTable.run();
            }
            if (line.attributes().hasValue("cell")) {
                requireBufferedCount("tableLineCount", tableLines.size() + 1);
                addTableBytes.accept(2 * estimateBytes(line));
                tableLines.add(line);
            } else if (!line.runs().isEmpty() || line.getNoteId().isEmpty() || isInNote(line)) {
                visitor.accept(addLabel.apply(line));
            }
        });
        finishTable.run();
    }

    /** Like {@link #visitBlocks}, without the bodies of notes. A body without a mark is displayed where it is. */
    public void visitBody(Consumer<Block> visitor) {
        visitBlocks(block -> {
            if (!isInNote(block)) {
                visitor.accept(block);
            }
        });
    }

    /** Returns the body of each note, in the order of their marks. */
    public Map<Note, List<Block>> collectNoteBodies() {
        Map<Note, List<Block>> bodies = new LinkedHashMap<>();
        getNotes().forEach(note -> bodies.put(note, new ArrayList<>()));
        if (!bodies.isEmpty()) {
            int[] count = {0};
            visitBlocks(block -> findNote(block.getNoteId()).ifPresent(note -> {
                int previousCount = count[0];
                block.visitLines(line -> {
                    count[0]++;
                    reserveBytes.accept(estimateBytes(line));
                });
                if (block instanceof Table table) {
                    count[0] += table.rows().size() * table.columnWidths().size();
                }
                requireBufferedCount("noteLineCount", count[0]);
                reserveBytes.accept((long) OBJECT_BYTES * (count[0] - previousCount));
                bodies.computeIfAbsent(note, key -> new ArrayList<>()).add(block);
            }));
        }
        return bodies;
    }

    /** Returns the notes that have a mark, in order. A mark within a note's body, which Word does not allow, starts none. */
    public Collection<Note> getNotes() {
        return loadNotes().values();
    }

    public Optional<Note> findNote(String noteId) {
        return noteId.isEmpty()
                ? Optional.empty()
                : Optional.ofNullable(loadNotes().get(noteId));
    }

    public Optional<Bookmark> findBookmark(String id) {
        return Optional.ofNullable(loadBookmarks().get(id));
    }

    /** Returns the text of a note's mark or of a cross-reference in {@code line}, or {@link #MISSING_REFERENCE_TEXT}. */
    public String getObjectText(Attributes attributes, Line line) {
        return findObjectText(attributes, line).orElse(MISSING_REFERENCE_TEXT);
    }

    /** Like {@link #getObjectText}, but empty if the target is gone. */
    public Optional<String> findObjectText(Attributes attributes, Line line) {
        ObjectKind kind = ObjectKind.fromAttributes(attributes);
        if (kind.isNote()) {
            return findNote(attributes.getString(kind.getKey())).map(Note::label);
        }
        return findBookmark(attributes.getString("ref"))
                .map(bookmark -> formatReference(attributes, bookmark, line))
                .filter(text -> !text.isEmpty());
    }

    /** Returns the bookmarks that the characters of {@code line} have, whether or not an earlier line has them too. */
    public static Map<String, Bookmark> listBookmarks(Line line) {
        Map<String, Bookmark> found = new LinkedHashMap<>();
        for (int index = 0; index < line.runs().size(); index++) {
            int runIndex = index;
            visitBookmarkIds(line.runs().get(index).attributes(), id -> {
                Bookmark earlier = found.get(id);
                found.put(id, new Bookmark(line, earlier == null ? runIndex : earlier.firstRun, runIndex + 1, true));
            });
        }
        visitBookmarkIds(
                line.attributes(),
                id -> found.putIfAbsent(id, new Bookmark(line, 0, line.runs().size(), false)));
        return found;
    }

    /** Returns whether {@code mark} only makes its text the target of a suggested cross-reference. */
    public static boolean changesOnlyBookmarks(SuggestionMark mark) {
        // The keys are sorted, and an export asks for each line.
        SortedMap<String, SuggestionMark.FormatChange> changes = mark.changes();
        return mark.kind() == SuggestionMark.Kind.FORMAT
                && (changes.isEmpty()
                        || (changes.firstKey().startsWith(BOOKMARK_PREFIX)
                                && changes.lastKey().startsWith(BOOKMARK_PREFIX)));
    }

    static void requireBufferedCount(String name, int count) {
        if (count > MAX_BUFFERED_COUNT) {
            throw new InvalidDeltaException(
                    InvalidDeltaException.Reason.DOCUMENT_TOO_LARGE,
                    name + "=" + count + " exceeds the limit of " + MAX_BUFFERED_COUNT);
        }
    }

    private String formatReference(Attributes attributes, Bookmark bookmark, Line line) {
        String form = attributes.getString("refForm");
        Label label = bookmark.line.label();
        return switch (form) {
            case "position" -> bookmark.line.index() <= line.index() ? "above" : "below";
            case "text" -> indexLine(bookmark.line).getText(bookmark.firstRun, bookmark.endRun);
            case "note" -> {
                int noteRun = indexLine(bookmark.line).findNoteRun(bookmark.firstRun);
                yield noteRun < bookmark.endRun
                        ? findObjectText(bookmark.line.runs().get(noteRun).attributes(), line)
                                .orElse("")
                        : "";
            }
            default ->
                label == null ? "" : label.formatReference(form, attributes.hasValue("refNumeric"), line.label());
        };
    }

    private ReferencedLine indexLine(Line line) {
        return referencedLinesByIndex.computeIfAbsent(line.index(), index -> {
            reserveBytes.accept(estimateBytes(line));
            return new ReferencedLine(line.runs());
        });
    }

    private static long estimateBytes(Line line) {
        return line.runs().stream()
                        .mapToLong(run -> OBJECT_BYTES + 2L * run.length())
                        .sum()
                + OBJECT_BYTES;
    }

    private boolean isInNote(Block block) {
        return findNote(block.getNoteId()).isPresent();
    }

    private static boolean isInSameTable(Line first, Line second) {
        return first.getNoteId().equals(second.getNoteId())
                && TableBuilder.getSegment(first, 0).equals(TableBuilder.getSegment(second, 0));
    }

    private static void visitBookmarkIds(Attributes attributes, Consumer<String> visitor) {
        attributes.forEach((key, value) -> {
            if (key.startsWith(BOOKMARK_PREFIX)) {
                visitor.accept(key.substring(BOOKMARK_PREFIX.length()));
            }
        });
    }

    private Map<String, Bookmark> loadBookmarks() {
        if (bookmarks == null) {
            Map<String, Bookmark> all = new HashMap<>();
            visitBlocks(block -> block.visitLines(line -> {
                Map<String, Bookmark> found = listBookmarks(line);
                if (!found.isEmpty()) {
                    reserveBytes.accept(estimateBytes(line) + (long) OBJECT_BYTES * found.size());
                }
                found.forEach((id, bookmark) ->
                        all.merge(id, bookmark, (first, later) -> later.isOnText && !first.isOnText ? later : first));
            }));
            bookmarks = all;
        }
        return bookmarks;
    }

    private Map<String, Note> loadNotes() {
        if (notes == null) {
            Map<String, Note> all = new LinkedHashMap<>();
            var counts = new int[2];
            Line.splitLines(content, line -> {
                for (Component run : line.getNoteId().isEmpty() ? line.runs() : List.<Component>of()) {
                    ObjectKind kind = ObjectKind.fromAttributes(run.attributes());
                    if (kind.isNote()) {
                        reserveBytes.accept(2 * OBJECT_BYTES);
                        all.computeIfAbsent(
                                run.attributes().getString(kind.getKey()),
                                id -> new Note(id, kind, countNote(kind, run.attributes(), counts), run.attributes()));
                    }
                }
            });
            notes = all;
        }
        return notes;
    }

    /** Returns the number format of a note whose mark has no {@code noteFormat}. */
    public static String getDefaultNoteFormat(ObjectKind kind) {
        return kind == ObjectKind.FOOTNOTE ? "decimal" : "lowerRoman";
    }

    private static String countNote(ObjectKind kind, Attributes mark, int[] counts) {
        if (mark.hasValue("noteMark")) {
            return mark.getString("noteMark");
        }
        int index = kind == ObjectKind.FOOTNOTE ? 0 : 1;
        counts[index] = mark.getInteger("noteStart", counts[index] + 1);
        return NumberFormats.formatCount(
                counts[index], mark.hasValue("noteFormat") ? mark.getString("noteFormat") : getDefaultNoteFormat(kind));
    }
}
