package dev.lattice.simulation;

import static dev.lattice.simulation.RouteFixture.ADMIN;
import static dev.lattice.simulation.RouteFixture.PATH;
import static dev.lattice.simulation.RouteFixture.getOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No route performs a request whose If-None-Match is false (RFC 9110, 13.1.2). */
class PreconditionTest {
    private static final String HEADER = "If-None-Match";

    private final RouteFixture fixture = new RouteFixture(ADMIN);
    private final String currentTag = Objects.requireNonNull(
            fixture.requireSuccess(ADMIN, "GET", PATH, "").headers().get("ETag"));

    @ParameterizedTest
    @MethodSource("dev.lattice.simulation.RouteFixture#listWriteRoutes")
    void writeWithFalseConditionChangesNothing(String route) {
        RouteFixture.Request valid = fixture.createRequest(route);
        RouteFixture.Request request = valid.withTarget(valid.target().replace("-new", ""));
        boolean isSupported = route.matches("\\w+ /v1/documents/\\{id}(/edits|/restore|/freeze)?");
        List<String> state = fixture.readState();

        for (String condition : List.of("*", currentTag, "\"1-1\", W/" + currentTag)) {
            assertThat(getOutcome(fixture.sendRequest(ADMIN, request.withHeader(HEADER, condition))))
                    .isEqualTo(isSupported ? "precondition_failed" : "malformed_request");
        }

        assertThat(fixture.readState()).isEqualTo(state);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PUT /v1/documents/{id}",
                "POST /v1/documents/{id}/edits",
                "POST /v1/documents/{id}/restore",
                "POST /v1/documents/{id}/freeze",
                "DELETE /v1/documents/{id}"
            })
    void writeWithTrueConditionAppliesAndRepeats(String route) {
        RouteFixture.Request request = fixture.createRequest(route)
                .withHeader(HEADER, route.startsWith("PUT") ? "*" : currentTag.replace("-2", "-1"))
                .withHeader("Idempotency-Key", "key");

        for (int count = 0; count < 2; count++) {
            assertThat(getOutcome(fixture.sendRequest(ADMIN, request))).isEqualTo("ok");
        }
    }

    @Test
    void repeatedWritePassesConditionThatNamesItsOwnVersion() {
        var edit = fixture.createRequest("POST /v1/documents/{id}/edits")
                .withHeader(HEADER, currentTag.replace("-2", "-3"));

        for (int count = 0; count < 2; count++) {
            assertThat(getOutcome(fixture.sendRequest(ADMIN, edit.withHeader("Idempotency-Key", "key"))))
                    .isEqualTo("ok");
        }
        assertThat(getOutcome(fixture.sendRequest(ADMIN, edit.withHeader("Idempotency-Key", "other"))))
                .isEqualTo("precondition_failed");
    }

    @Test
    void refusalOutlastsVersionOfItsCondition() {
        var deletion = fixture.createRequest("DELETE /v1/documents/{id}")
                .withHeader(HEADER, currentTag)
                .withHeader("Idempotency-Key", "key");
        assertThat(fixture.sendRequest(ADMIN, deletion).status()).isEqualTo(412);
        assertThat(fixture.sendRequest(ADMIN, fixture.createRequest("POST /v1/documents/{id}/edits"))
                        .status())
                .isEqualTo(200);

        assertThat(fixture.sendRequest(ADMIN, deletion).status()).isEqualTo(412);
    }

    @ParameterizedTest
    @MethodSource("listReadRoutes")
    void readSupportsHeadAndWildcard(String route) {
        fixture.freezeDocument();
        RouteFixture.Request request = fixture.createRequest(route);

        assertThat(fixture.sendRequest(ADMIN, request.withHeader(HEADER, "*")).status())
                .isEqualTo(304);
        assertThat(fixture.gateway
                        .sendRequest(ADMIN, "HEAD", request.target(), "")
                        .status())
                .isEqualTo(200);
    }

    static Stream<String> listReadRoutes() {
        return RouteFixture.listRoutes().filter(route -> route.startsWith("GET "));
    }
}
