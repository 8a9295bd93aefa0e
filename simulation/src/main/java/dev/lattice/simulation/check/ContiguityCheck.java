package dev.lattice.simulation.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/** Checks that no other text is inside a run of typing, in a document where nobody inserts into another's run. */
public final class ContiguityCheck {
    /** A run's ID is its first code point. */
    private final Map<Integer, Integer> runIdsByCodePoint = new HashMap<>();

    /** Records that the unique {@code text} begins a run. */
    public void recordStart(String text) {
        recordText(text, text.codePointAt(0));
    }

    /** Records that the unique {@code text} was typed directly after {@code previousCodePoint}. */
    public void recordContinuation(int previousCodePoint, String text) {
        recordText(text, getRunId(previousCodePoint));
    }

    public void checkText(String documentId, String text) {
        var seenRunIds = new HashSet<Integer>();
        int currentRunId = -1;
        for (int codePoint : text.codePoints().toArray()) {
            int runId = getRunId(codePoint);
            if (runId != currentRunId && !seenRunIds.add(runId)) {
                throw new AssertionError("codePoint=%x of document=%s is separated from its runId=%x"
                        .formatted(codePoint, documentId, runId));
            }
            currentRunId = runId;
        }
    }

    private void recordText(String text, int runId) {
        text.codePoints().forEach(codePoint -> runIdsByCodePoint.put(codePoint, runId));
    }

    private int getRunId(int codePoint) {
        return runIdsByCodePoint.getOrDefault(codePoint, codePoint);
    }
}
