package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConditionalWriteTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @Test
    void uncommittedEditFailsOtherWritesOfItsVersion() {
        gateway.createDocument(DOCUMENT_ID, "text\n");
        long generation = gateway.readContent(DOCUMENT_ID, 0).generation();
        var firstEdit = requireSeq(generation, 1, createEdit("first", 1, 1, Delta.insertAt(0, "a")));
        DocumentRequest secondEdit = createEdit("second", 1, 1, Delta.insertAt(0, "b"));
        fixture.log.commitsEntries = false;
        long firstId = gateway.sendRequest(DOCUMENT_ID, firstEdit);
        fixture.runForMillis(100);
        List<Long> laterIds = Stream.of(secondEdit, new DocumentRequest.Delete())
                .map(request -> gateway.sendRequest(DOCUMENT_ID, requireSeq(generation, 1, request)))
                .toList();
        fixture.runForMillis(100);

        assertThat(laterIds).noneMatch(gateway::hasResponse);
        fixture.log.commitsEntries = true;
        assertThat(gateway.awaitResponse(firstId)).isEqualTo(new DocumentResponse.Committed(2));
        assertThat(laterIds)
                .extracting(requestId -> getErrorCode(gateway.awaitResponse(requestId)))
                .containsOnly(ErrorCode.PRECONDITION_FAILED);
        assertThat(gateway.call(DOCUMENT_ID, firstEdit)).isEqualTo(new DocumentResponse.Committed(2));
        assertThat(gateway.call(DOCUMENT_ID, requireSeq(generation, 2, secondEdit)))
                .isEqualTo(new DocumentResponse.Committed(3));
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("abtext\n");
    }

    private static DocumentRequest requireSeq(long generation, long seq, DocumentRequest request) {
        return new DocumentRequest.IfGeneration(generation, request.toBytes(), seq);
    }
}
