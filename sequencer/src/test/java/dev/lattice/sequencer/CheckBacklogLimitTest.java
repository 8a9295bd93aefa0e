package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import org.junit.jupiter.api.Test;

class CheckBacklogLimitTest {
    private static final String DOCUMENT_ID = "contract";
    private static final String CLAUSE = "Pay 250 now or in a week\n";
    private static final int USER_COUNT = 10;
    private static final int CLAUSES_PER_USER = 300;

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @Test
    void marksTheWholeDocumentForTheRestOfABacklogWithThousandsOfConflicts() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.createDocument(DOCUMENT_ID, CLAUSE.repeat(USER_COUNT * CLAUSES_PER_USER));
        gateway.call(DOCUMENT_ID, createReplacement("alice", 0, USER_COUNT * CLAUSES_PER_USER, "300"));
        fixture.runForMillis(1000);
        long initialCheckCount = fixture.getMetric("conflict.checks");
        fixture.log.commitsEntries = false;
        for (int index = 0; index < USER_COUNT; index++) {
            gateway.sendRequest(
                    DOCUMENT_ID, createReplacement("user-" + index, index * CLAUSES_PER_USER, CLAUSES_PER_USER, "500"));
        }
        fixture.runForMillis(500);

        fixture.log.commitsEntries = true;
        fixture.runForMillis(5000);

        assertThat(fixture.getMetric("conflict.checks")).isEqualTo(initialCheckCount + 7);
        int length = gateway.readText(DOCUMENT_ID).length();
        var listed = (DocumentResponse.Conflicts) gateway.call(DOCUMENT_ID, new DocumentRequest.ListConflicts(""));
        assertThat(listed.conflicts()).anyMatch(conflict -> conflict.start() == 0 && conflict.end() >= length - 1);

        gateway.call(DOCUMENT_ID, createReplacement("bob", 0, 1, "700"));
        fixture.runForMillis(1000);
        assertThat(fixture.getMetric("conflict.checks")).isEqualTo(initialCheckCount + 8);
    }

    @Test
    void countsNoDeletionThatOnlyAwaitsAPaste() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.createDocument(DOCUMENT_ID, CLAUSE.repeat(USER_COUNT * CLAUSES_PER_USER));
        DeltaBuilder deletion = Delta.builder();
        for (int index = 0; index < USER_COUNT * CLAUSES_PER_USER; index++) {
            deletion.delete(CLAUSE.indexOf("week")).retain("week\n".length());
        }
        gateway.call(
                DOCUMENT_ID,
                new DocumentRequest.SubmitEdit(
                        "alice", "c", 1, 1, DeltaCodec.encode(deletion.build()), Originals.NONE));
        fixture.log.commitsEntries = false;
        for (int index = 0; index < USER_COUNT; index++) {
            gateway.sendRequest(
                    DOCUMENT_ID, createReplacement("user-" + index, index * CLAUSES_PER_USER, CLAUSES_PER_USER, ""));
        }
        fixture.runForMillis(500);

        fixture.log.commitsEntries = true;
        fixture.runForMillis(5000);

        var listed = (DocumentResponse.Conflicts) gateway.call(DOCUMENT_ID, new DocumentRequest.ListConflicts(""));
        assertThat(listed.conflicts()).isEmpty();
        assertThat(fixture.getMetric("conflict.checks")).isEqualTo(USER_COUNT);
    }

    private static DocumentRequest createReplacement(String user, int firstClause, int clauseCount, String price) {
        DeltaBuilder builder = Delta.builder().retain(firstClause * CLAUSE.length() + 4);
        for (int index = 0; index < clauseCount; index++) {
            builder.insert(price).delete(3).retain(CLAUSE.length() - 3);
        }
        Delta edit = builder.build();
        var originals = new Originals(Originals.encodeEdit(1, 1, edit), 1);
        return new DocumentRequest.SubmitEdit(user, "c", 1, 1, DeltaCodec.encode(edit), originals);
    }
}
