package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.history.Version;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delayed attempt of a write gets the outcome of the first one, and changes nothing. */
class KeyedRequestTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private long keyCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusedWritesStayRefusedAfterCreationAndFailover(boolean appliesEntries) {
        fixture.log.appliesEntries = appliesEntries;
        List<DocumentRequest> writes = List.of(
                addKey(createEdit("job", 1, 1, Delta.insertAt(0, "x"))),
                addKey(new DocumentRequest.NameVersion(1, "Draft")),
                addKey(new DocumentRequest.Freeze("user", 0)),
                addKey(new DocumentRequest.Delete()));
        assertThat(writes).extracting(this::requestErrorCode).containsOnly(ErrorCode.DOCUMENT_NOT_FOUND);

        gateway.createDocument(DOCUMENT_ID, "kept\n");
        failOver();

        assertThat(writes).extracting(this::requestErrorCode).containsOnly(ErrorCode.DOCUMENT_NOT_FOUND);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("kept\n");
        assertThat(listNames()).isEmpty();
        assertThat(requestErrorCode(new DocumentRequest.ReadFreeze())).isEqualTo(ErrorCode.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedNameKeepsLaterName(boolean appliesEntries) {
        fixture.log.appliesEntries = appliesEntries;
        gateway.createDocument(DOCUMENT_ID, "\n");
        List<DocumentRequest> writes = List.of(
                addKey(new DocumentRequest.NameVersion(1, "Draft")), addKey(new DocumentRequest.NameVersion(1, "")));
        writes.forEach(write -> gateway.call(DOCUMENT_ID, write));
        gateway.call(DOCUMENT_ID, addKey(new DocumentRequest.NameVersion(1, "Sent")));
        failOver();

        for (DocumentRequest write : writes) {
            assertThat(gateway.call(DOCUMENT_ID, write)).isEqualTo(new Committed(1));
            assertThat(listNames()).containsExactly("Sent");
        }
    }

    @Test
    void reportsNoRefusalAndRunsNoOtherAttemptBeforeCommit() {
        DocumentRequest deletion = addKey(new DocumentRequest.Delete());
        fixture.log.commitsEntries = false;
        long requestId = gateway.sendRequest(DOCUMENT_ID, deletion);
        fixture.runForMillis(100);

        assertThat(gateway.hasResponse(requestId)).isFalse();
        assertThat(requestErrorCode(deletion)).isEqualTo(ErrorCode.UNAVAILABLE);

        fixture.log.failOver(0);
        fixture.log.commitsEntries = true;
        assertThat(getErrorCode(gateway.awaitResponse(requestId))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(requestErrorCode(deletion)).isEqualTo(ErrorCode.DOCUMENT_NOT_FOUND);
    }

    @Test
    void repeatedDeletionSucceedsAndReleasesDocument() {
        gateway.createDocument(DOCUMENT_ID, "\n");
        DocumentRequest deletion = addKey(new DocumentRequest.Delete());

        assertThat(gateway.call(DOCUMENT_ID, deletion)).isEqualTo(new Committed(0));
        assertThat(gateway.call(DOCUMENT_ID, deletion)).isEqualTo(new Committed(0));
        fixture.runForMillis(2_000);
        assertThat(fixture.getMetric("open.documents")).isZero();
    }

    private void failOver() {
        fixture.runForMillis(2_000);
        fixture.log.failOver(0);
    }

    private DocumentRequest addKey(DocumentRequest request) {
        return new DocumentRequest.Keyed(new RequestKey(0, ++keyCount), request.toBytes());
    }

    private ErrorCode requestErrorCode(DocumentRequest request) {
        return getErrorCode(gateway.call(DOCUMENT_ID, request));
    }

    private List<String> listNames() {
        var page =
                (DocumentResponse.Versions) gateway.call(DOCUMENT_ID, new DocumentRequest.ListVersions(99, 10, true));
        return page.versions().stream().map(Version::name).toList();
    }
}
