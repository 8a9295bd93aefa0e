package dev.lattice.sequencer.history;

import dev.lattice.ot.Document;
import dev.lattice.sequencer.store.DocumentReader;
import dev.lattice.sequencer.store.DocumentVersion;

/** Two versions of a document and the edits between them. Every method that reads entries blocks. */
public final class VersionComparison {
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
        return ChangeTracker.composeEdits(reader, fromSeq, toSeq);
    }

    Attribution attributeEdits(Authors authors) {
        return new HistoryReplay(reader, authors).replayEdits(fromSeq, toSeq, earlier);
    }
}
