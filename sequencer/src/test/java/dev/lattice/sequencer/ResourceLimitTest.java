package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.EntryApplier;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResourceLimitTest {
    private static final Delta KEYSTROKE = Delta.insertAt(0, "x");

    @Test
    void evictsDocumentOnlyAfterItsWriteCommits() {
        var fixture = new SequencerFixture(1, SequencerSettings.DEFAULT.withCacheBytes(1));
        FakeGateway gateway = fixture.gateway;
        gateway.createDocument("contract", "ab\n");
        int subscriptionId = gateway.subscribe("contract").subscriptionId();
        fixture.log.hasQuorum = false;
        fixture.log.appliesEntries = false;
        gateway.submitEdit("typist", 1, 1, KEYSTROKE);
        gateway.sendMessage(new GatewayMessage.Unsubscribe(subscriptionId));
        fixture.runForMillis(100);
        assertThat(fixture.getMetric("active.documents")).isEqualTo(1);

        fixture.log.hasQuorum = true;
        fixture.runForMillis(5000);

        assertThat(fixture.getMetric("active.documents")).isZero();
        assertThat(gateway.subscribe("contract").headSeq()).isEqualTo(2);
        assertThat(gateway.call("contract", createEdit("typist", 1, 1, KEYSTROKE)))
                .isEqualTo(new Committed(2));
        assertThat(gateway.readText("contract")).isEqualTo("xab\n");
    }

    @Test
    void keepsCacheWithinItsBudgetAndEmptiesItWhenIdle() {
        var fixture = new SequencerFixture(1, SequencerSettings.DEFAULT.withCacheBytes(200_000));
        for (int index = 0; index < 50; index++) {
            fixture.gateway.createDocument("contract-" + index, "a".repeat(10_000) + "\n");
            assertThat(fixture.gateway.call("contract-" + index, createEdit("typist", 1, 1, KEYSTROKE)))
                    .isEqualTo(new Committed(2));
        }
        assertThat(fixture.getMetric("active.bytes")).isBetween(100_000L, 200_000L);

        fixture.runForMillis(70_000);

        assertThat(fixture.getMetric("active.bytes")).isZero();
        assertThat(fixture.getMetric("open.documents")).isZero();
    }

    @Test
    void holdsNothingAfterRefusedAndEndedSubscriptions() {
        var fixture = new SequencerFixture();
        fixture.gateway.createDocument("contract", "ab\n");
        for (int index = 0; index < 1000; index++) {
            fixture.gateway.requestSubscription("absent-" + index);
            fixture.gateway.requestSubscription("contract");
        }
        fixture.runForMillis(1000);
        assertThat(fixture.getMetric("open.documents")).isEqualTo(1);

        fixture.gateway.process.kill();
        fixture.runForMillis(1000);

        assertThat(fixture.getMetric("open.documents")).isZero();
    }

    @Test
    void refusesFloodedDocumentWithRetryHintAndServesOthers() {
        var fixture =
                new SequencerFixture(1, new SequencerSettings(1 << 20, 60_000, 50, 50_000, 100, 1 << 20, 1 << 16));
        FakeGateway gateway = fixture.gateway;
        gateway.createDocument("flooded", "\n");
        gateway.createDocument("quiet", "\n");
        gateway.subscribe("flooded");
        fixture.log.hasQuorum = false;

        IntStream.range(0, 1000).forEach(index -> gateway.submitEdit("client-" + index, 1, 1, KEYSTROKE));
        fixture.runForMillis(100);
        long requestId = gateway.sendRequest("quiet", createEdit("typist", 1, 1, KEYSTROKE));
        fixture.runForMillis(100);

        assertThat(gateway.listMessages(OwnerMessage.Resend.class))
                .hasSize(950)
                .allMatch(resend -> resend.retryAfterMillis() > 0);
        fixture.log.hasQuorum = true;
        assertThat(gateway.awaitResponse(requestId)).isEqualTo(new Committed(2));
        assertThat(fixture.getMetric("waiting.bytes")).isZero();
    }

    @Test
    void servesOtherEditorsWhileBackgroundWorkIsStalled() {
        var fixture = new SequencerFixture();
        FakeGateway gateway = fixture.gateway;
        for (String documentId : List.of("pasted", "quiet")) {
            gateway.createDocument(documentId, "\n");
            gateway.call(documentId, createEdit("typist", 1, 1, KEYSTROKE));
        }
        fixture.disk.setStalled(true);

        long pasteRequestId =
                gateway.sendRequest("pasted", createEdit("typist", 2, 2, Delta.insertAt(0, "p".repeat(2_000_000))));
        long newClientRequestId = gateway.sendRequest("quiet", createEdit("new-client", 1, 2, KEYSTROKE));

        assertThat(gateway.call("quiet", createEdit("typist", 2, 2, KEYSTROKE))).isEqualTo(new Committed(3));
        assertThat(gateway.hasResponse(pasteRequestId)).isFalse();
        fixture.disk.setStalled(false);
        assertThat(gateway.awaitResponse(pasteRequestId)).isEqualTo(new Committed(3));
        assertThat(gateway.awaitResponse(newClientRequestId)).isEqualTo(new Committed(4));
    }

    @Test
    void formatsManyRunsOffTheEventLoop() {
        assertThat(countInlineFormatEdits(20_000, 1)).isZero();
    }

    @Test
    void limitsTheEventLoopWorkOfOneUserAcrossDocuments() {
        assertThat(countInlineFormatEdits(2000, 40)).isBetween(1, 20);
    }

    /** Formats {@code runCount} runs in each document at once, and counts the edits that need no other thread. */
    private static int countInlineFormatEdits(int runCount, int documentCount) {
        var fixture = new SequencerFixture();
        FakeGateway gateway = fixture.gateway;
        DeltaBuilder runs = Delta.builder();
        for (int index = 0; index < runCount / 2; index++) {
            runs.insert("a", Attributes.of("bold", true)).insert("b");
        }
        Delta content = runs.build();
        List<String> documentIds = IntStream.range(0, documentCount)
                .mapToObj(index -> "runs-" + index)
                .toList();
        for (String documentId : documentIds) {
            gateway.createDocument(documentId, "\n");
            gateway.call(documentId, createEdit("typist", 1, 1, content));
        }
        gateway.createDocument("quiet", "\n");
        gateway.call("quiet", createEdit("typist", 1, 1, KEYSTROKE));
        fixture.runForMillis(1000);
        fixture.disk.setStalled(true);

        Delta format =
                Delta.builder().retain(runCount, Attributes.of("italic", true)).build();
        List<Long> requestIds = documentIds.stream()
                .map(documentId -> gateway.sendRequest(documentId, createEdit("typist", 2, 2, format)))
                .toList();
        assertThat(gateway.call("quiet", createEdit("typist", 2, 2, KEYSTROKE))).isEqualTo(new Committed(3));
        fixture.runForMillis(500);
        int inlineCount = (int) requestIds.stream().filter(gateway::hasResponse).count();

        fixture.disk.setStalled(false);
        requestIds.forEach(
                requestId -> assertThat(gateway.awaitResponse(requestId)).isEqualTo(new Committed(3)));
        return inlineCount;
    }

    @Test
    void reportsUnreadableDocumentAsErrorAndServesOthers() {
        var fixture = new SequencerFixture();
        FakeGateway gateway = fixture.gateway;
        gateway.createDocument("damaged", "ab\n");
        fixture.runForMillis(1000);
        KeyValueStore store = fixture.disk.getStore();
        var batch = new WriteBatch();
        // The first key is that of the history chunk.
        store.scanRange(EntryApplier.createKeyPrefix(0), EntryApplier.createKeyPrefix(1), row -> {
            batch.put(row.key(), new byte[] {1, 5});
            return false;
        });
        store.write(batch, true);
        gateway.createDocument("intact", "ab\n");

        assertThat(getErrorCode(gateway.call("damaged", new DocumentRequest.ReadContent(0))))
                .isEqualTo(ErrorCode.INTERNAL_ERROR);
        assertThat(getErrorCode(gateway.call("damaged", createEdit("typist", 1, 1, KEYSTROKE))))
                .isEqualTo(ErrorCode.INTERNAL_ERROR);
        assertThat(gateway.call("intact", createEdit("typist", 1, 1, KEYSTROKE)))
                .isEqualTo(new Committed(2));
        assertThat(fixture.log.corruptionReportCount).isZero();
    }

    @Test
    void reportsChecksumFailureToLogAndNeverTreatsDocumentAsAbsent() {
        var fixture = new SequencerFixture();
        FakeGateway gateway = fixture.gateway;
        gateway.createDocument("damaged", "ab\n");
        fixture.runForMillis(1000);
        IntStream.range(0, 20).forEach(index -> fixture.disk.corruptStore());

        assertThat(getErrorCode(gateway.call("damaged", FakeGateway.createCreation("\n"))))
                .isEqualTo(ErrorCode.INTERNAL_ERROR);
        assertThat(fixture.log.corruptionReportCount).isEqualTo(1);
        assertThat(fixture.log.getRecordCount()).isEqualTo(1);
    }
}
