package dev.lattice.sequencer.comment;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeclarationCodec;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.sequencer.comment.Hunks.Hunk;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredThread;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Replays the log over the anchors of one side's threads. Methods block, and one thread at a time may call them. */
final class AnchorTracker {
    /** A shorter text means something else at another position. */
    private static final int MIN_MOVED_QUOTE_LENGTH = 12;

    /** A new owner replays at most this many entries more than this tracker would. */
    private static final long CHECKPOINT_INTERVAL_ENTRIES = 10_000;

    private final Map<Long, Anchor> anchorsById = new TreeMap<>();
    private long replayedCount;

    /** Continues from {@code checkpoint}, a result of {@link #takeDueCheckpoint}. */
    AnchorTracker(Optional<byte[]> checkpoint) {
        checkpoint.ifPresent(bytes -> new ByteReader(bytes)
                .readList(Anchor::readFrom)
                .forEach(anchor -> anchorsById.put(anchor.threadId, anchor)));
    }

    /** Returns whether an entry with {@code provenance} can bring deleted text back. It reads one byte. */
    static boolean mayReturnText(Provenance provenance) {
        return !provenance.isEmpty() && DeclarationCodec.mayHaveSources(provenance.declaration());
    }

    /** Brings the anchors of {@code threads} to version {@code lastSeq}, and forgets all others. After an exception, discard this tracker. */
    void advanceAnchors(DocumentReader reader, Map<Long, StoredThread> threads, long lastSeq) {
        List<Anchor> anchors = new ArrayList<>();
        for (StoredThread stored : threads.values()) {
            CommentThread thread = stored.thread();
            if (!thread.isDeleted()) {
                Anchor anchor = anchorsById.get(thread.id());
                anchors.add(
                        anchor != null
                                ? anchor
                                : new Anchor(thread.id(), stored.originSeq(), thread.start(), thread.end(), List.of()));
            }
        }
        anchorsById.clear();
        anchors.forEach(anchor -> anchorsById.put(anchor.threadId, anchor));
        anchors.sort(Comparator.comparingLong(anchor -> anchor.seq));
        if (anchors.isEmpty()) {
            return;
        }
        int[] activeCount = {0};
        reader.visitEdits(anchors.get(0).seq, lastSeq, (seq, entry, provenance) -> {
            while (activeCount[0] < anchors.size() && anchors.get(activeCount[0]).seq < seq) {
                activeCount[0]++;
            }
            List<Anchor> active = anchors.subList(0, activeCount[0]);
            Delta edit = DeltaCodec.decode(entry.delta());
            applyEdit(active, seq, entry.user(), edit);
            if (edit.getInsertedLength() > 0 && mayReturnText(provenance)) {
                Declaration declaration = Declaration.decode(provenance.declaration());
                followSources(reader, active, seq, entry, edit, declaration);
                if (declaration.isOpaque()) {
                    followQuotes(threads, active, seq, entry.user(), edit, declaration.firstReadableSeq());
                }
            }
            replayedCount++;
            return true;
        });
        anchors.forEach(anchor -> anchor.seq = lastSeq);
    }

    /** Returns {@code stored} with its current range. */
    CommentThread locateThread(StoredThread stored) {
        Anchor anchor = anchorsById.get(stored.thread().id());
        return anchor == null
                ? stored.thread().withRange(0, 0)
                : stored.thread().withRange(anchor.start, anchor.end);
    }

    /** Returns whether an entry from {@code firstSeq} on has brought text of the thread back. */
    boolean hasMovedSince(long threadId, long firstSeq) {
        Anchor anchor = anchorsById.get(threadId);
        return anchor != null && anchor.movedSeq >= firstSeq;
    }

    Optional<byte[]> takeDueCheckpoint() {
        if (replayedCount < CHECKPOINT_INTERVAL_ENTRIES) {
            return Optional.empty();
        }
        replayedCount = 0;
        return Optional.of(new ByteWriter()
                .writeList(anchorsById.values(), (writer, anchor) -> anchor.writeTo(writer))
                .toByteArray());
    }

    private static void applyEdit(List<Anchor> anchors, long seq, String user, Delta edit) {
        int startIndex = edit.getStartIndex();
        int endIndex = edit.getBaseLength();
        int lengthChange = edit.getLengthChange();
        Hunks hunks = null;
        for (Anchor anchor : anchors) {
            if (endIndex < anchor.start) {
                anchor.start += lengthChange;
                anchor.end += lengthChange;
            } else if (startIndex <= anchor.end) {
                hunks = hunks == null ? new Hunks(edit) : hunks;
                anchor.applyHunks(seq, user, hunks);
            }
        }
    }

    private static void followSources(
            DocumentReader reader, List<Anchor> anchors, long seq, Entry entry, Delta edit, Declaration declaration) {
        List<Declaration.Source> sources = declaration.references().sources();
        if (!sources.isEmpty()) {
            long lastDeletionSeq =
                    anchors.stream().mapToLong(Anchor::getLastDeletionSeq).max().orElse(0);
            var returned = new ReturnedText(reader, seq, entry, sources, lastDeletionSeq);
            var hunks = new Hunks(edit);
            anchors.forEach(anchor -> returned.restoreAnchor(anchor, seq, hunks));
        }
    }

    /**
     * Finds the text of empty ranges in an edit that declares no sources, such as a restore. Its user must have deleted that text or
     * be permitted to read it, or the move would confirm a guess.
     */
    private static void followQuotes(
            Map<Long, StoredThread> threads,
            List<Anchor> anchors,
            long seq,
            String user,
            Delta edit,
            long firstReadableSeq) {
        String inserted = edit.getInsertedText();
        var hunks = new Hunks(edit);
        for (Anchor anchor : anchors) {
            if (!anchor.isEmpty() || anchor.deletions.isEmpty()) {
                continue;
            }
            StoredThread stored = Objects.requireNonNull(threads.get(anchor.threadId));
            boolean isReadable = (firstReadableSeq > 0 && firstReadableSeq < anchor.getLastDeletionSeq())
                    || anchor.deletingUser.equals(user);
            int offset = isReadable ? findQuote(stored.quote(), inserted, hunks.findHunkAtResult(anchor.start)) : -1;
            Hunk hunk = offset < 0 ? null : hunks.findInsertion(offset);
            if (hunk != null) {
                int start = hunk.resultIndex() + offset - hunk.insertOffset();
                int originalLength = stored.thread().end() - stored.thread().start();
                anchor.addReturnedRange(seq, start, Math.min(start + originalLength, hunk.getResultEnd()));
            }
        }
    }

    /** Returns the offset of the only occurrence of {@code quote} in {@code inserted}, or -1. A short one must be in {@code adjacent}. */
    private static int findQuote(String quote, String inserted, @Nullable Hunk adjacent) {
        int startOffset = 0;
        String text = inserted;
        if (quote.length() < MIN_MOVED_QUOTE_LENGTH) {
            if (adjacent == null) {
                return -1;
            }
            startOffset = adjacent.insertOffset();
            text = inserted.substring(startOffset, startOffset + adjacent.insertedLength());
        }
        int offset = text.indexOf(quote);
        return offset >= 0 && text.indexOf(quote, offset + 1) < 0 ? startOffset + offset : -1;
    }
}
