package dev.lattice.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.cli.TestCluster;
import dev.lattice.cli.TestEditor;
import dev.lattice.gateway.auth.Role;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.RevocationBucket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationTest {
    private static TestCluster cluster;
    private static List<URI> gatewayUrls;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new TestCluster(directory, 1, 4);
        gatewayUrls = cluster.getCluster().getGatewayUrls();
        cluster.sendRequest("PUT", "deal", "");
        cluster.sendRequest("PUT", "memo", "");
    }

    @AfterAll
    static void killCluster() {
        cluster.close();
    }

    @Test
    void closesConnectionsOnEveryGatewayAndSurvivesRestart() throws Exception {
        String token = cluster.createEditorToken("ann");
        try (var first = new TestEditor(gatewayUrls.subList(0, 1), token, "deal");
                var second = new TestEditor(gatewayUrls.subList(1, 2), token, "memo");
                var bystander = new TestEditor(gatewayUrls, cluster.createEditorToken("bob"), "deal")) {
            cluster.runAdmin("revoke", "ann").assertSuccess("Revoked");

            assertThat(first.waitForErrorCode()).isEqualTo("token_revoked");
            assertThat(second.waitForErrorCode()).isEqualTo("token_revoked");
            assertThat(bystander.prependText("x")).isPositive();
        }
        List.of("sequencer-1", "sequencer-2", "sequencer-3").forEach(cluster.getCluster()::killNode);
        cluster.runAdmin("revoke", "fay").assertFailure("no sequencer has confirmed its copy");
        cluster.getCluster().killAllNodes();
        cluster.getCluster().start();

        assertThat(readErrorCode(token, "GET", "deal", "")).isEqualTo("token_revoked");
        assertThat(readErrorCode(cluster.createEditorToken("ann"), "GET", "deal", ""))
                .isEmpty();
    }

    @Test
    void revocationOverHttpAppliesToItsDocumentOnly() throws Exception {
        String token = cluster.createEditorToken("cyd");
        try (var revoked = new TestEditor(gatewayUrls.subList(0, 1), token, "deal");
                var other = new TestEditor(gatewayUrls.subList(0, 1), token, "memo")) {
            assertThat(cluster.sendRequest("POST", "deal/revocations", "{\"user\":\"cyd\"}")
                            .status())
                    .isEqualTo(200);

            assertThat(revoked.waitForErrorCode()).isEqualTo("token_revoked");
            assertThat(readErrorCode(token, "GET", "deal", "")).isEqualTo("token_revoked");
            assertThat(other.prependText("x")).isPositive();

            cluster.sendRequest("POST", "/v1/revocations", "{\"user\":\"cyd\"}");
            assertThat(other.waitForErrorCode()).isEqualTo("token_revoked");
        }
    }

    @Test
    void refusesRequestWithoutPermissionOrUser() throws Exception {
        String documentAdmin = cluster.getCluster()
                .createTokenIssuer()
                .issueToken("dan", "Dan", "deal", Role.ADMIN, false, Duration.ofHours(1));
        String body = "{\"user\":\"eve\"}";

        assertThat(readErrorCode(cluster.createEditorToken("dan"), "POST", "deal/revocations", body))
                .isEqualTo("forbidden");
        assertThat(readErrorCode(documentAdmin, "POST", "memo/revocations", body))
                .isEqualTo("forbidden");
        assertThat(readErrorCode(documentAdmin, "POST", "/v1/revocations", body))
                .isEqualTo("forbidden");
        assertThat(readErrorCode(documentAdmin, "POST", "deal/revocations", "{}"))
                .isEqualTo("malformed_request");
    }

    @Test
    void adminOfOneDocumentExhaustsOnlyItsOwnQuota() throws Exception {
        List<String> usersOfOneBucket = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "user-" + index)
                .filter(user -> RevocationBucket.createKey(new Revocation(user, "lease", 0))
                        .equals("0"))
                .limit(16)
                .toList();
        String documentAdmin = cluster.getCluster()
                .createTokenIssuer()
                .issueToken("dan", "Dan", "lease", Role.ADMIN, false, Duration.ofHours(1));
        for (String user : usersOfOneBucket.subList(0, 15)) {
            assertThat(readErrorCode(documentAdmin, "POST", "lease/revocations", "{\"user\":\"" + user + "\"}"))
                    .isEmpty();
        }
        String body = "{\"user\":\"" + usersOfOneBucket.get(15) + "\"}";

        assertThat(parseErrorCode(cluster.sendRequestOnce(documentAdmin, "POST", "lease/revocations", body)))
                .isEqualTo("rate_limited");
        assertThat(cluster.sendRequest("POST", "lease/revocations", body).status())
                .isEqualTo(200);
    }

    private static String readErrorCode(String token, String method, String path, String body) throws Exception {
        return parseErrorCode(cluster.sendRequestAs(token, method, path, body));
    }

    private static String parseErrorCode(HttpResponse<String> response) throws Exception {
        return new ObjectMapper().readTree(response.body()).path("code").asText();
    }
}
