package dev.lattice.history;

import dev.lattice.ot.Document;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;

/** Two versions of a document and the edits between them. Every method that reads entries blocks, and charges {@code meter}. */
public final class VersionComparison {
    private final DocumentReader reader;
    private final CostMeter meter;
    private final long fromSeq;
    private final long toSeq;
    private final Document earlier;
    private final Document later;

    public VersionComparison(DocumentReader reader, long fromSeq, long toSeq, CostMeter meter) {
        this.meter = meter;
        this.reader = reader;
        this.fromSeq = fromSeq;
        this.toSeq = toSeq;
        earlier = reader.readContent(fromSeq);
        later = reader.readLaterContent(toSeq, new DocumentVersion(fromSeq, earlier));
    }

    CostMeter getMeter() {
        return meter;
    }

    Document getEarlierContent() {
        return earlier;
    }

    Document getLaterContent() {
        return later;
    }

    ChangeList composeEdits() {
        return ChangeTracker.composeEdits(reader, fromSeq, toSeq, meter);
    }

    /** Reads no entry through {@code firstSeq}, unless that is 1. */
    Attribution attributeEdits(Authors authors, long firstSeq) {
        return new HistoryReplay(reader, authors, firstSeq, meter).replayEdits(fromSeq, toSeq, earlier);
    }
}
