package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.TestCluster.Response;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses real processes through the HTTP API. */
class LocalClusterTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory) throws Exception {
        cluster = new TestCluster(dataDirectory);
    }

    @AfterAll
    static void killCluster() {
        cluster.close();
    }

    @Test
    void transformsConcurrentEditsInLogOrder() throws Exception {
        cluster.sendRequest("PUT", "concurrent", "{\"text\":\"pay 100\"}");

        cluster.submitEdit("concurrent", "a", 1, 1, "[{\"retain\":4},{\"insert\":\"200\"},{\"delete\":3}]");
        cluster.submitEdit("concurrent", "b", 1, 1, "[{\"retain\":4},{\"insert\":\"300\"},{\"delete\":3}]");

        assertThat(cluster.readText("concurrent")).isEqualTo("pay 200300\n");
    }

    @Test
    void keepsEditsAndDeduplicationAfterEveryProcessIsKilled() throws Exception {
        cluster.sendRequest("PUT", "killed", "{\"text\":\"b\"}");
        assertThat(cluster.submitEdit("killed", "a", 1, 1, "[{\"insert\":\"a\"}]")
                        .body()
                        .path("seq")
                        .asLong())
                .isEqualTo(2);

        cluster.getCluster().killAllNodes();
        cluster.getCluster().start();

        assertThat(cluster.submitEdit("killed", "a", 1, 1, "[{\"insert\":\"a\"}]")
                        .body()
                        .path("seq")
                        .asLong())
                .isEqualTo(2);
        assertThat(cluster.readText("killed")).isEqualTo("ab\n");
    }

    @Test
    void acceptsEditOfTwoMillionCharactersInDocumentOfTenMillion() throws Exception {
        cluster.createDocument("large", "{\"text\":\"" + "§".repeat(10_000_000) + "\"}");

        assertThat(cluster.submitEdit("large", "a", 1, 1, "[{\"insert\":\"" + "条".repeat(2_000_000) + "\"}]")
                        .status())
                .isEqualTo(200);

        assertThat(cluster.readText("large").equals("条".repeat(2_000_000) + "§".repeat(10_000_000) + "\n"))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            past-end | 1 | [{"retain":9},{"insert":"x"}] | invalid_delta
            split-pair | 1 | [{"retain":1},{"insert":"x"}] | invalid_delta
            future-base | 7 | [{"insert":"x"}] | future_seq
            unknown-format | 1 | [{"retain":2,"attributes":{"color":"red"}}] | schema_violation
            broken-json | 1 | [{"insert": | malformed_request
            """)
    void refusesBadEditAndChangesNothing(String documentId, long baseSeq, String ops, String expectedCode)
            throws Exception {
        cluster.sendRequest("PUT", documentId, "{\"text\":\"😀\"}");

        Response response = cluster.submitEdit(documentId, "a", 1, baseSeq, ops);

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body().path("code").asText()).isEqualTo(expectedCode);
        assertThat(cluster.readText(documentId)).isEqualTo("😀\n");
    }
}
