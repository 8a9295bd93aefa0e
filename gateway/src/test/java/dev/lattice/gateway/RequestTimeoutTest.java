package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestTimeoutTest {
    @ParameterizedTest
    @CsvSource({"true, 1", "false, 2"})
    void slowRequestClosesOnlyALinkThatAnswersNothing(boolean answersOthers, int expectedFailureCount) {
        var fixture = new GatewayFixture();
        fixture.first.contentExecutor = task -> {};
        List<DocumentResponse> responses = new ArrayList<>();
        fixture.core.getRequests().send(DOCUMENT, new DocumentRequest.ReadContent(1), responses::add);
        fixture.runMillis(30_000);
        fixture.core.getRequests().send(DOCUMENT, new DocumentRequest.ReadContent(0), responses::add);
        if (answersOthers) {
            fixture.core.getRequests().send(DOCUMENT, new DocumentRequest.ReadPlacement(), response -> {});
        }

        fixture.runMillis(32_000);

        assertThat(responses).hasSize(expectedFailureCount).hasOnlyElementsOfType(DocumentResponse.Failure.class);
    }
}
