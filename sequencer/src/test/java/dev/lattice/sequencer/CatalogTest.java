package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentSummary;
import dev.lattice.protocol.link.FeedPosition;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Listing and the change feed on one shard, whose store has no index of changed partitions, as after a copy. */
class CatalogTest {
    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private FeedPosition position = FeedPosition.createInitial(0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listsOnlyThePrefix(boolean appliesEntries) {
        fixture.log.appliesEntries = appliesEntries;
        Stream.of("a", "b", "b-2", "b:1", "bz", "c")
                .forEach(documentId -> gateway.createDocument(documentId, "text\n"));
        gateway.call("b:1", FakeGateway.createEdit("client", 1, 1, Delta.insertAt(0, "x")));
        fixture.runForMillis(2_000);

        assertThat(listDocuments("b", "", 10).documents())
                .containsExactly(
                        createSummary("b", 1),
                        createSummary("b-2", 1),
                        createSummary("b:1", 2),
                        createSummary("bz", 1));
        assertThat(listDocuments("b", "a", 1))
                .isEqualTo(new CatalogResponse.Documents(List.of(createSummary("b", 1)), "b", false));
        assertThat(listDocuments("b", "b:1", 1))
                .isEqualTo(new CatalogResponse.Documents(List.of(createSummary("bz", 1)), "", false));
        assertThat(listDocuments("b", "c", 1).documents()).isEmpty();
    }

    @Test
    void revealsNoUncommittedChange() {
        gateway.createDocument("contract", "text\n");
        drainFeed();
        fixture.log.commitsEntries = false;
        gateway.sendRequest("contract", FakeGateway.createEdit("client", 1, 1, Delta.insertAt(0, "x")));
        gateway.sendRequest("new", FakeGateway.createCreation("text\n"));
        fixture.runForMillis(100);

        assertThat(drainFeed()).isEmpty();
        assertThat(listDocuments("", "", 10).documents()).containsExactly(createSummary("contract", 1));
    }

    @Test
    void ignoresRecordsThatAreNoChange() {
        gateway.createDocument("contract", "text\n");
        drainFeed();
        FeedPosition earlierPosition = position;
        gateway.call("contract", new DocumentRequest.NameVersion(1, "Draft"));

        assertThat(drainFeed()).isEmpty();
        assertThat(position).isEqualTo(earlierPosition);
        fixture.runForMillis(2_000);
        fixture.log.failOver(0);
        assertThat(drainFeed()).isEmpty();
    }

    @Test
    void reportsEachChangeOnceAfterItHasLeftMemory() {
        gateway.createDocument("unchanged", "text\n");
        drainFeed();
        List<DocumentSummary> expected = new ArrayList<>();
        for (int index = 1_000; index < 1_700; index++) {
            gateway.createDocument("deal-" + index, "text\n");
            expected.add(createSummary("deal-" + index, 1));
        }
        gateway.call("deal-1000", new DocumentRequest.Delete());
        expected.set(0, new DocumentSummary("deal-1000", 1, true, false));
        gateway.call("deal-1001", new DocumentRequest.Freeze("signer", 1));
        expected.set(1, new DocumentSummary("deal-1001", 1, false, true));

        assertThat(drainFeed()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsRestoredDocumentOnceItIsApplied(boolean failsOver) {
        gateway.createDocument("unchanged", "text\n");
        for (int index = 0; index < 5; index++) {
            gateway.call("unchanged", new DocumentRequest.NameVersion(1, "Draft " + index));
        }
        drainFeed();
        fixture.log.appliesEntries = false;
        fixture.log.stopServing();
        fixture.log.replicateRecord(
                LogRecord.decode(RestorationTest.createBackup().part()));
        fixture.log.startServing();
        gateway.createDocument("later", "text\n");

        assertThat(readChanges(10).shards().get(0).documents()).containsExactly(createSummary("later", 1));
        fixture.log.appliesEntries = true;
        fixture.runForMillis(2_000);
        if (failsOver) {
            fixture.log.failOver(0);
        }
        assertThat(drainFeed()).contains(createSummary("contract", 1)).doesNotContain(createSummary("unchanged", 1));
    }

    @Test
    void refusesPositionFromBeforeRecovery() {
        gateway.createDocument("contract", "text\n");
        drainFeed();
        fixture.log.recoveryEpoch = 7;
        fixture.log.failOver(0);

        assertThat(FakeGateway.getErrorCode(send(new CatalogRequest.ReadChanges("", 10, List.of(position)))))
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
        position = FeedPosition.createInitial(0);
        assertThat(drainFeed()).containsExactly(createSummary("contract", 1));
    }

    @Test
    void loadsTheLatestBaseOfAKeyBeforeAndAfterItIsApplied() {
        var key = new RequestKey(1, 2);
        for (byte value = 1; value <= 3; value++) {
            gateway.call(
                    "cursor:a", new DocumentRequest.Catalog(new CatalogRequest.SaveCursor(key, new byte[] {value})));
        }

        for (int attempt = 0; attempt < 2; attempt++) {
            var stored = (DocumentResponse.Catalog)
                    gateway.call("cursor:a", new DocumentRequest.Catalog(new CatalogRequest.LoadCursor(key)));
            assertThat(((CatalogResponse.Cursor) stored.response()).bytes()).containsExactly(3);
            fixture.runForMillis(30_000);
        }
    }

    @Test
    void ownerWithoutLeaseAnswersForNoShard() {
        gateway.createDocument("contract", "text\n");
        fixture.log.hasQuorum = false;

        assertThat(readChanges(10)).isEqualTo(new CatalogResponse.Changes(List.of(), false, true));
        assertThat(listDocuments("", "", 10).lacksShards()).isTrue();
    }

    private List<DocumentSummary> drainFeed() {
        List<DocumentSummary> documents = new ArrayList<>();
        CatalogResponse.Changes changes;
        do {
            changes = readChanges(64);
            changes.shards().forEach(shard -> documents.addAll(shard.documents()));
        } while (!changes.shards().isEmpty());
        return documents;
    }

    private CatalogResponse.Changes readChanges(int maxCount) {
        var changes = (CatalogResponse.Changes) call(new CatalogRequest.ReadChanges("", maxCount, List.of(position)));
        changes.shards()
                .forEach(shard -> position =
                        shard.advancePosition(position, shard.documents().size()));
        return changes;
    }

    private CatalogResponse.Documents listDocuments(String prefix, String afterId, int maxCount) {
        return (CatalogResponse.Documents)
                call(new CatalogRequest.ListDocuments(prefix, afterId, maxCount, List.of(0)));
    }

    private CatalogResponse call(CatalogRequest request) {
        return ((DocumentResponse.Catalog) send(request)).response();
    }

    private DocumentResponse send(CatalogRequest request) {
        return gateway.call("*", new DocumentRequest.Catalog(request));
    }

    private static DocumentSummary createSummary(String documentId, long seq) {
        return new DocumentSummary(documentId, seq, false, false);
    }
}
