package dev.lattice.store;

import dev.lattice.protocol.Entry;
import java.util.LinkedHashMap;
import java.util.Map;

/** Collects the rows of the deduplication table that a run of records changes. */
final class ClientChanges {
    private final Map<ClientKey, ClientRecord> records = new LinkedHashMap<>();

    void addEdit(long seq, Entry entry) {
        records.put(new ClientKey(entry.user(), entry.clientId()), new ClientRecord(entry.clientSeq(), seq, null));
    }

    void addClosure(LogRecord.ClientClosure closure) {
        records.put(closure.client(), closure.finalRecord());
    }

    Map<ClientKey, ClientRecord> getRecords() {
        return records;
    }
}
