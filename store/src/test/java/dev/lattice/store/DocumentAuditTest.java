package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.log.LogEntry;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

class DocumentAuditTest {
    @Test
    void reportsHistoryAfterHead() {
        byte[] entry = new Entry("ann", "a", 1, 0, DeltaCodec.encode(Delta.insertAt(0, "text\n"))).toBytes();
        var document = new StoredDocument("contract", value -> () -> value);
        document.applyEntries(List.of(new LogEntry(1, 1, new LogRecord.Creation("contract", 7, entry).encode())));
        var valuesAtCreation = document.streamValues().toList();
        document.applyEntries(List.of(new LogEntry(1, 2, new LogRecord.Edit("contract", 2, entry).encode())));

        valuesAtCreation.forEach(document::addValue);

        assertThatThrownBy(() -> DocumentAudit.auditDocument(document))
                .hasMessageContaining("continues after the head's seq=1");
    }
}
