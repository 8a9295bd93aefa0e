package dev.lattice.history;

import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Each author's latest deletions of other users' text, with the indexes at which an undo would insert that text. Unlike a
 * {@link Deletion#anchor}, a transformed index survives edits of the neighbouring characters.
 */
final class UndoCandidates {
    private static final int MAX_COUNT_PER_AUTHOR = 8;

    private record Candidate(Deletion deletion, RecentChanges.TrackedRange position) {}

    private final Int2ObjectHashMap<ArrayDeque<Candidate>> candidatesByAuthor = new Int2ObjectHashMap<>();

    private final RecentChanges recentChanges;
    private final CostMeter meter;

    UndoCandidates(RecentChanges recentChanges, CostMeter meter) {
        this.recentChanges = recentChanges;
        this.meter = meter;
    }

    /** {@code baseIndex} precedes the deletion's edit. */
    void addDeletion(Deletion deletion, int baseIndex) {
        if (deletion.spans.stream().allMatch(span -> span.writer() == deletion.author)) {
            return;
        }
        ArrayDeque<Candidate> candidates =
                candidatesByAuthor.computeIfAbsent(deletion.author, author -> new ArrayDeque<>(1));
        candidates.addFirst(new Candidate(deletion, recentChanges.trackRange(deletion.author, baseIndex, baseIndex)));
        if (candidates.size() > MAX_COUNT_PER_AUTHOR) {
            candidates.removeLast();
        }
    }

    void removeDeletion(Deletion deletion) {
        ArrayDeque<Candidate> candidates = candidatesByAuthor.get(deletion.author);
        if (candidates != null) {
            candidates.removeIf(candidate -> candidate.deletion.equals(deletion));
        }
    }

    /** Returns, from the latest, the deletions at {@code baseIndex} with whose text {@code text} starts or ends. */
    List<Deletion> findDeletions(int author, int baseIndex, String text) {
        ArrayDeque<Candidate> candidates = candidatesByAuthor.get(author);
        // A keystroke equals a deleted character by chance.
        if (candidates == null || text.length() == 1) {
            return List.of();
        }
        candidates.removeIf(candidate -> candidate.position.isExpired());
        List<Deletion> found = new ArrayList<>();
        meter.addScanCost((long) candidates.size() * text.length());
        for (Candidate candidate : candidates) {
            if ((text.startsWith(candidate.deletion.text) || text.endsWith(candidate.deletion.text))
                    && candidate.position.hasEndAt(baseIndex)) {
                found.add(candidate.deletion);
            }
        }
        return found;
    }
}
