package dev.lattice.sequencer.history;

import dev.lattice.ot.Document;
import dev.lattice.sequencer.store.DocumentReader;
import dev.lattice.sequencer.store.DocumentVersion;
import java.util.Map;

/** Two versions of a document and the edits between them. Every method that reads entries blocks. */
public final class VersionComparison {
    /** Crediting one reinsertion costs about one unit per entry and character, and this many units take about a second. */
    private static final long MAX_REINSERTION_COST = 4_000_000;

    private final DocumentReader reader;
    private final long fromSeq;
    private final long toSeq;
    private final Document earlier;
    private final Document later;

    public VersionComparison(DocumentReader reader, long fromSeq, long toSeq) {
        this.reader = reader;
        this.fromSeq = fromSeq;
        this.toSeq = toSeq;
        earlier = reader.readContent(fromSeq);
        later = reader.readLaterContent(toSeq, new DocumentVersion(fromSeq, earlier));
    }

    Document getEarlierContent() {
        return earlier;
    }

    Document getLaterContent() {
        return later;
    }

    ChangeList composeEdits() {
        return ChangeTracker.trackEdits(reader, fromSeq, toSeq, Map.of()).composeEdits();
    }

    /** Tracks the edits, and credits the text of each {@link Reinsertion} to the user who first inserted it. */
    ChangeTracker trackOriginalAuthors() {
        long maxCount = 1 + MAX_REINSERTION_COST / (toSeq - fromSeq + later.getLength());
        long maxRestoreCount = 1 + MAX_REINSERTION_COST / (toSeq + later.getLength());
        return ChangeTracker.trackEdits(
                reader, fromSeq, toSeq, Reinsertion.findCandidates(reader, fromSeq, toSeq, maxCount, maxRestoreCount));
    }
}
