package dev.lattice.conflict;

import dev.lattice.ot.WordBoundaries;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds what each hunk of one action touches, on its author's screen and as logged. */
final class HunkReader {
    /** Most words end within this many characters, which are read first. */
    private static final int SHORT_WORD_LENGTH = 12;

    private static final int MAX_LINE_LENGTH = 4096;
    private static final int LINE_PART_LENGTH = 128;
    private static final int CONTEXT_LENGTH = WordBoundaries.CONTEXT_LENGTH;

    /** The characters on both sides of a replacement. {@code left} is empty at the start of the document. */
    private record Ends(
            IdList left, IdList right, boolean startsLine, boolean endsLine, boolean skipsLeft, boolean skipsRight) {
        boolean touchesLeft() {
            return !startsLine && !skipsLeft;
        }

        boolean touchesRight() {
            return !endsLine && !skipsRight;
        }
    }

    /** A deletion can become thousands of logged changes, whose characters the builders collect. */
    private record DeclaredHunk(
            Hunk hunk,
            Change change,
            Ends ends,
            IdList.Builder loggedEnds,
            IdList.Builder loggedNeighbors,
            IdList.Builder newlines) {}

    private final Window window;
    private final Action action;
    private final List<DeclaredHunk> replacements = new ArrayList<>(1);

    HunkReader(Window window, Action action) {
        this.window = window;
        this.action = action;
    }

    /**
     * Returns the hunks of {@code changes}, which turn the screen {@code before} into {@code after}.
     *
     * @param lostNeighbor stands for the left neighbor of the first hunk, unless it is null
     */
    List<Hunk> readHunks(List<Change> changes, IdRope before, IdRope after, @Nullable IdList lostNeighbor) {
        List<Hunk> hunks = new ArrayList<>(changes.size());
        for (Change change : changes) {
            var hunk = new Hunk(action, change.resultIndex());
            IdList changed = before.slice(change.index(), change.getEndIndex());
            window.work.addUnits(20 + changed.getRunCount());
            if (change.isFormat()) {
                hunk.formatted = changed;
                hunk.format = change.format();
            } else {
                hunk.removed = changed;
                hunk.inserted = after.slice(change.resultIndex(), change.getResultEndIndex());
                readNeighbors(hunk, change, before, after, hunks.isEmpty() ? lostNeighbor : null);
            }
            hunks.add(hunk);
        }
        return hunks;
    }

    private void readNeighbors(Hunk hunk, Change change, IdRope before, IdRope after, @Nullable IdList lostNeighbor) {
        int start = change.resultIndex();
        int end = change.getResultEndIndex();
        IdList left = lostNeighbor == null ? after.slice(start - 1, start) : lostNeighbor;
        Ends ends = readEnds(left, hunk.removed, hunk.inserted, after.slice(end, end + 1));
        replacements.add(
                new DeclaredHunk(hunk, change, ends, new IdList.Builder(), new IdList.Builder(), new IdList.Builder()));
        hunk.ends = ends.left.concat(ends.right);
        hunk.screenEnds = hunk.ends;
        hunk.screenChange = change;
        hunk.hasLostNeighbor = lostNeighbor != null;
        hunk.loggedChanges = new ArrayList<>(1);
        if (!ends.skipsRight && hasNewline(change)) {
            hunk.lineEnd = findLineEnd(after, end);
        }
        if (ends.endsLine && !isNewline(sliceLast(hunk.inserted))) {
            hunk.followingNewline = ends.right;
        }
        var textBefore = new ScreenText(before);
        var textAfter = new ScreenText(after);
        if (ends.touchesLeft()) {
            boolean changesWord =
                    lostNeighbor == null && (!textAfter.isBoundary(start) || !textBefore.isBoundary(change.index()));

            addNeighbors(
                    hunk,
                    changesWord
                            ? after.slice(start - measureWord(textBefore, change.index(), textAfter, start, -1), start)
                            : left,
                    changesWord);
        }
        int leftLength = hunk.wordParts.getLength();
        if (ends.touchesRight()) {
            boolean changesWord = !textAfter.isBoundary(end) || !textBefore.isBoundary(change.getEndIndex());

            addNeighbors(
                    hunk,
                    changesWord
                            ? after.slice(end, end + measureWord(textBefore, change.getEndIndex(), textAfter, end, 1))
                            : ends.right,
                    changesWord);
        }
        if (!hunk.wordParts.isEmpty() && readText(hunk.wordParts).chars().anyMatch(Character::isDigit)) {
            int rightLength = hunk.wordParts.getLength() - leftLength;
            hunk.numberContext =
                    after.slice(start - leftLength - 1, start).concat(after.slice(end, end + rightLength + 1));
        }
    }

    /** Adds the neighbors of {@code loggedChanges}, which turn the version {@code before} into {@code after}. */
    void addLoggedNeighbors(List<Change> loggedChanges, IdRope before, IdRope after) {
        var hunksByRemovedId = new IdMap<DeclaredHunk>(window.work);
        if (replacements.size() > 1) {
            replacements.forEach(
                    declared -> hunksByRemovedId.updateRuns(declared.hunk.removed, (start, end, old) -> declared));
        }
        int nextIndex = 0;
        for (Change change : loggedChanges) {
            if (change.isFormat()) {
                continue;
            }
            IdList removed = before.slice(change.index(), change.getEndIndex());
            Set<DeclaredHunk> members = new LinkedHashSet<>(replacements.size() == 1 ? replacements : List.of());
            hunksByRemovedId.visitRuns(replacements.size() == 1 ? IdList.EMPTY : removed, (start, end, declared) -> {
                if (declared != null) {
                    members.add(declared);
                }
            });
            int insertEnd = change.insertOffset() + change.insertLength();
            for (;
                    nextIndex < replacements.size()
                            && replacements.get(nextIndex).change.insertOffset() < insertEnd;
                    nextIndex++) {
                if (replacements.get(nextIndex).change.insertLength() > 0) {
                    members.add(replacements.get(nextIndex));
                }
            }
            int start = change.resultIndex();
            int end = change.getResultEndIndex();
            Ends ends = readEnds(
                    after.slice(start - 1, start), removed, after.slice(start, end), after.slice(end, end + 1));
            members.forEach(declared -> addLoggedEnds(declared, change, ends, after));
        }
        for (DeclaredHunk declared : replacements) {
            Hunk hunk = declared.hunk;
            hunk.ends = hunk.ends.concat(declared.loggedEnds.build().subtract(hunk.ends));
            hunk.loggedChanges = List.copyOf(hunk.loggedChanges);
            hunk.newlines = declared.newlines.build();
            addNeighbors(hunk, declared.loggedNeighbors.build().subtract(hunk.neighbors), false);
        }
    }

    private void addLoggedEnds(DeclaredHunk declared, Change logged, Ends ends, IdRope after) {
        Hunk hunk = declared.hunk;
        hunk.loggedChanges.add(logged);
        declared.loggedEnds.addAll(ends.left).addAll(ends.right);
        declared.loggedNeighbors
                .addAll(ends.touchesLeft() ? ends.left : IdList.EMPTY)
                .addAll(ends.touchesRight() ? ends.right : IdList.EMPTY);
        // Transformation can merge two hunks, so the ends are those of this hunk's own text.
        int start = logged.resultIndex();
        int end = logged.getResultEndIndex();
        int offset = declared.change.insertOffset() - logged.insertOffset();
        if (!hunk.inserted.isEmpty() && offset >= 0 && offset < logged.insertLength()) {
            start += offset;
            end = start + hunk.inserted.getLength();
            hunk.loggedIndex = start;
        } else if (hunk.loggedIndex < 0) {
            hunk.loggedIndex = start;
        }
        if (!declared.ends.skipsLeft) {
            addNewline(declared, declared.ends.left, declared.ends.startsLine, after.slice(start - 1, start));
        }
        if (!declared.ends.skipsRight) {
            addNewline(declared, declared.ends.right, declared.ends.endsLine, after.slice(end, end + 1));
        }
    }

    private void addNewline(DeclaredHunk declared, IdList declaredEnd, boolean isDeclaredNewline, IdList loggedEnd) {
        if (!declaredEnd.equals(loggedEnd) && isDeclaredNewline != isNewline(loggedEnd)) {
            declared.newlines.addAll(isDeclaredNewline ? declaredEnd : loggedEnd);
        }
    }

    private void addNeighbors(Hunk hunk, IdList ids, boolean isWord) {
        hunk.neighbors = hunk.neighbors.concat(ids);
        hunk.wordParts = isWord ? hunk.wordParts.concat(ids) : hunk.wordParts;
        if (!isWord && !ids.isEmpty()) {
            var separators = new IdList.Builder().addAll(hunk.separators);
            String text = readText(ids);
            long[] characters = ids.toArray();
            for (int index = 0; index < characters.length; index++) {
                separators.addRun(characters[index], characters[index] + (isSeparator(text.charAt(index)) ? 1 : 0));
            }
            hunk.separators = separators.build();
        }
    }

    static boolean isSeparator(char unit) {
        return unit != '\n' && !Character.isLetterOrDigit(unit) && !Character.isSurrogate(unit);
    }

    /** Whole lines beside a newline have no neighbor at their other end. */
    private Ends readEnds(IdList left, IdList removed, IdList inserted, IdList right) {
        boolean startsLine = isNewline(left);
        boolean endsLine = isNewline(right);
        boolean skipsLeft = endsLine && isNewline(removed.slice(0, 1)) && isNewline(inserted.slice(0, 1));
        boolean skipsRight = startsLine && isNewline(sliceLast(removed)) && isNewline(sliceLast(inserted));
        return new Ends(left, right, startsLine, endsLine, skipsLeft, skipsRight);
    }

    private static IdList sliceLast(IdList ids) {
        return ids.isEmpty() ? ids : IdList.fromRun(ids.getLastId(), 1);
    }

    /** Returns true for no character too. */
    private boolean isNewline(IdList character) {
        return character.isEmpty() || readText(character).charAt(0) == '\n';
    }

    private boolean hasNewline(Change change) {
        int end = change.insertOffset() + change.insertLength();
        return action.edit().insertedText.substring(change.insertOffset(), end).indexOf('\n') >= 0;
    }

    /** Returns the next newline from {@code index}, unless the line is longer than a paragraph. */
    private IdList findLineEnd(IdRope screen, int index) {
        for (int start = index;
                start < Math.min(screen.getLength(), index + MAX_LINE_LENGTH);
                start += LINE_PART_LENGTH) {
            int offset = readText(screen.slice(start, start + LINE_PART_LENGTH)).indexOf('\n');
            if (offset >= 0) {
                return screen.slice(start + offset, start + offset + 1);
            }
        }
        return IdList.EMPTY;
    }

    /** Returns the length of the word beside a hunk, before the edit or after it, whichever is greater. */
    private static int measureWord(ScreenText before, int index, ScreenText after, int resultIndex, int step) {
        return Math.max(before.measureWord(index, step), after.measureWord(resultIndex, step));
    }

    private String readText(IdList ids) {
        return window.readText(ids, action.readableSeq());
    }

    /** Finds the word boundaries of one screen. It keeps the last part that it has read, which mostly covers both ends of a hunk. */
    private final class ScreenText {
        private final IdRope screen;
        private String text = "";
        private int start;

        ScreenText(IdRope screen) {
            this.screen = screen;
        }

        boolean isBoundary(int index) {
            return isBoundary(index, SHORT_WORD_LENGTH);
        }

        /** Returns the distance from {@code index} to the next word boundary in the direction of {@code step}. */
        int measureWord(int index, int step) {
            int length = 1;
            while (length < ConflictDetector.MAX_WORD_LENGTH
                    && !isBoundary(index + step * length, 2 * SHORT_WORD_LENGTH)) {
                length++;
            }
            return length;
        }

        /** Reads {@code radius} more characters on each side if it must read any. */
        private boolean isBoundary(int index, int radius) {
            if (Math.max(0, index - CONTEXT_LENGTH) < start
                    || Math.min(screen.getLength(), index + CONTEXT_LENGTH) > start + text.length()) {
                start = Math.max(0, index - CONTEXT_LENGTH - radius);
                text = readText(screen.slice(start, index + CONTEXT_LENGTH + radius));
            }
            return WordBoundaries.isBoundary(text, index - start);
        }
    }
}
