package dev.lattice.simulation;

import static dev.lattice.simulation.RouteFixture.ADMIN;
import static dev.lattice.simulation.RouteFixture.getOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.lattice.gateway.auth.AuditLog;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** Every open and every request with a valid token has one audit record, whose outcome is true or declared unknown. */
class AuditRecordTest {
    private final RouteFixture fixture = new RouteFixture(ADMIN);
    private final Logger logger = (Logger) LoggerFactory.getLogger(AuditLog.LOGGER_NAME);
    private final @Nullable Level previousLevel = logger.getLevel();
    private final boolean wasAdditive = logger.isAdditive();
    private final ListAppender<ILoggingEvent> appender = new ListAppender<>();

    @BeforeEach
    void captureRecords() {
        appender.start();
        logger.addAppender(appender);
        logger.setLevel(Level.INFO);
        logger.setAdditive(false);
    }

    @AfterEach
    void restoreLogger() {
        logger.detachAppender(appender);
        logger.setLevel(previousLevel);
        logger.setAdditive(wasAdditive);
    }

    @ParameterizedTest
    @MethodSource("dev.lattice.simulation.RouteFixture#listRoutes")
    void requestHasOneRecordWithOutcomeOfItsAnswer(String route) throws IOException {
        RouteFixture.Request valid = fixture.createRequest(route);
        String target = valid.target();
        for (RouteFixture.Request request : List.of(
                valid.withTarget(target + (target.contains("?") ? "&" : "?") + "access_token=secret"),
                valid.withTarget(target.replace("/v1/", "/v1/secret/")),
                valid.withTarget(target.replace(RouteFixture.PATH, "/v1/documents/-secret")),
                new RouteFixture.Request("PATCH", target, valid.headers(), valid.body()),
                valid.withHeader("If-Match", "\"1-1\""),
                valid.withHeader("If-None-Match", "*"),
                valid)) {
            String outcome = getOutcome(fixture.sendRequest(ADMIN, request));

            assertThat(appender.list)
                    .noneMatch(event -> event.getFormattedMessage().contains("secret"));
            boolean isSavedEdit = outcome.equals("ok") && route.equals("POST /v1/documents/{id}/edits");
            assertThat(takeOutcomes()).as(request.toString()).isEqualTo(isSavedEdit ? List.of() : List.of(outcome));
        }
    }

    @ParameterizedTest
    @MethodSource("dev.lattice.simulation.RouteFixture#listWriteRoutes")
    void writeWhoseAnswerIsLostHasUnknownOutcome(String route) throws IOException {
        ScriptedGateway gateway = fixture.gateway;
        gateway.cluster
                .getSequencers()
                .forEach(host -> gateway.cluster.getNetwork().blockRoute(host.getName(), gateway.process.getHost()));

        assertThat(fixture.sendRequest(ADMIN, fixture.createRequest(route)).status())
                .isEqualTo(503);

        assertThat(takeOutcomes()).containsExactly("outcome_unknown");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"DELETE /v1/documents/{id}", "POST /v1/documents/{id}/freeze", "DELETE /v1/documents/{id}/hold"})
    void savedWriteWhoseCallerHasLeftIsRecordedAsSuccess(String route) throws IOException {
        ScriptedGateway gateway = fixture.gateway;
        gateway.cluster
                .getSequencers()
                .forEach(host -> gateway.cluster
                        .getNetwork()
                        .delayRoute(host.getName(), gateway.process.getHost(), Duration.ofMillis(250)));
        CompletableFuture<ApiResponse> response = fixture.startRequest(ADMIN, fixture.createRequest(route));
        gateway.runFor(Duration.ofMillis(50));

        Objects.requireNonNull(gateway.lastJob).cancel();
        gateway.waitForResponse(response);

        assertThat(takeOutcomes()).containsExactly("ok");
    }

    @Test
    void refusedOpenOrResumeHasOneRecord() throws IOException {
        ScriptedGateway gateway = fixture.gateway;
        var viewer = RouteFixture.createGrant("sam", Role.VIEWER, false);
        long generation =
                Long.parseLong(Objects.requireNonNull(fixture.requireSuccess(ADMIN, "GET", RouteFixture.PATH, "")
                        .headers()
                        .get("Lattice-Generation")));
        gateway.openStream(viewer, generation, 1, new byte[0]);
        gateway.openStream(viewer, generation, 99, new byte[0]);
        gateway.openStream(viewer, generation + 1, 1, new byte[0]);
        gateway.openStream(
                new Grant("sam", "Sam", "other", Role.VIEWER, false, Long.MAX_VALUE, 0, 0), 0, 0, new byte[0]);
        fixture.requireSuccess(ADMIN, "DELETE", RouteFixture.PATH, "");
        gateway.openStream(viewer, 0, 0, new byte[0]);

        assertThat(takeOutcomes())
                .containsExactly(
                        "ok",
                        "history_forbidden",
                        "future_seq",
                        "generation_mismatch",
                        "forbidden",
                        "ok",
                        "document_deleted");
    }

    private List<String> takeOutcomes() throws IOException {
        List<String> outcomes = new ArrayList<>();
        for (ILoggingEvent event : appender.list) {
            outcomes.add(SharedDeal.JSON
                    .readTree(event.getFormattedMessage())
                    .get("outcome")
                    .asText());
        }
        appender.list.clear();
        return outcomes;
    }
}
