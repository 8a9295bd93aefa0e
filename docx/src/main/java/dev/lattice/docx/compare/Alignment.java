package dev.lattice.docx.compare;

import dev.lattice.docx.MemoryMeter;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Schema;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.SuggestionMark.Kind;
import dev.lattice.ot.WordBoundaries;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.ObjectKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the characters of a returned draft with those that were sent, and translates its IDs. Both are compared with the suggestions that
 * were sent as accepted, and without the new tracked changes, so that every difference is an untracked change.
 */
final class Alignment {
    static final int NO_MATCH = -1;

    /** An import chooses these values anew, so their counterparts are learned from the matched characters. */
    private static final List<String> LEARNED_KEYS = List.of("list", "style", "runStyle", "cellStyle");

    /** By the index in the returned draft. */
    final int[] sentIndexes;

    /** The IDs of the sent notes, by those of the returned ones. */
    final Map<String, String> noteIds = new HashMap<>();

    private final Draft sent;
    private final Draft returned;
    private final String idPrefix;
    private final TextMatcher matcher;
    private final Map<List<String>, String> learnedValues = new HashMap<>();

    /** The sent IDs of encrypted entries, by those that equal entries of the returned draft have. */
    private final Map<String, String> encryptedIds = new HashMap<>();
    /** The sent IDs of tables, rows and columns, by the keys of {@link #listCellKeys}. */
    private final Map<String, String> cellIds = new HashMap<>();

    /** By the index of a returned line that a reference names, the sent index of its first matched character. */
    private final Map<Integer, Integer> firstMatches = new HashMap<>();

    private final Set<String> pairedSentKeys = new HashSet<>();
    private final Set<String> pairedReturnedKeys = new HashSet<>();

    /** By the key of each paired table of the returned draft. */
    private final Map<String, Integer> sentColumnCounts = new HashMap<>();

    /** @param idPrefix starts the IDs of new tables, rows, columns and notes */
    Alignment(Draft sent, Draft returned, Map<String, String> authorNames, String idPrefix, MemoryMeter meter) {
        this.sent = sent;
        this.returned = returned;
        this.idPrefix = idPrefix;
        for (String key : List.of("style", "runStyle", "cellStyle")) {
            encryptedIds.putAll(sent.template.mapEncryptedIds(sent.content.getComponents(), key));
        }
        sentIndexes = new int[returned.text.length()];
        Arrays.fill(sentIndexes, NO_MATCH);
        matcher = new TextMatcher(sent, returned, sentIndexes, meter);
        BitSet omitted = findOmittedCharacters(authorNames);
        matchStory(Draft.BODY, Draft.BODY, omitted);
        for (int index : returned.getStory(Draft.BODY)) {
            String noteId = getNoteId(returned.attributes[index]);
            if (!noteId.isEmpty() && sentIndexes[index] != NO_MATCH) {
                noteIds.put(noteId, getNoteId(sent.attributes[sentIndexes[index]]));
                matchStory(getNoteId(sent.attributes[sentIndexes[index]]), noteId, omitted);
            }
        }
        for (int index = 0; index < sentIndexes.length; index++) {
            if (sentIndexes[index] != NO_MATCH && !tryLearnIds(index)) {
                sentIndexes[index] = NO_MATCH;
            }
        }
    }

    /** Returns the ID of the note whose mark has {@code attributes}, or the empty string. */
    static String getNoteId(Attributes attributes) {
        ObjectKind kind = ObjectKind.fromAttributes(attributes);
        return kind.isNote() ? attributes.getString(kind.getKey()) : "";
    }

    /** Returns the attributes of a returned character with the sent version's IDs. A reference keeps its own. */
    Attributes translateAttributes(Attributes attributes) {
        Attributes result =
                SuggestionMark.removeMarks(attributes).without("section").without("template");
        for (String key : result.toMap().keySet()) {
            String value = attributes.getString(key);
            if (key.startsWith(Layout.BOOKMARK_PREFIX)) {
                result = result.without(key);
            } else if (LEARNED_KEYS.contains(key)) {
                String learned =
                        learnedValues.getOrDefault(List.of(key, value), encryptedIds.getOrDefault(value, value));
                result = result.withValue(key, learned.isEmpty() ? null : learned);
            } else if (List.of("note", "footnote", "endnote").contains(key)) {
                result = result.with(key, noteIds.getOrDefault(value, idPrefix + value));
            } else if (key.equals("cell")) {
                List<String> ids = listCellKeys(value).stream()
                        .map(cellKey -> cellIds.computeIfAbsent(cellKey, newKey -> idPrefix + cellIds.size()))
                        .toList();
                result = result.with(key, String.join("/", ids));
            }
        }
        return result;
    }

    /** Returns whether the returned character is an empty cell in a sent row and column. LibreOffice fills the gaps of a grid with those. */
    boolean fillsGap(int index) {
        String path = returned.attributes[index].getString("cell");
        IntPredicate isInCell = other -> other < returned.text.length()
                && returned.getLine(other).getString("cell").equals(path);
        if (path.isEmpty() || index == 0 || isInCell.test(index - 1) || isInCell.test(index + 1)) {
            return false;
        }
        List<String> keys = listCellKeys(path);
        // A sent column has no counterpart if all of its cells are gaps, or covered by others.
        Draft.CellPosition position = returned.cellPositions.get(path);
        boolean hasNewColumns = position == null
                || position.columnCount() > sentColumnCounts.getOrDefault(keys.get(keys.size() - 3), 0);
        return pairedReturnedKeys.containsAll(hasNewColumns ? keys : keys.subList(0, keys.size() - 1));
    }

    /** Returns the sent bookmark on the line that the returned {@code reference} names. */
    Optional<String> findSentBookmark(Attributes reference) {
        int sentIndex = findSentTarget(reference);
        if (sentIndex == NO_MATCH
                || !Set.of("", "label", "relative", "position").contains(reference.getString("refForm"))) {
            return Optional.empty();
        }
        return IntStream.of(sentIndex, sent.findNewlineIndex(sentIndex))
                .boxed()
                .flatMap(index -> sent.attributes[index].toMap().keySet().stream())
                .filter(key -> key.startsWith(Layout.BOOKMARK_PREFIX))
                .map(key -> key.substring(Layout.BOOKMARK_PREFIX.length()))
                .filter(id -> findSentLine(id) == sent.findLineIndex(sentIndex))
                .findFirst();
    }

    private int findSentTarget(Attributes reference) {
        return returned.layout.findBookmark(reference.getString("ref")).stream()
                .mapToInt(bookmark ->
                        firstMatches.computeIfAbsent(bookmark.line().index(), line -> findFirstMatch(bookmark.line())))
                .findFirst()
                .orElse(NO_MATCH);
    }

    private int findFirstMatch(Line line) {
        return returned.streamIndexes(line)
                .map(index -> sentIndexes[index])
                .filter(index -> index != NO_MATCH)
                .findFirst()
                .orElse(NO_MATCH);
    }

    private int findSentLine(String bookmarkId) {
        return sent.layout
                .findBookmark(bookmarkId)
                .map(bookmark -> bookmark.line().index())
                .orElse(NO_MATCH);
    }

    /** The last newlines are paired, because nothing can follow them. */
    private void matchStory(String sentId, String returnedId, BitSet omitted) {
        int[] left = sent.getStory(sentId);
        int[] right = returned.getStory(returnedId);
        if (left.length > 0 && right.length > 0) {
            sentIndexes[right[right.length - 1]] = left[left.length - 1];
            // An export adds a paragraph after a last table.
            boolean hasAddedLine = right.length > 1
                    && sent.attributes[left[left.length - 1]].hasValue("cell")
                    && returned.attributes[right[right.length - 2]].hasValue("cell");
            if (hasAddedLine) {
                sentIndexes[right[right.length - 2]] = left[left.length - 1];
                sentIndexes[right[right.length - 1]] = NO_MATCH;
                right = Arrays.copyOf(right, right.length - 1);
            }
            matcher.matchCharacters(
                    selectIndexes(left, index -> !SuggestionMark.isDeleted(sent.attributes[index])),
                    selectIndexes(right, index -> !omitted.get(index)));
        }
    }

    private static int[] selectIndexes(int[] story, IntPredicate isSelected) {
        return Arrays.stream(story, 0, story.length - 1).filter(isSelected).toArray();
    }

    /** Returns false if the match of {@code index} contradicts an earlier one, or is a reference with another target. */
    private boolean tryLearnIds(int index) {
        Attributes returnedAttributes = returned.attributes[index];
        Attributes sentAttributes = sent.attributes[sentIndexes[index]];
        if (returned.text.charAt(index) == Schema.OBJECT_CHARACTER && returnedAttributes.hasValue("ref")) {
            int target = findSentTarget(returnedAttributes);
            return target == NO_MATCH || sent.findLineIndex(target) == findSentLine(sentAttributes.getString("ref"));
        }
        if (returnedAttributes.hasValue("cell")
                && !tryPairCells(returnedAttributes.getString("cell"), sentAttributes.getString("cell"))) {
            return false;
        }
        if (index == 0 || !returned.attributes[index - 1].equals(returnedAttributes) || returned.isNewline(index)) {
            for (String key : LEARNED_KEYS) {
                if (returnedAttributes.hasValue(key)
                        && returnedAttributes.getString("block").equals(sentAttributes.getString("block"))) {
                    learnedValues.putIfAbsent(
                            List.of(key, returnedAttributes.getString(key)), sentAttributes.getString(key));
                }
            }
        }
        return true;
    }

    private boolean tryPairCells(String returnedPath, String sentPath) {
        List<String> returnedKeys = listCellKeys(returnedPath);
        List<String> sentKeys = listCellKeys(sentPath);
        String[] sentIds = sentPath.split("/", -1);
        if (returnedKeys.size() != sentKeys.size()) {
            return false;
        }
        for (int index = 0; index < sentIds.length; index++) {
            String pairedId = cellIds.get(returnedKeys.get(index));
            if (pairedId == null ? pairedSentKeys.contains(sentKeys.get(index)) : !pairedId.equals(sentIds[index])) {
                return false;
            }
        }
        for (int index = 0; index < sentIds.length; index++) {
            cellIds.put(returnedKeys.get(index), sentIds[index]);
            pairedSentKeys.add(sentKeys.get(index));
            pairedReturnedKeys.add(returnedKeys.get(index));
        }
        Draft.CellPosition position = sent.cellPositions.get(sentPath);
        if (position != null) {
            sentColumnCounts.put(returnedKeys.get(returnedKeys.size() - 3), position.columnCount());
        }
        return true;
    }

    /** Returns a key for each table, row and column of {@code path} that is unique in its draft. */
    private static List<String> listCellKeys(String path) {
        List<String> ids = List.of(path.split("/", -1));
        List<String> keys = new ArrayList<>();
        for (int index = 0; index < ids.size(); index++) {
            int tableEnd = index - index % 3 + 1;
            keys.add(String.join("/", ids.subList(0, tableEnd)) + " " + index % 3 + " " + ids.get(index));
        }
        return keys;
    }

    /** Returns the returned characters that are in a new tracked insertion, or in a deletion that was sent. */
    private BitSet findOmittedCharacters(Map<String, String> authorNames) {
        var omitted = new BitSet();
        for (Kind kind : List.of(Kind.INSERTION, Kind.DELETION)) {
            // A file has no IDs of suggestions, so one is recognized by its author and its words.
            Set<List<String>> sentWords = new HashSet<>();
            visitMarkedRanges(
                    sent, kind, authorNames, (name, start, end) -> sentWords.addAll(listWords(sent, name, start, end)));
            visitMarkedRanges(returned, kind, Map.of(), (name, start, end) -> {
                if (sentWords.containsAll(listWords(returned, name, start, end)) == (kind == Kind.DELETION)) {
                    omitted.set(start, end);
                }
            });
        }
        return omitted;
    }

    private interface RangeVisitor {
        void visitRange(String authorName, int start, int end);
    }

    private static void visitMarkedRanges(
            Draft draft, Kind kind, Map<String, String> authorNames, RangeVisitor visitor) {
        @Nullable String openName = null;
        int start = 0;
        for (int index = 0; index <= draft.text.length(); index++) {
            if (index > 0
                    && index < draft.text.length()
                    && draft.attributes[index].equals(draft.attributes[index - 1])) {
                continue;
            }
            SuggestionMark mark =
                    index == draft.text.length() ? null : SuggestionMark.findMark(draft.attributes[index], kind);
            String name = mark == null
                    ? null
                    : SuggestionMark.getAuthorName(mark.author(), authorNames).strip();
            if (openName != null && !openName.equals(name)) {
                visitor.visitRange(openName, start, index);
            }
            start = name != null && name.equals(openName) ? start : index;
            openName = name;
        }
    }

    private static List<List<String>> listWords(Draft draft, String authorName, int from, int to) {
        String text = draft.text.substring(from, to);
        List<List<String>> words = new ArrayList<>();
        for (int start = 0, end = 1; end <= text.length(); end++) {
            if (WordBoundaries.isBoundary(text, end)) {
                words.add(List.of(authorName, text.substring(start, end)));
                start = end;
            }
        }
        return words;
    }
}
