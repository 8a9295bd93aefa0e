package dev.lattice.simulation;

import static dev.lattice.simulation.SharedDeal.COLLEAGUE;
import static dev.lattice.simulation.SharedDeal.JSON;
import static dev.lattice.simulation.SharedDeal.PASSAGE_COUNT;
import static dev.lattice.simulation.SharedDeal.PASSAGE_LENGTH;
import static dev.lattice.simulation.SharedDeal.SHARED_SEQ;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.docx.DocxFormat;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.gateway.http.ApiRoute;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A reader sends one random sequence of every request and message to two {@link SharedDeal}s, and must get equal answers. Its guesses
 * are the secrets of the first deal, so they are right in one and wrong in the other.
 *
 * <p>The exceptions are what the deals have in common. See "Hidden history" in docs/limits.md:
 *
 * <ul>
 *   <li>the number and the times of the earlier edits, their positions, lengths and line structure, and the keys of their formats;
 *   <li>the earlier threads and conflicts on text that the shared version has;
 *   <li>without {@code historyFrom}, the authors of the earlier edits, and all earlier threads.
 * </ul>
 */
class NoninterferenceTest {
    private static final int ROUND_COUNT = 2;

    /** These end the reader's access or all writes, so they follow the other requests, in this order. */
    private static final List<String> FINAL_ROUTES = List.of(
            "POST /v1/documents/{id}/freeze",
            "GET /v1/documents/{id}/freeze",
            "GET /v1/documents/{id}/names",
            "DELETE /v1/documents/{id}/hold",
            "DELETE /v1/documents/{id}");

    private final List<SharedDeal> deals = new ArrayList<>();
    private final List<String> commentIds = new ArrayList<>();
    private Random random = new Random(0);
    private Grant reader = COLLEAGUE;
    private int requestCount;

    private interface Step {
        void runStep() throws IOException;
    }

    @ParameterizedTest
    @CsvSource({
        "1, ADMIN, true",
        "2, EDITOR, true",
        "3, SUGGESTER, true",
        "4, COMMENTER, true",
        "5, EDITOR, false",
        "6, SUGGESTER, false"
    })
    void hiddenHistoryChangesNoAnswer(long seed, Role role, boolean hasHistoryFrom) throws IOException {
        long historyFrom = hasHistoryFrom ? SHARED_SEQ : 0;
        random = new Random(seed);
        deals.add(new SharedDeal(seed, 1, hasHistoryFrom));
        deals.add(new SharedDeal(seed, 2, hasHistoryFrom));
        assertThat(getGuessedDeal().readContent(1).getText())
                .isNotEqualTo(deals.get(1).readContent(1).getText());
        commentIds.addAll(getGuessedDeal().threadIds);
        commentIds.addAll(getGuessedDeal().hiddenThreadIds);
        long issuedAtMillis = getGuessedDeal().gateway.getWallClockMillis() - 10_000;
        reader = new Grant("sam", "Sam", "*", role, false, Long.MAX_VALUE, issuedAtMillis, 0, "Seller", historyFrom);

        List<Step> steps = new ArrayList<>();
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (ApiRoute route : HttpApi.ROUTES) {
                String name = route.method() + " " + route.path();
                if (!name.equals(FINAL_ROUTES.get(0)) && !name.equals(FINAL_ROUTES.get(4))) {
                    steps.add(() -> callRoute(name));
                }
            }
            steps.addAll(List.of(
                    this::guessQuote,
                    this::guessQuote,
                    this::guessValue,
                    this::guessAuthor,
                    this::useStream,
                    this::useStream));
        }
        Collections.shuffle(steps, random);
        for (Step step : steps) {
            step.runStep();
        }
        for (String name : FINAL_ROUTES) {
            callRoute(name);
        }
    }

    /** A new route fails here until it gets its arguments. */
    private void callRoute(String name) throws IOException {
        String[] parts = name.split(" ", 2);
        long seq = pickSeq();
        Map<String, String> headers = new HashMap<>();
        String query = "";
        String body = "";
        byte[] file = {};
        switch (name.replace(" /v1/documents/{id}", " ")) {
            case "GET " -> {
                query = pickOne("", "?seq=" + seq, "?time=" + (reader.issuedAtMillis() - 11_000));
                headers.put(
                        pickOne("If-None-Match", "If-Match"), "\"%d-%d\"".formatted(getGuessedDeal().generation, seq));
            }
            case "PUT " ->
                body = JSON.writeValueAsString(
                        Map.of("text", getGuessedDeal().readContent(1).getText()));
            case "POST /edits" -> body = createEditBody(seq, createGuessingEdit(seq), random.nextBoolean());
            case "GET /edits" -> query = pickOne("", "?after=" + (seq - 1));
            case "GET /versions" -> query = pickOne("", "?named=true", "?before=" + seq);
            case "PUT /versions/{seq}/name" -> body = "{\"name\": \"Offer\"}";
            case "GET /redline" -> query = "?from=" + seq + pickOne("", "&format=docx");
            case "POST /restore" -> body = "{\"seq\": %d, \"baseSeq\": %d}".formatted(seq, readHeadSeq());
            case "GET /export" ->
                query = "?format=" + pickOne("text", "html", "json", "docx")
                        + pickOne("", "&seq=" + seq, "&suggestions=rejected");
            case "POST /freeze" -> body = "{\"latest\": true, \"ignoreConflicts\": true, \"ignoreSuggestions\": true}";
            case "DELETE " -> query = "?frozenSeq=" + readHeadSeq();
            case "GET /conflicts" -> query = pickOne("", "", "?all=true");
            case "PUT /conflicts/{conflictId}" -> body = "{\"seq\": %d, \"start\": 2, \"end\": 20}".formatted(seq);
            case "DELETE /conflicts/{conflictId}" -> query = "?seq=" + seq;
            case "POST /comments" -> body = createThreadBody(seq, 2, pickOne(20, 100_000));
            case "POST /comments/{commentId}/replies", "PUT /comments/{commentId}/text" -> body = "{\"text\": \"No.\"}";
            case "POST /suggestions/accept", "POST /suggestions/reject" ->
                body = "{\"seq\": %d, \"all\": true}".formatted(seq);
            case "POST /suggestions", "POST /convert" -> {
                query = name.endsWith("convert") ? "" : "?seq=" + seq;
                file = exportHiddenVersion();
                headers.put("Content-Type", DocxFormat.MEDIA_TYPE);
            }
            case "POST /revocations", "POST /v1/revocations" -> body = "{\"user\": \"adviser-11\"}";
            case "GET /v1/documents",
                    "GET /v1/changes",
                    "GET /placement",
                    "GET /authors",
                    "GET /names",
                    "GET /freeze",
                    "GET /hold",
                    "PUT /hold",
                    "DELETE /hold",
                    "GET /comments",
                    "GET /suggestions",
                    "DELETE /versions/{seq}/name",
                    "DELETE /comments/{commentId}",
                    "PUT /comments/{commentId}/resolution",
                    "DELETE /comments/{commentId}/resolution",
                    "POST /comments/{commentId}/share" -> {}
            default -> throw new IllegalStateException("The test has no arguments for route=" + name);
        }
        String path = parts[1].replace("{id}", ScriptedGateway.DOCUMENT_ID)
                .replace("{seq}", Long.toString(seq))
                .replace("{conflictId}", pickOne("1", "2"))
                .replace("{commentId}", commentIds.get(random.nextInt(commentIds.size())));
        compareAnswers(
                reader,
                parts[0],
                path + query,
                headers,
                file.length > 0 ? file : body.getBytes(StandardCharsets.UTF_8));
    }

    /** Empties the range of a thread that had a secret word, inserts the guess of its first text, and looks where the thread is. */
    private void guessQuote() throws IOException {
        int passageIndex = random.nextInt(PASSAGE_COUNT);
        int start = passageIndex * PASSAGE_LENGTH;
        JsonNode ownThread =
                sendRequest(reader, "POST", "/comments", createThreadBody(1, start, start + PASSAGE_LENGTH));
        Set<String> ids = Set.of(
                getGuessedDeal().threadIds.get(passageIndex),
                ownThread.path("id").asText());
        for (JsonNode thread : sendRequest(reader, "GET", "/comments", "").get("comments")) {
            int length = thread.get("end").asInt() - thread.get("start").asInt();
            if (ids.contains(thread.get("id").asText()) && length > 0) {
                Delta deletion = Delta.deleteAt(thread.get("start").asInt(), length);
                sendRequest(
                        reader.role().compareTo(Role.EDITOR) >= 0 ? reader : COLLEAGUE,
                        "POST",
                        "/edits",
                        createEditBody(readHeadSeq(), deletion, false));
                break;
            }
        }
        String guess = getGuessedDeal().readContent(1).getText().substring(start, start + PASSAGE_LENGTH);
        // The colleague stands for an editor who imports the reader's returned draft. A base before the head makes the
        // owner look
        // for moved text.
        Grant writer = reader.role().canEdit() ? pickOne(reader, reader, COLLEAGUE) : COLLEAGUE;
        boolean isSuggested = writer.role() == Role.SUGGESTER || writer.equals(COLLEAGUE);
        sendRequest(
                writer,
                "POST",
                "/edits",
                createEditBody(Math.max(SHARED_SEQ, readHeadSeq() - 1), Delta.insertAt(0, guess), isSuggested));
        sendRequest(reader, "GET", "/comments", "");
        sendRequest(reader, "GET", "/conflicts", "");
    }

    private void guessValue() throws IOException {
        int index = random.nextInt(PASSAGE_COUNT) * PASSAGE_LENGTH + SharedDeal.SECRET_OFFSET;
        Attributes link = getGuessedDeal()
                .readContent(1)
                .getSlice(index, index + 1)
                .getComponent(0)
                .attributes();
        Delta edit = Delta.builder().retain(index).retain(1, link).build();
        sendRequest(reader, "POST", "/edits", createEditBody(1, edit, true));
        sendRequest(reader, "POST", "/edits", createEditBody(1, edit, false));
        sendRequest(reader, "GET", "/conflicts", "");
    }

    private void guessAuthor() throws IOException {
        Attributes mark = Attributes.of(
                "ins", "g:" + getGuessedDeal().getAdviser(random.nextInt(3)).user());
        sendRequest(reader, "POST", "/edits", createEditBody(readHeadSeq(), Delta.insertAt(0, "x", mark), false));
        sendRequest(reader, "GET", pickOne("/suggestions", "/export?format=docx", "/export?format=html"), "");
    }

    private void useStream() throws IOException {
        long generation = getGuessedDeal().generation;
        byte[] token = getGuessedDeal().earlyResumeToken;
        boolean resumes = random.nextInt(3) > 0;
        long resumeSeq = resumes ? pickOne(2L, pickSeq()) : 0;
        var download =
                random.nextBoolean() ? PartialDownload.NONE : new PartialDownload(pickSeq(), 100, 1, generation, token);
        String clientId = "tab-" + requestCount++;
        long baseSeq = pickSeq();
        Delta edit = createGuessingEdit(baseSeq);
        var source = new Declaration.Source(0, false, Declaration.Address.inVersion(1, 0, edit.getInsertedLength()));
        byte[] declaration = edit.getInsertedLength() == 0 || random.nextBoolean()
                ? new byte[0]
                : Declaration.createPlain(baseSeq, baseSeq, null)
                        .withReferences(Declaration.References.fromSources(List.of(source)))
                        .encode();
        byte[] payload = new ByteWriter()
                .writeRaw(DeltaCodec.encode(edit))
                .writeRaw(declaration)
                .toByteArray();
        var submit = new ClientMessage.Submit(1, baseSeq, 1, payload, false, 0, declaration.length);
        List<ClientMessage> messages = List.of(
                new ClientMessage.SetPresence(pickSeq(), 3, 30),
                new ClientMessage.Ping(1),
                pickOne(submit, new ClientMessage.SubmitPart(1, payload.length, 0, submit)));
        requireEqualAnswers("stream " + clientId, deal -> {
            ScriptedGateway gateway = deal.gateway;
            ScriptedGateway.Connection connection = gateway.openStream(new ClientMessage.Open(
                    1,
                    gateway.issueToken(reader),
                    clientId,
                    resumes ? generation : 0,
                    resumeSeq,
                    resumes ? token : new byte[0],
                    false,
                    FeatureLevel.HIGHEST,
                    Schema.VERSION,
                    download,
                    0,
                    GatewayChoice.UNSTATED));
            // A new subscription announces each side, and the delays decide how many of those follow OPENED.
            connection.messages.removeIf(ServerMessage.CommentsChanged.class::isInstance);
            gateway.sendMessage(connection, new ClientMessage.RefreshToken(gateway.issueToken(reader)));
            for (String id : deal.hiddenThreadIds) {
                gateway.sendRequest(COLLEAGUE, "PUT", SharedDeal.PATH + "/comments/" + id + "/resolution", "");
            }
            messages.forEach(message -> gateway.sendMessage(connection, message));
            gateway.closeStream(connection);
            return AnswerText.describeMessages(connection.messages);
        });
        sendRequest(reader, "GET", "/conflicts", "");
    }

    /** Returns an edit of version {@code baseSeq} that repeats the text or the formats of a hidden version, or deletes. */
    private Delta createGuessingEdit(long baseSeq) throws IOException {
        Document hidden = getGuessedDeal().readContent(pickOne(1L, random.nextLong(1, SHARED_SEQ)));
        int start = random.nextInt(hidden.getLength() - 1);
        Delta slice = hidden.getSlice(start, Math.min(hidden.getLength() - 1, start + random.nextInt(1, 40)));
        int baseLength =
                getGuessedDeal().readContent(Math.min(baseSeq, readHeadSeq())).getLength();
        int index = Math.min(start, baseLength - 1);
        int length = Math.min(slice.getInsertedLength(), baseLength - 1 - index);
        DeltaBuilder edit = Delta.builder().retain(index);
        return switch (random.nextInt(4)) {
            case 0 -> edit.insert(slice.getInsertedText()).build();
            case 1 -> edit.insert(slice.getInsertedText()).delete(length).build();
            case 2 -> edit.delete(length).build();
            default ->
                edit.retain(Math.min(length, 1), slice.getComponent(0).attributes())
                        .build();
        };
    }

    private byte[] exportHiddenVersion() {
        return getGuessedDeal()
                .gateway
                .sendRequest(COLLEAGUE, "GET", SharedDeal.PATH + "/export?format=docx&seq=1", "")
                .body()
                .joinChunks();
    }

    private JsonNode sendRequest(Grant grant, String method, String subpath, String body) throws IOException {
        ApiResponse response = compareAnswers(
                grant, method, SharedDeal.PATH + subpath, new HashMap<>(), body.getBytes(StandardCharsets.UTF_8));
        JsonNode answer = subpath.startsWith("/export")
                ? JSON.nullNode()
                : JSON.readTree(response.body().joinChunks());
        if (response.status() == 201) {
            commentIds.add(answer.get("id").asText());
        }
        return answer;
    }

    private ApiResponse compareAnswers(
            Grant grant, String method, String target, Map<String, String> headers, byte[] body) {
        headers.put("Idempotency-Key", "key-" + requestCount++);
        List<ApiResponse> responses = new ArrayList<>();
        String label = method + " " + target
                + (headers.containsKey("Content-Type") ? "" : " " + new String(body, StandardCharsets.UTF_8));
        requireEqualAnswers(label, deal -> {
            ApiResponse response = deal.gateway.sendRequest(grant, method, target, headers, body);
            assertThat(response.status()).as(label).isLessThan(500);
            responses.add(response);
            // A repair, which the owner appends later, must precede the next request in both clusters.
            deal.gateway.runFor(Duration.ofMillis(method.equals("GET") ? 0 : 300));
            return AnswerText.describeResponse(response);
        });
        return responses.get(0);
    }

    private void requireEqualAnswers(String label, Function<SharedDeal, String> getAnswer) {
        // Only the first cluster serves the guesses, so the second catches up with its time.
        Duration lag =
                deals.get(0).gateway.getElapsedTime().minus(deals.get(1).gateway.getElapsedTime());
        deals.get(lag.isNegative() ? 0 : 1).gateway.runFor(lag.abs());
        String first = getAnswer.apply(deals.get(0));
        assertThat(getAnswer.apply(deals.get(1))).as(label).isEqualTo(first);
    }

    private String createEditBody(long baseSeq, Delta edit, boolean isSuggested) {
        return SharedDeal.createEditBody("client-" + requestCount++, baseSeq, edit, isSuggested);
    }

    private static String createThreadBody(long seq, int start, int end) {
        return "{\"seq\": %d, \"start\": %d, \"end\": %d, \"text\": \"?\", \"private\": true}"
                .formatted(seq, start, end);
    }

    /** Returns a hidden version, a readable one, or the next one. */
    private long pickSeq() throws IOException {
        long headSeq = readHeadSeq();
        return pickOne(
                random.nextLong(1, SHARED_SEQ),
                random.nextLong(1, SHARED_SEQ),
                random.nextLong(SHARED_SEQ, headSeq + 2),
                headSeq);
    }

    private long readHeadSeq() throws IOException {
        return sendRequest(reader, "GET", "", "").get("seq").asLong();
    }

    private SharedDeal getGuessedDeal() {
        return deals.get(0);
    }

    @SafeVarargs
    private <T> T pickOne(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
