package dev.lattice.loadgen.check;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import java.util.List;

/** Reads what the cluster has stored. Both methods throw UncheckedIOException if they cannot. */
public interface DocumentReader {
    record StoredEdit(long seq, Entry entry) {}

    record StoredContent(long seq, Delta content) {}

    /** Returns a page of the entries after {@code afterSeq}, which is empty at the end of the log. */
    List<StoredEdit> readEdits(String documentId, long afterSeq);

    StoredContent readContent(String documentId);
}
