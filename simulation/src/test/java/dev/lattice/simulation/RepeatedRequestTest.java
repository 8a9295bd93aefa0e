package dev.lattice.simulation;

import static dev.lattice.simulation.RouteFixture.getOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.docx.DocxFormat;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.ot.Delta;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** On every route, the first attempt under an Idempotency-Key decides, and a permanent refusal is final. */
class RepeatedRequestTest {
    private static final Grant EDITOR = RouteFixture.createGrant("ann", Role.EDITOR, false);
    private static final String PATH = RouteFixture.PATH;

    /** What a colleague does between two attempts. */
    private enum Interference {
        NOTHING,
        EDIT,
        FREEZE,
        HOLD,
        REMOVAL_OF_COMMENTS,
        DELETION
    }

    static Stream<Arguments> listCases() {
        return RouteFixture.listWriteRoutes()
                .flatMap(route ->
                        Stream.of(Interference.values()).map(interference -> Arguments.of(route, interference)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void repetitionOfSavedRequestSucceedsAndChangesNothing(String route, Interference interference) {
        var fixture = new RouteFixture(EDITOR);
        RouteFixture.Request request = fixture.createRequest(route).withHeader("Idempotency-Key", "key");
        // The user has the history permission only where the route needs it.
        Grant grant = EDITOR;
        if (fixture.sendRequest(grant, request).status() == 403) {
            grant = RouteFixture.ADMIN;
        }
        assertThat(getOutcome(fixture.sendRequest(grant, request))).isEqualTo("ok");

        interfere(fixture, interference);
        List<String> state = fixture.readState();

        assertThat(getOutcome(fixture.sendRequest(grant, request)))
                .isIn("ok", interference == Interference.DELETION ? "document_deleted" : "ok");
        assertThat(fixture.readState()).isEqualTo(state);
    }

    @ParameterizedTest
    @MethodSource("dev.lattice.simulation.RouteFixture#listWriteRoutes")
    void refusalOfFutureVersionOutlastsThatVersion(String route) {
        var fixture = new RouteFixture(EDITOR);
        RouteFixture.Request valid = fixture.createRequest(route);
        boolean isFile = !valid.headers().isEmpty();
        var request = new RouteFixture.Request(
                        valid.method(),
                        valid.target().replace("seq=2", "seq=3").replace("versions/1", "versions/3"),
                        valid.headers(),
                        isFile
                                ? valid.body()
                                : new String(valid.body(), StandardCharsets.UTF_8)
                                        .replaceAll("(eq\": ?)2", "$13")
                                        .getBytes(StandardCharsets.UTF_8))
                .withHeader("Idempotency-Key", "key");
        String firstOutcome = getOutcome(fixture.sendRequest(RouteFixture.ADMIN, request));

        interfere(fixture, Interference.EDIT);

        assertThat(getOutcome(fixture.sendRequest(RouteFixture.ADMIN, request))).isEqualTo(firstOutcome);
    }

    @ParameterizedTest
    @MethodSource("dev.lattice.simulation.RouteFixture#listWriteRoutes")
    void frozenDocumentAnswersFinallyAndKeepsItsContentCommentsAndConflicts(String route) {
        var fixture = new RouteFixture(EDITOR);
        fixture.freezeDocument();
        List<String> state = fixture.readState();

        ApiResponse response = fixture.sendRequest(RouteFixture.ADMIN, fixture.createRequest(route));

        assertThat(response.status()).isLessThan(500);
        assertThat(fixture.readState().subList(0, 3)).isEqualTo(state.subList(0, 3));
    }

    @ParameterizedTest
    @MethodSource("dev.lattice.simulation.RouteFixture#listWriteRoutes")
    void holdKeepsExistingThread(String route) {
        var fixture = new RouteFixture(EDITOR);
        interfere(fixture, Interference.HOLD);
        JsonNode expected = fixture.readThreads().get(0);

        fixture.sendRequest(RouteFixture.ADMIN, fixture.createRequest(route));

        assertThat(fixture.readThreads()).anySatisfy(actual -> {
            for (String field : List.of("/id", "/private", "/resolved", "/text")) {
                assertThat(actual.at(field)).isEqualTo(expected.at(field));
                assertThat(actual.at(field).isMissingNode()).isFalse();
            }
        });
    }

    @Test
    void returnedDraftResolvesNoThreadUnderHold() {
        var fixture = new RouteFixture(EDITOR);
        RouteFixture.Request resolution =
                fixture.createRequest("PUT /v1/documents/{id}/comments/{commentId}/resolution");
        fixture.sendRequest(EDITOR, resolution);
        RouteFixture.Request draft = createUnchangedDraft(fixture);
        fixture.sendRequest(EDITOR, fixture.createRequest("DELETE /v1/documents/{id}/comments/{commentId}/resolution"));
        interfere(fixture, Interference.HOLD);

        assertThat(getOutcome(fixture.sendRequest(EDITOR, draft))).isEqualTo("ok");

        assertThat(fixture.readThreads().get(0).get("resolved").asBoolean()).isFalse();
    }

    @Test
    void repeatedImportThatChangedNothingRestoresNoComment() {
        var fixture = new RouteFixture(EDITOR);
        RouteFixture.Request draft = createUnchangedDraft(fixture);
        assertThat(getOutcome(fixture.sendRequest(EDITOR, draft))).isEqualTo("ok");
        interfere(fixture, Interference.REMOVAL_OF_COMMENTS);

        assertThat(getOutcome(fixture.sendRequest(EDITOR, draft))).isEqualTo("ok");

        assertThat(fixture.readThreads()).isEmpty();
    }

    @Test
    void frozenDocumentRefusesDraftThatHasOnlyNewComment() {
        var fixture = new RouteFixture(EDITOR);
        RouteFixture.Request draft = createUnchangedDraft(fixture);
        interfere(fixture, Interference.REMOVAL_OF_COMMENTS);
        fixture.freezeDocument();

        assertThat(getOutcome(fixture.sendRequest(EDITOR, draft))).isEqualTo("document_frozen");
    }

    @Test
    void importReportsCommentsPastLimitAsOmitted() {
        var fixture = new RouteFixture(EDITOR);
        String body = "{\"seq\": 2, \"start\": 0, \"end\": 3, \"text\": \"%s\"}";
        for (int length = 10_000; length > 0; length /= 10) {
            while (fixture.gateway
                            .sendRequest(EDITOR, "POST", PATH + "/comments", body.formatted("x".repeat(length)))
                            .status()
                    != 413) {
                fixture.gateway.runFor(Duration.ofMillis(50));
            }
        }
        var draft = fixture.createRequest("POST /v1/documents/{id}/suggestions")
                .withTarget(PATH + "/suggestions?seq=2&comments=shared");

        JsonNode answer = RouteFixture.parseBody(fixture.sendRequest(EDITOR, draft));

        assertThat(answer.path("seq").asLong()).as(answer.toString()).isEqualTo(3);
        assertThat(answer.get("omissions").findValuesAsText("code")).contains("comments");
    }

    @Test
    void suggestersImportedCommentHasTimeOfImportAndIsRecognizedAgain() {
        var fixture = new RouteFixture(EDITOR);
        Grant suggester = RouteFixture.createGrant("sam", Role.SUGGESTER, true);
        RouteFixture.Request draft = fixture.createRequest("POST /v1/documents/{id}/suggestions");
        fixture.gateway.runFor(Duration.ofMinutes(3));
        long startMillis = fixture.gateway.getWallClockMillis();

        for (int count = 0; count < 2; count++) {
            assertThat(getOutcome(fixture.sendRequest(suggester, draft))).isEqualTo("ok");
        }

        assertThat(fixture.readThreads())
                .filteredOn(thread -> thread.at("/user").asText().equals("sam"))
                .singleElement()
                .satisfies(thread -> assertThat(thread.at("/time").asLong()).isGreaterThanOrEqualTo(startMillis));
    }

    @Test
    void refusedDeletionStaysRefusedAfterAnotherUsersDeletion() {
        var fixture = new RouteFixture(EDITOR);
        var deletion = fixture.createRequest("DELETE /v1/documents/{id}").withHeader("Idempotency-Key", "key");
        interfere(fixture, Interference.HOLD);
        assertThat(getOutcome(fixture.sendRequest(RouteFixture.ADMIN, deletion)))
                .isEqualTo("document_held");
        fixture.requireSuccess(RouteFixture.COLLEAGUE, "DELETE", PATH + "/hold", "");
        interfere(fixture, Interference.DELETION);

        for (int count = 0; count < 2; count++) {
            assertThat(getOutcome(fixture.sendRequest(RouteFixture.ADMIN, deletion)))
                    .isEqualTo("document_held");
            fixture.gateway.runFor(Duration.ofSeconds(30));
        }
    }

    @Test
    void keyOfRefusedRequestOpensNoPastVersion() {
        var fixture = new RouteFixture(EDITOR);
        var draft = fixture.createRequest("POST /v1/documents/{id}/suggestions").withHeader("Idempotency-Key", "key");

        for (int count = 0; count < 2; count++) {
            assertThat(getOutcome(fixture.sendRequest(EDITOR, draft.withTarget(PATH + "/suggestions?seq=1"))))
                    .isEqualTo("history_forbidden");
        }
    }

    private static RouteFixture.Request createUnchangedDraft(RouteFixture fixture) {
        byte[] file = fixture.requireSuccess(EDITOR, "GET", PATH + "/export?format=docx&comments=all", "")
                .body()
                .joinChunks();
        return new RouteFixture.Request(
                "POST",
                PATH + "/suggestions?seq=2",
                Map.of("Content-Type", DocxFormat.MEDIA_TYPE, "Idempotency-Key", "key"),
                file);
    }

    /** The first attempt may have deleted or frozen the document, so these requests can fail. */
    private static void interfere(RouteFixture fixture, Interference interference) {
        ScriptedGateway gateway = fixture.gateway;
        Grant colleague = RouteFixture.COLLEAGUE;
        switch (interference) {
            case NOTHING -> {}
            case EDIT ->
                gateway.sendRequest(
                        colleague,
                        "POST",
                        PATH + "/edits",
                        SharedDeal.createEditBody("other", 2, Delta.insertAt(8, "not "), true));
            case FREEZE -> gateway.sendRequest(colleague, "POST", PATH + "/freeze", RouteFixture.FREEZE_BODY);
            case HOLD -> gateway.sendRequest(colleague, "PUT", PATH + "/hold", "");
            case REMOVAL_OF_COMMENTS ->
                fixture.readThreads()
                        .forEach(thread -> gateway.sendRequest(
                                colleague,
                                "DELETE",
                                PATH + "/comments/" + thread.get("id").asText(),
                                ""));
            case DELETION -> gateway.sendRequest(colleague, "DELETE", PATH, "");
        }
    }
}
