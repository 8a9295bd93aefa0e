package dev.lattice.simulation;

import static dev.lattice.simulation.ScriptedGateway.DOCUMENT_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.gateway.http.Json;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;

/**
 * A document on a cluster of its own, whose secrets are all removed by version {@link #SHARED_SEQ}. Deals of one seed differ only in
 * their secret text, values, comments and authors, at equal lengths.
 */
final class SharedDeal {
    static final String PATH = "/v1/documents/" + DOCUMENT_ID;
    static final ObjectMapper JSON = new ObjectMapper();

    private static final int RANDOM_EDIT_COUNT = 24;
    static final long SHARED_SEQ = RANDOM_EDIT_COUNT + 3;

    /** May read everything, and has written nothing before {@link #SHARED_SEQ}. */
    static final Grant COLLEAGUE = createGrant("bob");

    /** Version 1 starts with this many passages, each of which has a secret word between public ones. */
    static final int PASSAGE_COUNT = 6;

    static final int PASSAGE_LENGTH = 24;
    static final int SECRET_OFFSET = 8;
    static final int SECRET_LENGTH = 8;

    final ScriptedGateway gateway;
    final long generation;

    /** The resume token of version 2, which the user {@code sam} has read in an earlier access. */
    final byte[] earlyResumeToken;

    /** The ID of the shared thread on each passage. */
    final List<String> threadIds = new ArrayList<>();

    /** The shared threads on a secret word alone, which only {@code historyFrom} hides. */
    final List<String> hiddenThreadIds = new ArrayList<>();

    private final String authorVariant;
    private int requestCount;

    SharedDeal(long seed, int variant, boolean hasHistoryFrom) throws IOException {
        gateway = new ScriptedGateway(seed);
        authorVariant = hasHistoryFrom ? Integer.toString(variant) : "0";
        var secrets = new Random(seed + 1_000L * variant);
        DeltaBuilder content = Delta.builder();
        for (int index = 0; index < PASSAGE_COUNT; index++) {
            String secret = createSecret(secrets);
            content.insert("term " + index + ": ")
                    .insert(secret, Attributes.of("link", "https://example.com/" + secret))
                    .insert(" agreed ");
        }
        content.insert("\nthe seller shall deliver the goods.\n");
        requireSuccess(
                getAdviser(0),
                "PUT",
                "",
                new String(
                        Json.writeObject(json -> {
                            json.writeFieldName("content");
                            DeltaJson.writeDelta(json, content.build());
                        }),
                        StandardCharsets.UTF_8));
        for (int index = 0; index < PASSAGE_COUNT; index++) {
            int start = index * PASSAGE_LENGTH;
            threadIds.add(addThread(createGrant("carol"), start, start + PASSAGE_LENGTH, "Why?"));
        }
        if (hasHistoryFrom) {
            hiddenThreadIds.add(addThread(
                    getAdviser(2), SECRET_OFFSET, SECRET_OFFSET + SECRET_LENGTH, "Not below " + createSecret(secrets)));
        }
        // The reader's first access follows the deletion of the secret words, and precedes the random edits.
        gateway.runFor(Duration.ofSeconds(1));
        DeltaBuilder removal = Delta.builder();
        for (int index = 0; index < PASSAGE_COUNT; index++) {
            removal.retain(SECRET_OFFSET).delete(SECRET_LENGTH).retain(PASSAGE_LENGTH - SECRET_OFFSET - SECRET_LENGTH);
        }
        requireSuccess(getAdviser(1), "POST", "/edits", createEditBody("removal", 1, removal.build(), false));
        long nowMillis = gateway.getWallClockMillis();
        Map<String, String> headers = gateway.sendRequest(
                        new Grant("sam", "Sam", "*", Role.VIEWER, false, nowMillis + 500, nowMillis, 0),
                        "GET",
                        PATH,
                        "")
                .headers();
        generation = Long.parseLong(Objects.requireNonNull(headers.get("Lattice-Generation")));
        earlyResumeToken = Base64.getUrlDecoder().decode(headers.get("Lattice-Resume-Token"));
        gateway.runFor(Duration.ofSeconds(2));
        var drafting = new SecretDrafting(seed, secrets.nextLong());
        for (long seq = 2; seq < SHARED_SEQ; seq++) {
            Document version = readContent(seq);
            int firstIndex = version.getText().indexOf('\n') + 1;
            Delta edit = seq + 1 < SHARED_SEQ
                    ? drafting.createEdit(version, firstIndex)
                    : drafting.removeSecrets(version, firstIndex);
            requireSuccess(getAdviser(seq % 3), "POST", "/edits", createEditBody("draft-" + seq, seq, edit, false));
        }
        gateway.runFor(Duration.ofSeconds(20));
    }

    static String createEditBody(String clientId, long baseSeq, Delta edit, boolean isSuggested) {
        return new String(
                Json.writeObject(json -> {
                    json.writeStringField("clientId", clientId);
                    json.writeNumberField("clientSeq", 1);
                    json.writeNumberField("baseSeq", baseSeq);
                    json.writeBooleanField("suggest", isSuggested);
                    json.writeFieldName("delta");
                    DeltaJson.writeDelta(json, edit);
                }),
                StandardCharsets.UTF_8);
    }

    Grant getAdviser(long index) {
        return createGrant("adviser-" + authorVariant + index);
    }

    Document readContent(long seq) throws IOException {
        try (var parser = requireSuccess(COLLEAGUE, "GET", "?seq=" + seq, "")
                .get("content")
                .traverse()) {
            parser.nextToken();
            return Document.fromContent(DeltaJson.readDelta(parser));
        }
    }

    JsonNode requireSuccess(Grant grant, String method, String subpath, String body) throws IOException {
        ApiResponse response = gateway.sendRequest(
                grant,
                method,
                PATH + subpath,
                Map.of("Idempotency-Key", "setup-" + requestCount++),
                body.getBytes(StandardCharsets.UTF_8));
        String text = new String(response.body().joinChunks(), StandardCharsets.UTF_8);
        assertThat(response.status()).as(text).isLessThan(300);
        return JSON.readTree(text);
    }

    private String addThread(Grant grant, int start, int end, String text) throws IOException {
        String body = JSON.writeValueAsString(Map.of("seq", 1, "start", start, "end", end, "text", text));
        return requireSuccess(grant, "POST", "/comments", body).get("id").asText();
    }

    private static String createSecret(Random random) {
        var word = new StringBuilder();
        random.ints(SECRET_LENGTH, 'A', 'Z' + 1).forEach(word::appendCodePoint);
        return word.toString();
    }

    private static Grant createGrant(String user) {
        return new Grant(user, "Name of " + user, "*", Role.ADMIN, true, Long.MAX_VALUE, 0, 0);
    }
}
