package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.gateway.catalog.Catalog.ChangePage;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentSummary;
import dev.lattice.protocol.link.FeedPosition;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.runtime.budget.Job;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The stored bases of feed cursors, on a cluster in which every page that has changes needs a new one. */
class FeedCursorTest {
    private static final int SHARD_COUNT = 800;

    /** Each shard has one document, whose {@code seq} is also the log index of its latest change. */
    private static final class Cluster {
        final GatewayFixture fixture;
        final Map<RequestKey, Map<String, byte[]>> basesByKey = new HashMap<>();
        long seq = 1;
        long recoveryEpoch;

        Cluster(int featureLevel) {
            var store = new FakeStore(SHARD_COUNT);
            store.answerCatalogRequest = this::answerRequest;
            fixture = new GatewayFixture(
                    1, UserLimits.DEFAULT, new GatewayIdentity("gateway"), featureLevel, new byte[32], store);
        }

        ChangePage readPage(String user, String cursor) {
            CompletableFuture<ChangePage> page =
                    fixture.core.getCatalog().readChanges(Job.createUnmetered(user), "", cursor, 1000);
            fixture.simulation.runUntil(page::isDone, Duration.ofSeconds(20));
            assertThat(page).isDone();
            return page.join();
        }

        void announceShards(long epoch) {
            fixture.first.announceOwner(epoch, "s1");
            fixture.second.announceOwner(epoch, "s1");
            fixture.runMillis(50);
        }

        /** Changes every document {@code count} times, and reads a page after each. */
        String followChanges(String user, String firstCursor, int count) {
            String cursor = firstCursor;
            for (int index = 0; index < count; index++) {
                seq++;
                ChangePage page = readPage(user, cursor);
                assertThat(page.changes()).hasSize(SHARD_COUNT - fixture.store.unservedShards.size());
                cursor = page.cursor();
            }
            return cursor;
        }

        private DocumentResponse answerRequest(String documentId, CatalogRequest request) {
            if (request instanceof CatalogRequest.SaveCursor save) {
                basesByKey.computeIfAbsent(save.key(), key -> new HashMap<>()).put(documentId, save.bytes());
                return new DocumentResponse.Catalog(new CatalogResponse.Cursor(new byte[0]));
            }
            if (request instanceof CatalogRequest.LoadCursor load) {
                byte[] base = basesByKey.getOrDefault(load.key(), Map.of()).get(documentId);
                return base == null
                        ? new DocumentResponse.Failure(ErrorCode.CURSOR_EXPIRED, "The cursor has expired", 0)
                        : new DocumentResponse.Catalog(new CatalogResponse.Cursor(base));
            }
            List<CatalogResponse.ShardChanges> changes = new ArrayList<>();
            for (FeedPosition position : ((CatalogRequest.ReadChanges) request).positions()) {
                if (!position.isInitial() && position.recoveryEpoch() < recoveryEpoch) {
                    return new DocumentResponse.Failure(ErrorCode.CURSOR_EXPIRED, "The cursor has expired", 0);
                } else if (position.startIndex() <= seq) {
                    var document = new DocumentSummary("deal-" + position.shard(), seq, false, false);
                    changes.add(new CatalogResponse.ShardChanges(
                            position.shard(), recoveryEpoch, seq + 1, List.of(document), ""));
                }
            }
            return new DocumentResponse.Catalog(new CatalogResponse.Changes(changes, false, false));
        }
    }

    @Test
    void aConsumerReplacesItsOwnBases() {
        var cluster = new Cluster(6);

        String cursor = cluster.followChanges("backend", "", 50);

        assertThat(cluster.basesByKey).hasSize(8);
        assertThat(cluster.readPage("backend", cursor).changes()).isEmpty();
    }

    @Test
    void aUserStoresABoundedNumberOfBasesAndReplacesNoOtherUsers() {
        var cluster = new Cluster(6);
        for (int index = 0; index < 1500; index++) {
            cluster.followChanges("viewer", "", 1);
        }
        assertThat(cluster.basesByKey).hasSizeLessThanOrEqualTo(512);
        String cursor = cluster.followChanges("backend", "", 1);

        // The viewer continues from the backend's cursor. With its changes undone, only a lost base gives the backend
        // any.
        long seq = cluster.seq;
        cluster.followChanges("viewer", cursor, 20);
        cluster.seq = seq;

        assertThat(cluster.readPage("backend", cursor).changes()).isEmpty();
    }

    @Test
    void aCursorWhoseBaseIsReplacedMissesNoChange() {
        var cluster = new Cluster(6);
        String oldCursor = cluster.followChanges("backend", "", 1);
        cluster.followChanges("backend", oldCursor, 8);

        ChangePage page = cluster.readPage("backend", oldCursor);

        assertThat(page.changes()).hasSize(SHARD_COUNT).allMatch(change -> change.seq() == cluster.seq);
        assertThat(cluster.readPage("backend", page.cursor()).changes()).isEmpty();
    }

    @Test
    void aCursorWhoseBaseIsReplacedStillExpiresWithAForcedRecovery() {
        var cluster = new Cluster(6);
        String oldCursor = cluster.followChanges("backend", "", 1);
        cluster.followChanges("backend", oldCursor, 8);
        cluster.recoveryEpoch = 3;

        assertThatThrownBy(() -> cluster.readPage("backend", oldCursor)).hasMessageContaining("expired");
    }

    @Test
    void continuesWhileAThirdOfTheShardsLackAnOwner() {
        var cluster = new Cluster(6);
        List<String> cursors = IntStream.range(0, 12)
                .mapToObj(index -> cluster.followChanges("backend-" + index, "", 1))
                .toList();
        IntStream.range(0, SHARD_COUNT / 3).forEach(cluster.fixture.store.unservedShards::add);
        cluster.announceShards(2);

        List<String> laterCursors = IntStream.range(0, 12)
                .mapToObj(index -> cluster.followChanges("backend-" + index, cursors.get(index), 10))
                .toList();
        cluster.fixture.store.unservedShards.clear();
        cluster.announceShards(3);

        assertThat(cluster.readPage("backend-11", laterCursors.get(11)).changes())
                .hasSize(SHARD_COUNT / 3);
    }

    @Test
    void aCursorOfLevel5ContinuesAtLevel6() {
        var earlier = new Cluster(5);
        String cursor = earlier.followChanges("backend", "", 10);
        assertThat(earlier.basesByKey).hasSize(10);
        var cluster = new Cluster(6);
        cluster.basesByKey.putAll(earlier.basesByKey);
        cluster.seq = earlier.seq;

        assertThat(cluster.readPage("backend", cursor).changes()).isEmpty();
        cluster.followChanges("backend", cursor, 20);

        assertThat(cluster.basesByKey).hasSize(18);
    }
}
