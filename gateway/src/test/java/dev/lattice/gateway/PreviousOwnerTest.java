package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiRequest;
import dev.lattice.gateway.http.ConversionQueues;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.Job;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** During a rolling upgrade, an owner of release 0.5.0 does not state its head in an empty page of entries. */
class PreviousOwnerTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final HttpApi api = new HttpApi(
            fixture.core,
            new ConversionQueues.Permits()
                    .createQueues(fixture.gatewayProcess, fixture.gatewayProcess.createExecutor()));

    @ParameterizedTest
    @CsvSource({"1, 200", "2, 412"})
    void ifNoneMatchRecognizesCurrentVersion(long seq, int expectedStatus) {
        fixture.store.createDocument(GatewayFixture.DOCUMENT, Delta.insertAt(0, "Terms\n"));
        fixture.first.commitInsert(GatewayFixture.DOCUMENT, "x");
        long generation = fixture.store.getLog(GatewayFixture.DOCUMENT).generation;
        fixture.first.forcedResponses.add(
                new DocumentResponse.Entries(generation, DocumentRequest.ReadEntries.HEAD.afterSeq() + 1, List.of()));

        assertThat(sendEdit("\"%d-%d\"".formatted(generation, seq))).isEqualTo(expectedStatus);
    }

    private int sendEdit(String ifNoneMatch) {
        long expiryMillis = fixture.gatewayProcess.getWallClockMillis() + 3_600_000;
        String token = fixture.createToken(new Grant("alice", "Alice", "*", Role.EDITOR, false, expiryMillis, 0, 0));
        String path = "/v1/documents/" + GatewayFixture.DOCUMENT + "/edits";
        String body = HttpFixture.createEditBody(2, "", Delta.insertAt(0, "y"));
        List<Integer> statuses = new ArrayList<>();
        api.admitRequest(
                new ApiRequest("POST", path, Map.of(), "Bearer " + token, null, null, null, ifNoneMatch),
                admission -> admission.execute(
                        ByteChunks.wrap(body.getBytes(StandardCharsets.UTF_8)),
                        () -> Job.createUnmetered("alice"),
                        response -> statuses.add(response.status()),
                        refusal -> statuses.add(refusal.getCode().getHttpStatus())),
                refusal -> statuses.add(refusal.getCode().getHttpStatus()));
        fixture.runMillis(1_000);
        return statuses.get(0);
    }
}
