package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.sequencer.admin.LogPage;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FollowLogTest {
    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeAdminClient admin = new FakeAdminClient(fixture);

    @BeforeEach
    void commitEntriesWithoutApplying() {
        fixture.log.appliesEntries = false;
        List.of("a", "b", "c").forEach(documentId -> fixture.gateway.createDocument(documentId, "text\n"));
    }

    @Test
    void readsCommittedEntriesInPages() {
        fixture.log.commitsEntries = false;
        fixture.log.append(0, new LogRecord.UploadExpiry("uncommitted").encode());

        LogPage first = readPages(0, 0, 1).get(0);
        LogPage rest = readPages(0, first.lastIndex(), 1 << 20).get(0);

        assertThat(List.of(first, rest)).map(LogPage::isComplete).containsExactly(false, true);
        assertThat(List.of(first, rest))
                .map(FollowLogTest::listDocumentIds)
                .containsExactly(List.of("a"), List.of("b", "c"));
    }

    @Test
    void restartsAtTheCommitIndexWithoutACursorOrInAnotherRecoveryEpoch() {
        assertThat(List.of(
                        readPages(0, AdminRequest.LogCursor.NO_INDEX, 1).get(0),
                        readPages(5, 1, 1).get(0)))
                .map(page -> List.of(page.recoveryEpoch(), page.afterIndex(), page.lastIndex()))
                .containsOnly(List.of(0L, 3L, 3L));
    }

    @Test
    void restartsAtTheCommitIndexIfAppliedEntriesAreNotRetained() {
        fixture.log.appliesEntries = true;
        fixture.runForMillis(2000);
        var batch = new WriteBatch();
        StoreFormat.putAppliedPrefix(batch, 0, new LogPrefix(new LogPosition(1, 3), 0));
        fixture.disk.getStore().write(batch, true);

        LogPage page = readPages(0, 1, 1 << 20).get(0);

        assertThat(page.afterIndex()).isEqualTo(3);
        assertThat(page.entries()).isEmpty();
    }

    @Test
    void ownerThatMayBeOutdatedGivesNoPage() {
        assertThat(readPages(0, 4, 1)).isEmpty();
        fixture.log.hasQuorum = false;
        assertThat(readPages(0, 0, 1)).isEmpty();
    }

    @Test
    void creationsWaitForAnArchiverWithABacklogAndEditsDoNot() {
        long index = readPages(0, 0, 1).get(0).lastIndex();
        index = readPages(0, index, 1).get(0).lastIndex();
        fixture.gateway.createDocument("d", "text\n".repeat(100));
        int recordCount = fixture.log.getRecordCount();

        fixture.gateway.sendRequest("e", FakeGateway.createCreation("text\n"));
        fixture.gateway.call("a", new DocumentRequest.NameVersion(1, "Draft"));
        fixture.runForMillis(2000);
        assertThat(fixture.log.getRecordCount()).isEqualTo(recordCount + 1);

        readPages(0, index, 1 << 20);
        fixture.runForMillis(100);
        assertThat(fixture.log.getRecordCount()).isEqualTo(recordCount + 2);
    }

    @Test
    void archiverThatRepeatsItsRequestDoesNotStopCreations() {
        readPages(0, 0, 1);
        fixture.gateway.createDocument("d", "text\n".repeat(100));
        for (int second = 0; second < 9; second++) {
            fixture.runForMillis(1000);
            readPages(0, 0, 1);
        }

        List.of("e", "f").forEach(documentId -> fixture.gateway.createDocument(documentId, "text\n".repeat(100)));

        assertThat(fixture.gateway.readText("f")).startsWith("text");
    }

    private List<LogPage> readPages(long recoveryEpoch, long index, int maxBytes) {
        List<LogPage> pages = new ArrayList<>();
        var request =
                new AdminRequest.FollowLog(List.of(new AdminRequest.LogCursor(0, recoveryEpoch, index)), maxBytes);
        assertThat(admin.sendRequest(request, reader -> pages.addAll(reader.readList(LogPage::readFrom))))
                .isInstanceOf(Boolean.class);
        return pages;
    }

    private static List<String> listDocumentIds(LogPage page) {
        List<String> documentIds = new ArrayList<>();
        LogPage.visitEntries(
                page.entries(),
                entry -> documentIds.add(LogRecord.decode(entry.payload()).documentId()));
        return documentIds;
    }
}
