package dev.lattice.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.WordBoundaries;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives sources for clients that cannot declare them, so that their cuts, drags, undos and rewrites keep their disputes. An insert is
 * absent text that its user has deleted if it equals one whole deletion. Otherwise only the marked words of a recent deletion return.
 */
final class UndeclaredMoves {
    /** A single character is a keystroke. */
    static final int MIN_LENGTH = 2;

    private static final int MAX_RECENT_COUNT = 8;

    /** Bounds the searches of one edit, in characters. */
    private static final long MAX_SEARCHED_LENGTH = 1 << 22;

    /** {@link Identities} compares the text itself. */
    private record Key(String user, int length, int textHash) {}

    /** {@code address} has the characters {@code ids}, which entry {@code seq} has deleted. */
    private record Deletion(long seq, Address address, IdList ids) {}

    private final Window window;
    private final Disputes disputes;
    private final Map<Key, Deletion> deletions = new HashMap<>();
    private final Map<String, ArrayDeque<Deletion>> recentDeletionsByUser = new HashMap<>();
    private long searchedLength;

    UndeclaredMoves(Window window, Disputes disputes) {
        this.window = window;
        this.disputes = disputes;
    }

    /** Records the deletions of {@code edit}, which is started and not finished, and returns the sources of its inserts. */
    List<Source> deriveSources(Edit edit, Declaration declaration, long readableSeq) {
        recordDeletions(edit, edit.seq - 1, edit.changes, 0);
        byte[] encodedOutline = declaration.outline();
        Delta outline =
                encodedOutline == null ? null : ActionReader.decodeOutline(encodedOutline, edit.insertedText.length());
        if (outline != null && outline.getLengthChange() < edit.delta.getLengthChange()) {
            // Another client has deleted a part of the same text first.
            recordDeletions(edit, declaration.screenSeq(), Change.listChanges(outline), readableSeq);
        }
        List<Source> sources = new ArrayList<>(0);
        searchedLength = 0;
        for (Change change : edit.changes) {
            if (change.insertLength() >= MIN_LENGTH) {
                int offset = change.insertOffset();
                String text = edit.insertedText.substring(offset, offset + change.insertLength());
                Deletion deletion = deletions.remove(createKey(edit, text));
                if (deletion != null && window.selectPresent(deletion.ids).isEmpty()) {
                    sources.add(new Source(offset, false, deletion.address));
                } else if (!disputes.isEmpty()) {
                    recentDeletionsByUser
                            .getOrDefault(edit.client.user(), new ArrayDeque<>(0))
                            .forEach(recent -> addMarkedWords(edit, recent, text, offset, sources));
                }
            }
        }
        sources.sort(Comparator.comparingInt(Source::insertOffset));
        return sources;
    }

    private void recordDeletions(Edit edit, long baseSeq, List<Change> changes, long readableSeq) {
        for (Change change : changes) {
            var address = Address.inVersion(baseSeq, change.index(), change.baseLength());
            IdList ids = change.isFormat() || change.baseLength() < MIN_LENGTH
                    ? null
                    : window.resolveAddress(address, edit.client);
            if (ids != null && window.selectHidden(ids, readableSeq).isEmpty()) {
                var deletion = new Deletion(edit.seq, address, ids);
                deletions.put(createKey(edit, window.readText(ids, 0)), deletion);
                ArrayDeque<Deletion> recent =
                        recentDeletionsByUser.computeIfAbsent(edit.client.user(), user -> new ArrayDeque<>(1));
                recent.addFirst(deletion);
                if (recent.size() > MAX_RECENT_COUNT) {
                    recent.removeLast();
                }
            }
        }
    }

    /** Adds a source for each series of words that was marked before {@code deletion}, and that {@code text} has. */
    private void addMarkedWords(Edit edit, Deletion deletion, String text, int insertOffset, List<Source> sources) {
        searchedLength += deletion.ids.getLength();
        if (searchedLength > MAX_SEARCHED_LENGTH) {
            return;
        }
        List<int[]> ranges = listMarkedRanges(deletion);
        String deleted = ranges.isEmpty() ? "" : window.readText(deletion.ids, 0);
        int fromIndex = 0;
        for (int[] range : ranges) {
            int start = findBoundary(deleted, range[0], -1);
            String words =
                    deleted.substring(start, findBoundary(deleted, range[1], 1)).stripTrailing();
            start += words.length() - words.stripLeading().length();
            words = words.stripLeading();
            // An edit that replaces just the passage chooses a wording.
            boolean isChoice = deletion.seq == edit.seq && words.equals(deleted.strip());
            int index = isChoice || words.length() < MIN_LENGTH ? -1 : findWords(text, words, fromIndex);
            if (index >= 0
                    && window.selectPresent(deletion.ids.slice(start, start + words.length()))
                            .isEmpty()) {
                Address address = deletion.address;
                sources.add(new Source(
                        insertOffset + index,
                        false,
                        Address.inVersion(address.seq(), address.index() + start, words.length())));
                fromIndex = index + words.length();
            }
        }
    }

    private List<int[]> listMarkedRanges(Deletion deletion) {
        List<int[]> ranges = new ArrayList<>(0);
        int[] offset = {0};
        disputes.runs.visitRuns(deletion.ids, (startId, endId, dispute) -> {
            int start = offset[0];
            offset[0] += (int) (endId - startId);
            if (dispute == null || dispute.firstSeq() >= deletion.seq) {
                return;
            }
            if (ranges.isEmpty() || ranges.get(ranges.size() - 1)[1] < start) {
                ranges.add(new int[] {start, start});
            }
            ranges.get(ranges.size() - 1)[1] = offset[0];
        });
        return ranges;
    }

    /** Returns the first index from {@code fromIndex} at which {@code text} has {@code words} between word boundaries, or -1. */
    private int findWords(String text, String words, int fromIndex) {
        for (int index = fromIndex;
                index + words.length() <= text.length() && searchedLength++ < MAX_SEARCHED_LENGTH;
                index++) {
            if (text.charAt(index) == words.charAt(0) && WordBoundaries.isBoundary(text, index)) {
                searchedLength += words.length();
                if (text.startsWith(words, index) && WordBoundaries.isBoundary(text, index + words.length())) {
                    return index;
                }
            }
        }
        return -1;
    }

    private static int findBoundary(String text, int index, int step) {
        int boundary = index;
        while (Math.abs(boundary - index) < ConflictDetector.MAX_WORD_LENGTH
                && !WordBoundaries.isBoundary(text, boundary)) {
            boundary += step;
        }
        return boundary;
    }

    private Key createKey(Edit edit, String text) {
        window.work.addUnits(1 + text.length() / 16);
        return new Key(edit.client.user(), text.length(), text.hashCode());
    }
}
