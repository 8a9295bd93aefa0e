package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiRequest;
import dev.lattice.gateway.http.ConversionQueues;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.Job;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetriedWriteTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final HttpApi api = new HttpApi(
            fixture.core,
            new ConversionQueues.Permits()
                    .createQueues(fixture.gatewayProcess, fixture.gatewayProcess.createExecutor()));
    private String displayName = "Name";

    @Test
    void answers503IfDigestOfCommittedFreezeIsRefused() {
        fixture.first.forcedResponses.add(new DocumentResponse.Frozen(1, "alice", 0));
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.RATE_LIMITED, "share", 1_000));

        assertThat(sendRequest("alice", "POST", "/freeze", "{\"seq\":1}", null)).isEqualTo(503);
    }

    @Test
    void answers503IfItsOwnEarlierTransmissionMayHaveClosedTheClient() {
        String body = "{\"clientId\":\"c\",\"clientSeq\":1,\"baseSeq\":1,\"delta\":{\"ops\":[{\"delete\":1000}]}}";
        var closed = new DocumentResponse.Failure(ErrorCode.CLIENT_CLOSED, "closed", 0);
        fixture.first.forcedResponses.addAll(
                List.of(new DocumentResponse.Failure(ErrorCode.UNAVAILABLE, "quorum", 0), closed, closed));

        assertThat(sendRequest("alice", "POST", "/edits", body, null)).isEqualTo(503);
        assertThat(sendRequest("alice", "POST", "/edits", body, null)).isEqualTo(409);
    }

    @Test
    void letsOwnerRecognizeRepeatedCreationInParts() {
        var exists = new DocumentResponse.Failure(ErrorCode.DOCUMENT_EXISTS, "exists", 0);
        fixture.first.forcedResponses.addAll(List.of(exists, exists, new DocumentResponse.Committed(1)));

        assertThat(sendRequest("alice", "PUT", "", "{\"text\":\"" + "x".repeat(600_000) + "\"}", "a"))
                .isEqualTo(201);
        assertThat(fixture.first.requests).hasAtLeastOneElementOfType(DocumentRequest.CreateFromParts.class);
    }

    @Test
    void retransmitsWriteUnderItsFirstKey() {
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.UNAVAILABLE, "quorum", 0));

        nameVersion("alice", "Draft", null);

        assertThat(listKeys()).hasSize(2).containsOnly(listKeys().get(0));
    }

    @Test
    void sharesKeyOnlyBetweenEqualRequestsOfOneUserWithOneHeader() {
        nameVersion("alice", "Draft", "a");
        nameVersion("alice", "Draft", "b");
        nameVersion("alice", "Final", "a");
        nameVersion("bob", "Draft", "a");
        nameVersion("alice", "Draft", null);
        nameVersion("alice", "Draft", null);
        assertThat(listKeys()).hasSize(6).doesNotHaveDuplicates();

        nameVersion("alice", "Draft", "a");
        assertThat(listKeys().get(6)).isEqualTo(listKeys().get(0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST | /freeze | {"seq":2,"ignoreConflicts":["1","2"]} | { "ignoreConflicts": ["2", "1"], "seq": 2 }
            POST | /freeze | {"seq":2} | {"seq":2,"ignoreConflicts":false}
            PUT | /versions/1/name | {"name":"A"} | {"name": "\\u0041"}
            POST | /edits | {"clientId":"c","clientSeq":1,"baseSeq":1,"delta":{"ops":[{"delete":1}]}} \
                | {"delta": {"ops": [{"delete": 1}]}, "baseSeq": 1, "clientSeq": 1, "clientId": "c"}
            """)
    void keepsKeyIfRetrySpellsItsJsonDifferently(String method, String subpath, String body, String equalBody) {
        for (String attempt : List.of(body, equalBody)) {
            fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.SEQ_MISMATCH, "mismatch", 0));
            assertThat(sendRequest("alice", method, subpath, attempt, "a")).isEqualTo(409);
        }

        assertThat(listKeys()).hasSize(2).containsOnly(listKeys().get(0));
    }

    @Test
    void keepsKeyIfRetryHasTokenWithAnotherName() {
        for (String name : List.of("Alice", "Alice B.")) {
            displayName = name;
            fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.OPEN_CONFLICTS, "open", 0));
            assertThat(sendRequest("alice", "POST", "/freeze", "{\"latest\":true}", "a"))
                    .isEqualTo(409);
        }

        assertThat(listKeys()).hasSize(2).containsOnly(listKeys().get(0));
    }

    private List<RequestKey> listKeys() {
        return GatewayFixture.selectByType(fixture.first.requests, DocumentRequest.Keyed.class).stream()
                .map(DocumentRequest.Keyed::key)
                .toList();
    }

    private void nameVersion(String user, String name, @Nullable String idempotencyKey) {
        fixture.first.forcedResponses.add(new DocumentResponse.Committed(1));
        assertThat(sendRequest(user, "PUT", "/versions/1/name", "{\"name\":\"" + name + "\"}", idempotencyKey))
                .isEqualTo(200);
    }

    private int sendRequest(String user, String method, String subpath, String body, @Nullable String idempotencyKey) {
        String token = fixture.createToken(new Grant(
                user,
                displayName,
                "*",
                Role.ADMIN,
                true,
                fixture.gatewayProcess.getWallClockMillis() + 3_600_000,
                0,
                0));
        List<Integer> statuses = new ArrayList<>();
        api.admitRequest(
                new ApiRequest(
                        method, "/v1/documents/deal-42" + subpath, Map.of(), "Bearer " + token, idempotencyKey, null),
                admission -> admission.execute(
                        ByteChunks.wrap(body.getBytes(StandardCharsets.UTF_8)),
                        () -> Job.createUnmetered(user),
                        response -> statuses.add(response.status()),
                        refusal -> statuses.add(refusal.getCode().getHttpStatus())),
                refusal -> statuses.add(refusal.getCode().getHttpStatus()));
        fixture.runMillis(1_000);
        return statuses.get(0);
    }
}
