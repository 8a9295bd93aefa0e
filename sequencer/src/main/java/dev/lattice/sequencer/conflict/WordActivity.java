package dev.lattice.sequencer.conflict;

import dev.lattice.store.ClientKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The recent changes of one client to one word, space or punctuation mark. */
final class WordActivity {
    private static final int MAX_GAP_LENGTH = 32;

    /** Bounds the work if many clients have changed one word. */
    private static final int MAX_PAIR_COUNT = 1_000_000;

    /** As in the SDK, the deletion of one character is a correction, and does not set {@code deletesText}. */
    record Change(ClientKey client, long seq, long timeMillis, boolean deletesText, EntryContexts.Context context) {}

    /** The start or the end of a change. If it {@code followsChar}, it belongs to the character before {@code index}. */
    record Endpoint(int index, boolean followsChar, Change change) {
        Endpoint mapIndex(IndexMap indexes) {
            int start = indexes.mapStart(index);
            // The endpoint of a corrected key stays with its word.
            return followsChar || start == indexes.mapStart(index + 1)
                    ? new Endpoint(indexes.mapEnd(index), true, change)
                    : new Endpoint(start, false, change);
        }

        private int getCharIndex() {
            return followsChar ? Math.max(0, index - 1) : index;
        }
    }

    private final ClientKey client;

    /** The character of the first endpoint of any client in the word, which identifies the word. */
    private final int wordIndex;

    private final boolean isSpace;
    private int start = Integer.MAX_VALUE;
    private int end;
    private long lastSeq;
    private long lastTimeMillis;
    private long seenSeq = Long.MAX_VALUE;
    private long burstStartMillis = Long.MAX_VALUE;
    private boolean deletesText;

    private WordActivity(ClientKey client, int wordIndex, boolean isSpace) {
        this.isSpace = isSpace;
        this.client = client;
        this.wordIndex = wordIndex;
    }

    /** Returns the time of the last change that may have collided with another client's, or 0. Reorders {@code endpoints}. */
    static long findLastCollisionMillis(List<Endpoint> endpoints, DocumentText text) {
        List<WordActivity> activities = groupEndpoints(endpoints, text);
        activities.sort(Comparator.comparingInt(activity -> activity.start));
        long collisionMillis = 0;
        int pairCount = 0;
        for (int index = 0; index < activities.size(); index++) {
            WordActivity first = activities.get(index);
            int maxStart = findLastAdjacentIndex(text, first.end);
            for (WordActivity second : activities.subList(index + 1, activities.size())) {
                if (second.start > maxStart) {
                    break;
                }
                if (++pairCount > MAX_PAIR_COUNT) {
                    return activities.stream()
                            .mapToLong(activity -> activity.lastTimeMillis)
                            .max()
                            .orElseThrow();
                }
                if (!first.client.equals(second.client)
                        && !first.followsSafely(second)
                        && !second.followsSafely(first)) {
                    collisionMillis = Math.max(collisionMillis, Math.max(first.lastTimeMillis, second.lastTimeMillis));
                }
            }
        }
        return collisionMillis;
    }

    /**
     * Returns whether no client reports these changes and the {@code earlier} ones. Having received those is not enough:
     * a user who types on in that word, or replaces a selection of it, has not read them yet.
     */
    private boolean followsSafely(WordActivity earlier) {
        boolean areSeparateInserts =
                (wordIndex != earlier.wordIndex || isSpace) && !deletesText && !earlier.deletesText;
        return seenSeq >= earlier.lastSeq
                && (areSeparateInserts || burstStartMillis - earlier.lastTimeMillis > EntryContexts.WATCH_MILLIS);
    }

    private static List<WordActivity> groupEndpoints(List<Endpoint> endpoints, DocumentText text) {
        endpoints.sort(Comparator.comparingInt(Endpoint::getCharIndex));
        List<WordActivity> activities = new ArrayList<>();
        Map<ClientKey, WordActivity> wordActivities = new HashMap<>();
        int wordIndex = 0;
        int previousIndex = 0;
        for (Endpoint endpoint : endpoints) {
            int index = endpoint.getCharIndex();
            if (index - previousIndex > MAX_GAP_LENGTH || text.findBoundary(index, previousIndex) > previousIndex) {
                wordIndex = index;
                wordActivities = new HashMap<>();
            }
            previousIndex = index;
            ClientKey client = endpoint.change().client();
            WordActivity activity = wordActivities.get(client);
            if (activity == null) {
                activity = new WordActivity(client, wordIndex, DocumentText.isSpace(text.charAt(index)));
                wordActivities.put(client, activity);
                activities.add(activity);
            }
            activity.addEndpoint(endpoint);
        }
        return activities;
    }

    private void addEndpoint(Endpoint endpoint) {
        Change change = endpoint.change();
        start = Math.min(start, endpoint.index());
        end = Math.max(end, endpoint.index());
        lastSeq = Math.max(lastSeq, change.seq());
        lastTimeMillis = Math.max(lastTimeMillis, change.timeMillis());
        seenSeq = Math.min(seenSeq, change.context().seenSeq());
        burstStartMillis = Math.min(burstStartMillis, change.context().burstStartMillis());
        deletesText |= change.deletesText();
    }

    /** Returns the last index that neither a newline nor two spaces separate from {@code startIndex}. */
    private static int findLastAdjacentIndex(DocumentText text, int startIndex) {
        int limit = Math.min(text.length(), startIndex + MAX_GAP_LENGTH);
        int spaceCount = 0;
        for (int index = startIndex; index < limit; index++) {
            if (text.charAt(index) == '\n' || (DocumentText.isSpace(text.charAt(index)) && ++spaceCount > 1)) {
                return index;
            }
        }
        return limit;
    }
}
