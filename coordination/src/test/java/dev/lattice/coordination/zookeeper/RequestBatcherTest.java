package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestBatcherTest {
    private record Batch(List<Integer> requests, CompletableFuture<List<Integer>> results) {}

    private final List<Batch> batches = new ArrayList<>();
    private final RequestBatcher<Integer, Integer> batcher = new RequestBatcher<>(requests -> {
        var results = new CompletableFuture<List<Integer>>();
        batches.add(new Batch(requests, results));
        return results;
    });

    @Test
    void sendsFirstRequestsAtOnceAndRestInFullBatches() {
        List<CompletableFuture<Integer>> results =
                IntStream.range(0, 104).mapToObj(batcher::submitRequest).toList();

        for (int index = 0; index < batches.size(); index++) {
            batches.get(index).results().complete(batches.get(index).requests());
        }

        assertThat(batches).map(batch -> batch.requests().size()).containsExactly(1, 1, 1, 1, 64, 36);
        assertThat(results)
                .map(CompletableFuture::join)
                .isEqualTo(IntStream.range(0, 104).boxed().toList());
    }

    @Test
    void failedBatchFailsItsRequestsAndDelaysNoOthers() {
        List<CompletableFuture<Integer>> results =
                IntStream.range(0, 5).mapToObj(batcher::submitRequest).toList();

        batches.get(0).results().completeExceptionally(new IllegalStateException("The connection is lost"));

        assertThat(results.get(0)).isCompletedExceptionally();
        assertThat(batches.get(4).requests()).containsExactly(4);
    }
}
