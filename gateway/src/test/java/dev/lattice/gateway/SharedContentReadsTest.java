package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.routing.SharedContentReads;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedContentReadsTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final SharedContentReads reads = new SharedContentReads(fixture.core.getRequests());
    private final List<DocumentResponse> responses = new ArrayList<>();

    @Test
    void answersLaterCallersFromOneNewRequest() {
        fixture.first.forcedResponses.add(new DocumentResponse.Content(1, 1, 0, new byte[0]));
        reads.readContent(DOCUMENT, responses::add);
        fixture.first.commitInsert(DOCUMENT, "x");
        IntStream.range(0, 3).forEach(index -> reads.readContent(DOCUMENT, responses::add));
        fixture.runMillis(100);

        assertThat(fixture.first.requests).hasSize(2);
        assertThat(responses)
                .extracting(response -> ((DocumentResponse.Content) response).seq())
                .containsExactly(1L, 2L, 2L, 2L);
    }

    @Test
    void failsEveryCallerAfterOneFailoverTimeout() {
        fixture.first.announceOwner(2, "");
        fixture.runMillis(100);
        IntStream.range(0, 3).forEach(index -> reads.readContent(DOCUMENT, responses::add));
        fixture.runMillis(10_500);

        assertThat(responses)
                .hasSize(3)
                .extracting(response -> ((DocumentResponse.Failure) response).code())
                .containsOnly(ErrorCode.UNAVAILABLE);
    }
}
