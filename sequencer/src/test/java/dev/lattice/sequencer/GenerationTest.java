package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class GenerationTest {
    private static final DocumentRequest EDIT = createEdit("typist", 1, 1, Delta.insertAt(0, "x"));
    private static final List<DocumentRequest> CHANGES =
            List.of(EDIT, new DocumentRequest.NameVersion(1, "Draft"), new DocumentRequest.Freeze("user", 2));

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @Test
    void changeOfRecoveredDocumentNeedsItsCurrentGeneration() {
        gateway.createDocument("contract", "ab\n");
        long oldGeneration = gateway.readContent("contract", 0).generation();
        forceRecovery(2);
        long newGeneration = gateway.readContent("contract", 0).generation();

        for (DocumentRequest change : CHANGES) {
            assertThat(getErrorCode(gateway.call("contract", change))).isEqualTo(ErrorCode.GENERATION_REQUIRED);
            assertThat(getErrorCode(callIfGeneration(oldGeneration, change))).isEqualTo(ErrorCode.GENERATION_MISMATCH);
            assertThat(callIfGeneration(newGeneration, change)).isNotInstanceOf(DocumentResponse.Failure.class);
        }
        assertThat(gateway.readText("contract")).isEqualTo("xab\n");
    }

    @Test
    void holderOfLostDocumentCannotChangeItsSuccessor() {
        var earlierFixture = new SequencerFixture();
        earlierFixture.gateway.createDocument("contract", "lost\n");
        long lostGeneration = earlierFixture.gateway.readContent("contract", 0).generation();
        forceRecovery(2);
        gateway.createDocument("contract", "ab\n");

        for (DocumentRequest change : CHANGES) {
            assertThat(getErrorCode(gateway.call("contract", change))).isEqualTo(ErrorCode.GENERATION_REQUIRED);
            assertThat(getErrorCode(callIfGeneration(lostGeneration, change))).isEqualTo(ErrorCode.GENERATION_MISMATCH);
        }
        assertThat(callIfGeneration(gateway.readContent("contract", 0).generation(), EDIT))
                .isEqualTo(new Committed(2));
    }

    @Test
    @ExpectedToFail(
            value = "The request equals that of a caller who has read the successor",
            withExceptions = AssertionError.class)
    void holderOfLostDocumentCannotChangeItsSuccessorInAnEmptyCluster() {
        new SequencerFixture().gateway.createDocument("contract", "lost\n");
        gateway.createDocument("contract", "ab\n");

        assertThat(gateway.call("contract", EDIT)).isInstanceOf(DocumentResponse.Failure.class);
    }

    @Test
    void failoverDoesNotMakeGenerationRequired() {
        gateway.createDocument("contract", "ab\n");
        fixture.log.failOver(0);

        assertThat(gateway.call("contract", EDIT)).isEqualTo(new Committed(2));
    }

    private void forceRecovery(long recoveryEpoch) {
        fixture.log.recoveryEpoch = recoveryEpoch;
        fixture.log.failOver(0);
    }

    private DocumentResponse callIfGeneration(long generation, DocumentRequest request) {
        return gateway.call("contract", new DocumentRequest.IfGeneration(generation, request.toBytes()));
    }
}
