package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.http.ApiRequest;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteChunks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class HttpMemoryTest {
    private static final int DOCUMENT_BYTES = 1 << 20;

    private final GatewayFixture fixture = new GatewayFixture();
    private final HttpApi api = new HttpApi(fixture.core, fixture.gatewayProcess.createExecutor());

    @Test
    void refusesReadWhoseContentExceedsMemoryBudgetBeforeConversion() {
        fixture.store.createDocument("large", Delta.insertAt(0, "x".repeat(DOCUMENT_BYTES) + "\n"));

        assertThat(readDocument("large", limitMemory(2 * DOCUMENT_BYTES))).containsExactly(200);
        assertThat(readDocument("large", limitMemory(DOCUMENT_BYTES / 2))).containsExactly(503);
    }

    private static LongConsumer limitMemory(long maxBytes) {
        return byteCount -> {
            if (byteCount > maxBytes) {
                throw new RefusalException(ErrorCode.OVERLOADED, "byteCount=" + byteCount + " exceeds the budget");
            }
        };
    }

    /** Returns the status of each response. */
    private List<Integer> readDocument(String documentId, LongConsumer reserveMemory) {
        String token = fixture.createToken("alice", documentId, Role.VIEWER, false, Duration.ofHours(1));
        var statuses = new ArrayList<Integer>();
        Consumer<RefusalException> onRefused =
                refusal -> statuses.add(refusal.getCode().getHttpStatus());
        api.admitRequest(
                new ApiRequest("GET", "/v1/documents/" + documentId, Map.of(), "Bearer " + token),
                admission -> admission.execute(
                        ByteChunks.wrap(new byte[0]),
                        reserveMemory,
                        response -> statuses.add(response.status()),
                        onRefused),
                onRefused);
        fixture.runMillis(1_000);
        return statuses;
    }
}
