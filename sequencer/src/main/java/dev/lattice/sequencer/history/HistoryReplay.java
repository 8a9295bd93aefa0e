package dev.lattice.sequencer.history;

import static dev.lattice.sequencer.history.ChangeList.NO_AUTHOR;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Feeds stored entries to an {@link Attribution}, and each restore with the history that its text had in its source version. */
final class HistoryReplay {
    /** Tracing a restore costs about one unit per entry and character, and this many units take about a second. */
    private static final long MAX_RESTORE_COST = 4_000_000;

    private record Restore(long seq, RestoreClientId source) {}

    private final DocumentReader reader;
    private final Authors authors;
    private final TreeMap<Long, List<Restore>> restoresBySourceSeq = new TreeMap<>();
    private final Map<Long, RestoredVersion> restoredVersionsBySeq = new HashMap<>();

    HistoryReplay(DocumentReader reader, Authors authors) {
        this.reader = reader;
        this.authors = authors;
    }

    Attribution replayEdits(long fromSeq, long toSeq, Document earlier) {
        findRestores(fromSeq, toSeq, earlier.getLength());
        // The authors of a source version before fromSeq are in the entries since the creation.
        Long lastEarlierSeq = restoresBySourceSeq.lowerKey(fromSeq);
        if (lastEarlierSeq != null) {
            int[] creator = new int[1];
            reader.visitEntries(0, 1, (seq, entry) -> {
                creator[0] = authors.registerUser(entry.user());
                return true;
            });
            replayRange(1, lastEarlierSeq, reader.readContent(1), creator[0]);
        }
        return replayRange(fromSeq, toSeq, earlier, NO_AUTHOR);
    }

    /** Keeps the last restores, as many as {@link #MAX_RESTORE_COST} allows. */
    private void findRestores(long fromSeq, long toSeq, int length) {
        var restores = new ArrayDeque<Restore>();
        reader.visitEntries(fromSeq, toSeq, (seq, entry) -> {
            RestoreClientId.parseClientId(entry.clientId())
                    .filter(source -> 0 < source.seq() && source.seq() < source.baseSeq() && source.baseSeq() < seq)
                    .ifPresent(source -> restores.addFirst(new Restore(seq, source)));
            return true;
        });
        long cost = 0;
        while (cost <= MAX_RESTORE_COST && !restores.isEmpty()) {
            Restore restore = restores.removeFirst();
            restoresBySourceSeq
                    .computeIfAbsent(restore.source.seq(), seq -> new ArrayList<>())
                    .add(restore);
            cost += restore.source.baseSeq() - restore.source.seq() + length;
        }
    }

    /** The first version's text is {@code writer}'s, or nobody's for {@link ChangeList#NO_AUTHOR}. */
    private Attribution replayRange(long fromSeq, long toSeq, Document firstVersion, int writer) {
        var attribution = new Attribution(authors, firstVersion, writer);
        saveRestoredVersions(fromSeq, attribution);
        reader.visitEntries(fromSeq, toSeq, (seq, entry) -> {
            Delta edit = DeltaCodec.decode(entry.delta());
            RestoredVersion restored = restoredVersionsBySeq.remove(seq);
            attribution.applyEdit(
                    edit,
                    authors.registerUser(entry.user()),
                    restored != null && restored.isRestoredBy(edit) ? restored : null);
            saveRestoredVersions(seq, attribution);
            return true;
        });
        return attribution;
    }

    private void saveRestoredVersions(long seq, Attribution attribution) {
        for (Restore restore : restoresBySourceSeq.getOrDefault(seq, List.of())) {
            ChangeList changes = ChangeTracker.composeEdits(reader, seq, restore.source.baseSeq());
            restoredVersionsBySeq.put(
                    restore.seq, new RestoredVersion(attribution.getContent(), attribution.listSpans(), changes));
        }
    }
}
