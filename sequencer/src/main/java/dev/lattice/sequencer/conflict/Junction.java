package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.sequencer.conflict.Side.WordChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The indexes from {@code firstIndex} through {@code lastIndex}, at which a keystroke can separate a change of each side.
 *
 * @param includesSigns whether a sign belongs to its word, as in {@code -250} and {@code non-exclusive}
 */
record Junction(int firstIndex, int lastIndex, Kind kind, boolean includesSigns) {
    enum Kind {
        /** The indexes are between two changes in one word. A word boundary at any of them separates the two. */
        FUSED_WORD,
        /** They enclose the second of two equal inserts. An edit shows that one was unfinished, unless it only follows both. */
        REPETITION,
        /** The index follows a prefix that the other insert has detached from its word. An edit shows that it was unfinished. */
        DETACHED_PREFIX,
        /** They enclose a suffix that the other insert has detached from its word. Its deletion shows that it was a wrong key. */
        DETACHED_SUFFIX
    }

    /** Has no index, so no keystroke separates the changes. */
    static final Junction PERMANENT = new Junction(1, 0, Kind.FUSED_WORD);

    /** Each of these, and each currency symbol, changes the meaning of the word that it is attached to. */
    private static final String SIGNS = "-‐‑–−+±%‰/";

    /** The text of {@code edit} is {@code [start, end)} of the merged version. */
    private record Part(WordChange change, TextChange edit, int start, int end) {}

    private Junction(int firstIndex, int lastIndex, Kind kind) {
        this(firstIndex, lastIndex, kind, false);
    }

    /** Returns the junctions of {@code passage} in the version {@code merged}. */
    static List<Junction> listJunctions(
            Passage passage, Side mine, DocumentText base, DocumentText merged, Supplier<BaseCarets> carets) {
        List<Part> parts = listParts(passage);
        parts.removeIf(part -> deletesOwnRun(part, mine, carets));
        List<Junction> junctions = new ArrayList<>();
        for (int index = 1; index < parts.size(); index++) {
            Part earlier = parts.get(index - 1);
            Part later = parts.get(index);
            if (earlier.change().side() == later.change().side()) {
                continue;
            }
            Junction junction = changesBothParts(earlier, later, base, carets)
                    ? PERMANENT
                    : createJunction(earlier, later, merged, carets);
            if (junction.kind != Kind.FUSED_WORD || !junction.hasBoundary(merged)) {
                junctions.add(junction);
            }
        }
        return junctions;
    }

    Junction transformIndexes(Delta delta) {
        int first = delta.transformPosition(firstIndex, kind != Kind.DETACHED_SUFFIX);
        return withIndexes(first, Math.max(first, delta.transformPosition(lastIndex, kind != Kind.FUSED_WORD)));
    }

    Junction withIndexes(int newFirstIndex, int newLastIndex) {
        return new Junction(newFirstIndex, newLastIndex, kind, includesSigns);
    }

    boolean isTouchedBy(TextChange change) {
        return change.start() <= lastIndex && firstIndex <= change.end();
    }

    /** Returns whether {@code change} of {@code text} deletes the whole word, as a cut does whose paste can bring it back. */
    boolean isRemovedBy(TextChange change, DocumentText text) {
        int index = kind == Kind.FUSED_WORD ? lastIndex : firstIndex;
        return change.start() < firstIndex
                && index < change.end()
                && text.isBoundary(text.findBoundary(firstIndex - 1, change.start()))
                && text.isBoundary(text.findBoundary(index + 1, change.end()));
    }

    /** Returns whether {@code change} only deletes, and on both sides of this junction, so that its paste is fused too. */
    boolean isCutBy(TextChange change) {
        return kind == Kind.FUSED_WORD
                && change.text().isEmpty()
                && change.start() < firstIndex
                && lastIndex < change.end();
    }

    /** {@code change} touches this junction, and has resulted in {@code transformed} and {@code text}. */
    boolean isSeparatedBy(TextChange change, Junction transformed, DocumentText text) {
        return switch (kind) {
            case FUSED_WORD -> transformed.hasBoundary(text);
            case REPETITION -> change.start() < lastIndex || !text.isBoundary(transformed.lastIndex);
            case DETACHED_PREFIX -> true;
            case DETACHED_SUFFIX -> transformed.firstIndex == transformed.lastIndex;
        };
    }

    private boolean hasBoundary(DocumentText text) {
        return IntStream.rangeClosed(firstIndex, lastIndex)
                .anyMatch(index -> text.isBoundary(index) && !(includesSigns && isAtSign(text, index)));
    }

    /** Returns whether a sign is attached to other text at {@code index}. */
    private static boolean isAtSign(DocumentText text, int index) {
        return isBetweenNonSpaces(text, index) && (isSign(text.charAt(index - 1)) || isSign(text.charAt(index)));
    }

    private static boolean isSign(char unit) {
        return SIGNS.indexOf(unit) >= 0 || Character.getType(unit) == Character.CURRENCY_SYMBOL;
    }

    private static boolean isBetweenNonSpaces(DocumentText text, int index) {
        return index > 0
                && index < text.length()
                && !DocumentText.isSpace(text.charAt(index - 1))
                && !DocumentText.isSpace(text.charAt(index));
    }

    /** Returns whether each side changed one of two attached words of the base: a sign and its word, or any two that both replace. */
    private static boolean changesBothParts(Part earlier, Part later, DocumentText base, Supplier<BaseCarets> carets) {
        int index = later.change().start();
        if (earlier.change().end() != index
                || earlier.change().start() == index
                || later.change().end() == index
                || !isBetweenNonSpaces(base, index)) {
            return false;
        }
        Stream<Part> parts = Stream.of(earlier, later);
        return isAtSign(base, index)
                ? parts.anyMatch(part -> deletesEarlierText(part, carets))
                : parts.allMatch(part -> !part.edit().text().isEmpty() && deletesEarlierText(part, carets));
    }

    private static Junction createJunction(Part earlier, Part later, DocumentText merged, Supplier<BaseCarets> carets) {
        String text = earlier.edit().text();
        if (earlier.edit().start() < later.edit().end()
                && later.edit().start() < earlier.edit().end()) {
            return PERMANENT;
        } else if (text.strip().length() > 1
                && text.strip().equals(later.edit().text().strip())) {
            return new Junction(earlier.end(), later.end(), Kind.REPETITION);
        }
        int firstIndex = Math.min(earlier.end(), later.start());
        int lastIndex = later.start();
        if (earlier.change().start() < later.change().end()
                && later.change().start() < earlier.change().end()) {
            // The deletion of a word's end leaves a boundary at its index, and has still changed that word.
            firstIndex += merged.isBoundary(firstIndex) && deletesEarlierText(earlier, carets) ? 1 : 0;
            lastIndex -= merged.isBoundary(lastIndex) && deletesEarlierText(later, carets) ? 1 : 0;
        }
        int index = later.edit().start();
        if (earlier.edit().start() == index
                && !text.isEmpty()
                && later.edit().isInsert()
                && merged.isBoundary(lastIndex)) {
            // One insert may have separated the other from its word.
            if (later.change().start() < index && !carets.get().isInRun(index - 1)) {
                return new Junction(later.start(), later.end(), Kind.DETACHED_SUFFIX);
            } else if (earlier.edit().isInsert()
                    && earlier.change().end() > index
                    && !DocumentText.isSpace(text.charAt(text.length() - 1))
                    && !carets.get().isInRun(index)) {
                return new Junction(firstIndex, lastIndex, Kind.DETACHED_PREFIX);
            }
        }
        // Two typists may each type a word with a sign at one index.
        boolean includesSigns = deletesEarlierText(earlier, carets) || deletesEarlierText(later, carets);
        return firstIndex > lastIndex ? PERMANENT : new Junction(firstIndex, lastIndex, Kind.FUSED_WORD, includesSigns);
    }

    /** Returns whether {@code part} corrects all that its client has typed there, and so leaves no change to collide with. */
    private static boolean deletesOwnRun(Part part, Side mine, Supplier<BaseCarets> carets) {
        TextChange edit = part.edit();
        return edit.text().isEmpty()
                && carets.get().findCorrectedRunStart(edit, part.change().side() == mine) == edit.start();
    }

    /** Returns false for an insert, and for the correction of text that was just typed. */
    private static boolean deletesEarlierText(Part part, Supplier<BaseCarets> carets) {
        TextChange edit = part.edit();
        return !edit.isInsert() && carets.get().skipRunsBefore(edit.end()) > edit.start();
    }

    private static List<Part> listParts(Passage passage) {
        List<Part> parts = new ArrayList<>();
        for (WordChange change : passage.changes()) {
            IndexMap indexes = change.side().mergedIndexes;
            int offset = change.sideStart() - change.start();
            for (TextChange edit : change.parts()) {
                int end = indexes.mapEnd(edit.start() + offset + edit.text().length());
                parts.add(new Part(change, edit, Math.min(end, indexes.mapStart(edit.start() + offset)), end));
                offset += edit.getLengthChange();
            }
        }
        parts.sort(Comparator.comparingInt(Part::start).thenComparingInt(Part::end));
        return parts;
    }
}
