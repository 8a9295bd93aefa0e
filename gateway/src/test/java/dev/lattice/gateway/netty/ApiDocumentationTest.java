package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiRoute;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.protocol.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps docs/openapi.yaml and docs/integrators/http-api.md equal to the server. */
class ApiDocumentationTest {
    private static final Path DOCS_DIRECTORY = Path.of("..", "docs");

    private final JsonNode specification =
            new YAMLMapper().readTree(DOCS_DIRECTORY.resolve("openapi.yaml").toFile());

    ApiDocumentationTest() throws IOException {}

    @Test
    void specificationListsExactlyTheRoutesWithTheirRoles() {
        var documentedRoutes = new ArrayList<String>();
        for (Map.Entry<String, JsonNode> path : specification.path("paths").properties()) {
            for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
                if (operation.getValue().has("operationId")
                        && !operation.getValue().has("security")) {
                    documentedRoutes.add(String.join(
                            " ",
                            operation.getKey().toUpperCase(Locale.ROOT),
                            path.getKey(),
                            operation.getValue().path("x-required-role").asText()));
                }
            }
        }

        assertThat(documentedRoutes)
                .containsExactlyInAnyOrderElementsOf(HttpApi.ROUTES.stream()
                        .map(route -> String.join(
                                " ",
                                route.method(),
                                route.path(),
                                route.requiredRole().getWireName()))
                        .toList());
    }

    @Test
    void specificationListsExactlyTheQueryParametersOfEachRoute() {
        for (ApiRoute route : HttpApi.ROUTES) {
            JsonNode path = specification.path("paths").path(route.path());
            List<String> documentedNames = Stream.of(
                            path, path.path(route.method().toLowerCase(Locale.ROOT)))
                    .flatMap(parent -> parent.path("parameters").valueStream())
                    .map(parameter -> parameter.has("$ref")
                            ? specification.at(parameter.path("$ref").asText().substring(1))
                            : parameter)
                    .filter(parameter -> parameter.path("in").asText().equals("query"))
                    .map(parameter -> parameter.path("name").asText())
                    .toList();

            assertThat(documentedNames)
                    .as("%s %s", route.method(), route.path())
                    .containsExactlyInAnyOrderElementsOf(route.queryParameters());
        }
    }

    @Test
    void responsesHaveTheSpecifiedStatusAndFields() throws Exception {
        try (var fixture = new ServerFixture(config -> {})) {
            assertMatchesSpecification(fixture, "put", "/v1/documents/{id}", "");
            assertMatchesSpecification(
                    fixture,
                    "post",
                    "/v1/documents/{id}/edits",
                    "{\"clientId\":\"c\",\"clientSeq\":1,\"baseSeq\":1,\"delta\":{\"ops\":[]}}");
            for (String path : List.of(
                    "/v1/documents/{id}",
                    "/v1/documents/{id}/edits",
                    "/v1/documents/{id}/placement",
                    "/healthz",
                    "/readyz")) {
                assertMatchesSpecification(fixture, "get", path, "");
            }
        }
    }

    @Test
    void manualListsEveryClientErrorCodeWithItsStatus() throws IOException {
        String manual = Files.readString(DOCS_DIRECTORY.resolve("integrators/http-api.md"));

        assertThat(Arrays.stream(ErrorCode.values()).filter(code -> code != ErrorCode.NOT_OWNER))
                .allMatch(code -> manual.contains("| `%s` | %d | %s |"
                        .formatted(code.getWireName(), code.getHttpStatus(), code.isRetryable() ? "yes" : "no")));
    }

    private void assertMatchesSpecification(ServerFixture fixture, String method, String path, String body)
            throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + fixture.server.getPort() + path.replace("{id}", "deal-42")))
                .header("Authorization", "Bearer " + ServerFixture.createToken("*", Role.ADMIN, true))
                .method(method.toUpperCase(Locale.ROOT), HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<String> response = HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());

        JsonNode specified = specification
                .path("paths")
                .path(path)
                .path(method)
                .path("responses")
                .path(Integer.toString(response.statusCode()));
        assertThat(specified.isObject())
                .as("%s %s specifies status=%d", method, path, response.statusCode())
                .isTrue();
        if (specified.has("content")) {
            JsonNode properties = specified.at("/content/application~1json/schema/properties");
            assertThat(listFieldNames(new ObjectMapper().readTree(response.body())))
                    .isEqualTo(listFieldNames(properties));
        }
    }

    private static List<String> listFieldNames(JsonNode object) {
        return object.properties().stream().map(Map.Entry::getKey).toList();
    }
}
