package dev.lattice.cli.local;

import dev.lattice.gateway.auth.Role;
import dev.lattice.loadgen.http.Target;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The document that a new local cluster starts with. */
final class SampleContract {
    private static final String DOCUMENT_ID = "sample-contract";
    private static final Set<Integer> EXPECTED_STATUSES = Set.of(201, 409, 410);

    private SampleContract() {}

    /** Creates the document unless it was created before, and returns a link that opens it in the editor. */
    static String createEditorLink(LocalCluster cluster) throws IOException, InterruptedException {
        String token = cluster.createTokenIssuer()
                .issueToken("local-admin", "Local admin", "*", Role.ADMIN, true, Duration.ofDays(30));
        List<URI> gatewayUrls = cluster.getGatewayUrls();
        try (InputStream content =
                Objects.requireNonNull(SampleContract.class.getResourceAsStream("/sample-contract.json"))) {
            var request = HttpRequest.newBuilder(gatewayUrls.get(0).resolve("/v1/documents/" + DOCUMENT_ID))
                    .header("Authorization", "Bearer " + token)
                    .header("Content-Type", "application/json")
                    .version(HttpClient.Version.HTTP_1_1)
                    .PUT(BodyPublishers.ofString(
                            "{\"content\":" + new String(content.readAllBytes(), StandardCharsets.UTF_8) + "}"))
                    .build();
            HttpResponse<String> response =
                    Target.createHttpClient(cluster.findCaFile()).send(request, BodyHandlers.ofString());
            if (!EXPECTED_STATUSES.contains(response.statusCode())) {
                throw new IllegalStateException("Cannot create " + DOCUMENT_ID + ": " + response.body());
            }
        }
        return "%s/#document=%s&token=%s&gateways=%s"
                .formatted(
                        gatewayUrls.get(0),
                        DOCUMENT_ID,
                        token,
                        gatewayUrls.stream().map(URI::toString).collect(Collectors.joining(",")));
    }
}
