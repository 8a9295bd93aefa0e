package dev.lattice.conflict;

import dev.lattice.ot.WordBoundaries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Lists the conflicts of a version: runs of disputed characters, widened to words, joined across spaces, without outer separators. */
final class Passages {
    static final int MAX_PASSAGE_COUNT = 400;

    private static final long MAX_ID = 999_999_999_999_999_999L;

    /** Characters from {@code index} that have one dispute. */
    record DisputedRun(int index, int length, long startId, Dispute dispute) {
        int getEnd() {
            return index + length;
        }
    }

    private final Window window;
    private final Disputes disputes;
    private final IdRope version;
    private final Map<Long, StoredWordings> storedWordings;
    private final List<Passage> passages = new ArrayList<>();

    /** The last passage cannot grow if it is a mark with an exact range. */
    private boolean isLastExact;

    /** {@code storedWordings} must be empty unless {@code version} is the head. */
    Passages(Window window, Disputes disputes, IdRope version, Map<Long, StoredWordings> storedWordings) {
        this.window = window;
        this.disputes = disputes;
        this.version = version;
        this.storedWordings = storedWordings;
    }

    static List<DisputedRun> listRuns(Disputes disputes, IdRope version, int start, int end) {
        return listRuns(disputes.runs, version, start, end);
    }

    static List<DisputedRun> listRuns(IdMap<Dispute> disputes, IdRope version, int start, int end) {
        List<DisputedRun> runs = new ArrayList<>();
        int[] index = {Math.max(0, start)};
        disputes.visitRuns(
                disputes.getRunCount() == 0 ? IdList.EMPTY : version.slice(start, end), (startId, endId, dispute) -> {
                    if (dispute != null) {
                        runs.add(new DisputedRun(index[0], (int) (endId - startId), startId, dispute));
                    }
                    index[0] += (int) (endId - startId);
                });
        return runs;
    }

    /** Returns {@code [start, end)} of {@code screen} with the disputed separators around it, which a conflict's range omits. */
    static IdList widenToSeparators(Window window, Disputes disputes, IdRope screen, int start, int end) {
        var passages = new Passages(window, disputes, screen, Map.of());
        int outerStart = start;
        int outerEnd = end;
        while (start - outerStart < ConflictDetector.MAX_WORD_LENGTH && passages.isSpaceOrSeparator(outerStart - 1)) {
            outerStart--;
        }
        while (outerEnd - end < ConflictDetector.MAX_WORD_LENGTH && passages.isSpaceOrSeparator(outerEnd)) {
            outerEnd++;
        }
        return screen.slice(outerStart, outerEnd);
    }

    List<Passage> listPassages() {
        return listPassages(listRuns(disputes, version, 0, version.getLength()));
    }

    /** {@code runs} are all disputed runs of the version. */
    List<Passage> listPassages(List<DisputedRun> runs) {
        for (int index = 0; index < runs.size(); ) {
            int nextIndex = addExactPassage(runs, index);
            index = nextIndex > index ? nextIndex : addPassage(runs, index);
        }
        passages.replaceAll(this::trimSeparators);
        return passages.size() > MAX_PASSAGE_COUNT ? joinNearest() : passages;
    }

    /** Returns the index of the first run after the exact mark that starts at run {@code firstIndex}, if one does. */
    private int addExactPassage(List<DisputedRun> runs, int firstIndex) {
        DisputedRun first = runs.get(firstIndex);
        Passage passage = toPassage(first);
        StoredWordings stored = storedWordings.get(passage.id());
        if (stored == null
                || !stored.isExact()
                || !stored.matchesPassage(window.content, first.index, first.index + stored.length())) {
            return firstIndex;
        }
        int end = first.index + stored.length();
        int outerEnd = Math.max(end, first.index + first.length);
        int index = firstIndex;
        for (; index < runs.size() && runs.get(index).index < outerEnd; index++) {
            if (runs.get(index).dispute.seq() > passage.lastSeq()) {
                return firstIndex;
            }
        }
        passages.add(new Passage(
                passage.id(), passage.lastSeq(), first.index, first.index, end, outerEnd, passage.parties()));
        isLastExact = true;
        return index;
    }

    /** Adds the contiguous runs from {@code firstIndex}, and returns the index after them. */
    private int addPassage(List<DisputedRun> runs, int firstIndex) {
        Passage passage = toPassage(runs.get(firstIndex));
        int index = firstIndex + 1;
        for (; index < runs.size() && runs.get(index).index == passage.end(); index++) {
            Passage next = toPassage(runs.get(index));
            if (storedWordings.containsKey(next.id())
                    && storedWordings.get(next.id()).isExact()) {
                break;
            }
            passage = passage.extendThrough(next);
        }
        Passage last = passages.isEmpty() ? null : passages.get(passages.size() - 1);
        int start = Math.max(
                findBoundary(passage.start(), -1), last == null ? 0 : Math.min(last.outerEnd(), passage.start()));
        int end = findBoundary(passage.end(), 1);
        passage = new Passage(passage.id(), passage.lastSeq(), start, start, end, end, passage.parties());
        if (last != null && !isLastExact && hasOnlySpaces(/* gapStart= */ last.end(), /* gapEnd= */ start)) {
            passages.set(passages.size() - 1, last.extendThrough(passage));
        } else {
            passages.add(passage);
        }
        isLastExact = false;
        return index;
    }

    private static Passage toPassage(DisputedRun run) {
        long id = Math.floorMod(run.startId + run.dispute.labelOffset() - 1, MAX_ID) + 1;
        int end = run.index + run.length;
        return new Passage(id, run.dispute.seq(), run.index, run.index, end, end, run.dispute.parties());
    }

    private int findBoundary(int index, int step) {
        int start = Math.max(
                0, Math.min(index, index + step * ConflictDetector.MAX_WORD_LENGTH) - WordBoundaries.CONTEXT_LENGTH);
        String text = readText(
                start,
                Math.max(index, index + step * ConflictDetector.MAX_WORD_LENGTH) + WordBoundaries.CONTEXT_LENGTH);
        int boundary = index;
        while (Math.abs(boundary - index) < ConflictDetector.MAX_WORD_LENGTH
                && !WordBoundaries.isBoundary(text, boundary - start)) {
            boundary += step;
        }
        boolean splitsPair =
                boundary - start < text.length() && Character.isLowSurrogate(text.charAt(boundary - start));
        return splitsPair ? boundary + step : boundary;
    }

    private boolean hasOnlySpaces(int gapStart, int gapEnd) {
        return gapEnd - gapStart <= ConflictDetector.MAX_WORD_LENGTH
                && readText(gapStart, gapEnd).chars().allMatch(unit -> unit == ' ');
    }

    /** A passage of separators alone keeps them. */
    private Passage trimSeparators(Passage passage) {
        StoredWordings stored = storedWordings.get(passage.id());
        int start = passage.start();
        int end = passage.end();
        if (stored != null && stored.isExact() && stored.matchesPassage(window.content, start, end)) {
            return passage;
        }
        while (start < end && start - passage.start() < ConflictDetector.MAX_WORD_LENGTH && isOuterSeparator(start)) {
            start++;
        }
        while (start < end && passage.end() - end < ConflictDetector.MAX_WORD_LENGTH && isOuterSeparator(end - 1)) {
            end--;
        }
        return start == end
                ? passage
                : new Passage(
                        passage.id(),
                        passage.lastSeq(),
                        passage.outerStart(),
                        start,
                        end,
                        passage.outerEnd(),
                        passage.parties());
    }

    private boolean isSpaceOrSeparator(int index) {
        return isOuterSeparator(index)
                || window.readText(version.slice(index, index + 1), 0).equals(" ");
    }

    private boolean isOuterSeparator(int index) {
        IdList character = version.slice(index, index + 1);
        if (character.isEmpty()) {
            return false;
        }
        Dispute dispute = disputes.runs.get(character.getFirstId());
        return dispute != null
                && dispute.isSeparator()
                && findBoundary(index, 1) == index
                && findBoundary(index + 1, 1) == index + 1;
    }

    /** Joins the passages with the shortest gaps, and last those with stored wordings. */
    private List<Passage> joinNearest() {
        var gaps = new long[passages.size() - 1];
        Arrays.setAll(gaps, index -> {
            Passage left = passages.get(index);
            Passage right = passages.get(index + 1);
            boolean hasWordings = storedWordings.containsKey(left.id()) || storedWordings.containsKey(right.id());
            return (hasWordings ? 1L << 62 : 0) + ((long) Math.max(0, right.start() - left.end()) << 32) + index;
        });
        Arrays.sort(gaps);
        var isJoined = new boolean[passages.size()];
        for (int index = 0; index < passages.size() - MAX_PASSAGE_COUNT; index++) {
            isJoined[(int) gaps[index] + 1] = true;
        }
        List<Passage> joined = new ArrayList<>();
        for (int index = 0; index < passages.size(); index++) {
            Passage passage = passages.get(index);
            joined.add(isJoined[index] ? joined.remove(joined.size() - 1).extendThrough(passage) : passage);
        }
        return joined;
    }

    private String readText(int start, int end) {
        if (version != window.getHead()) {
            return window.readText(version.slice(start, end), 0);
        }
        window.work.addUnits(5);
        return start >= end ? "" : window.content.getText(start, Math.min(end, version.getLength()));
    }
}
