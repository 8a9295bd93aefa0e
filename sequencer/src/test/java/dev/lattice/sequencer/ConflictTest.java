package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConflictTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsReportsAndResolutionsAcrossFailover(boolean appliesLaterRecords) {
        gateway.createDocument(DOCUMENT_ID, "Pay 300500 now\n");
        storeConflict(1, 7);
        storeConflict(2, 10);
        fixture.runForMillis(2000);
        fixture.log.appliesEntries = appliesLaterRecords;
        storeConflict(1, 10);
        gateway.call(DOCUMENT_ID, new DocumentRequest.ResolveConflict(2));
        storeConflict(2, 10);
        gateway.call(DOCUMENT_ID, createEdit("a", 1, 1, Delta.insertAt(4, "$")));
        fixture.runForMillis(2000);
        fixture.log.failOver(0);

        assertThat(listConflicts("bob"))
                .extracting(conflict -> List.of((int) conflict.id(), conflict.start(), conflict.end()))
                .containsExactly(List.of(1, 5, 11));
        assertThat(listConflicts("carol")).isEmpty();
        assertThat(listConflicts("")).extracting(Conflict::id).containsExactly(1L);
        gateway.requestSubscription(DOCUMENT_ID);
        gateway.takeMessage(OwnerMessage.Subscribed.class);
        assertThat(gateway.takeMessage(OwnerMessage.ConflictsChanged.class).users())
                .isEmpty();
    }

    private void storeConflict(long conflictId, int end) {
        var wordings = List.of(
                new Conflict.Wording("alice", DeltaCodec.encode(Delta.insertAt(0, "500"))),
                new Conflict.Wording("bob", DeltaCodec.encode(Delta.insertAt(0, "300"))));
        gateway.call(DOCUMENT_ID, new DocumentRequest.StoreConflict(new Conflict(conflictId, 1, 4, end, wordings)));
    }

    private List<Conflict> listConflicts(String user) {
        return ((DocumentResponse.Conflicts) gateway.call(DOCUMENT_ID, new DocumentRequest.ListConflicts(user)))
                .conflicts();
    }
}
