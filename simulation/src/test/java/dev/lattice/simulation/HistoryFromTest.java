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
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two documents that differ only before {@code historyFrom} give its user the same answers. Both have the same number of entries. A
 * resume and a conflict across that version also show the positions, lengths and keys of earlier edits, so only one test has those.
 */
class HistoryFromTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String PATH = "/v1/documents/" + DOCUMENT_ID;

    /** The random edits follow these clauses, in which the conflicts are. */
    private static final String CLAUSES = "pay 250 within 24 months at 7 percent.\n";

    private static final String FIRST_TEXT = CLAUSES + "the seller shall deliver the goods.\n";
    private static final int RANDOM_EDIT_COUNT = 60;
    private static final long SHARED_SEQ = RANDOM_EDIT_COUNT + 5;
    private static final Grant BOB = createGrant("bob", 0);
    private static final Grant SAM = createGrant("sam", SHARED_SEQ);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void otherSecretsAndAuthorsChangeNoAnswer(long seed) throws IOException {
        Map<String, String> first = new Deal(seed, seed, "x").negotiate(true);
        Map<String, String> second = new Deal(seed, seed, "y").negotiate(true);

        assertSameAnswers(first, second);
        assertThat(first.get("GET /conflicts"))
                .contains("[\"(hidden author)\"]", "[\"sam\",\"(hidden author)\"]", "[\"sam\",\"bob\"]");
        assertThat(first.get("resume")).contains("********", "(hidden author)", "bob");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void otherEditsChangeNoAnswer(long seed) throws IOException {
        assertSameAnswers(new Deal(seed, seed, "x").negotiate(false), new Deal(seed, seed + 100, "y").negotiate(false));
    }

    private static void assertSameAnswers(Map<String, String> first, Map<String, String> second) {
        assertThat(first.keySet()).isEqualTo(second.keySet());
        first.forEach((request, answer) -> assertThat(answer).as(request).isEqualTo(second.get(request)));
    }

    private static Grant createGrant(String user, long historyFrom) {
        return new Grant(user, "Name of " + user, "*", Role.ADMIN, true, Long.MAX_VALUE, 0, 0, "", historyFrom);
    }

    /** One document on a cluster of its own, and what {@link #SAM} gets from it. */
    private static final class Deal {
        private final ScriptedGateway gateway;
        private final String variant;
        private final Random pauses;
        private final SecretDrafting drafting;
        private final Map<String, String> answers = new TreeMap<>();
        private long seq = 1;

        Deal(long clusterSeed, long shapeSeed, String variant) {
            this.variant = variant;
            gateway = new ScriptedGateway(clusterSeed);
            pauses = new Random(variant.hashCode());
            drafting = new SecretDrafting(shapeSeed, shapeSeed + 1_000L * variant.hashCode());
        }

        /** Returns the answers by request. Without {@code keepsEdits}, the shared version replaces all text. */
        Map<String, String> negotiate(boolean keepsEdits) throws IOException {
            Duration sharingTime = gateway.getElapsedTime().plusSeconds(300);
            requireSuccess(getAdviser(0), "PUT", "", JSON.writeValueAsString(Map.of("text", FIRST_TEXT)));
            Map<String, String> headers =
                    gateway.sendRequest(createGrant("sam", 0), "GET", PATH, "").headers();
            draftSecrets(keepsEdits);
            gateway.runFor(sharingTime.minus(gateway.getElapsedTime()));
            Document content = readContent(seq);
            submitEdit(
                    getAdviser(1),
                    seq,
                    keepsEdits
                            ? drafting.removeSecrets(content, content.getText().indexOf('\n') + 1)
                            : Delta.builder()
                                    .insert(FIRST_TEXT.strip())
                                    .delete(content.getLength() - 1)
                                    .retain(
                                            1,
                                            content.getSlice(content.getLength() - 1, content.getLength())
                                                    .getComponent(0)
                                                    .attributes()
                                                    .computeChange(Attributes.NONE))
                                    .build());
            assertThat(seq).isEqualTo(SHARED_SEQ);

            ScriptedGateway.Connection live = gateway.openStream(SAM, 0, 0, new byte[0]);
            if (keepsEdits) {
                replaceText(SAM, 1, "24", "36");
            }
            long baseSeq = seq;
            replaceText(BOB, baseSeq, "7", "8");
            replaceText(SAM, baseSeq, "7", "6");
            requireSuccess(
                    BOB,
                    "POST",
                    "/comments",
                    "{\"seq\": %d, \"start\": 0, \"end\": 3, \"text\": \"When?\"}".formatted(seq));
            readConflicts();
            if (keepsEdits) {
                recordStream(
                        "resume",
                        gateway.openStream(
                                SAM,
                                Long.parseLong(Objects.requireNonNull(headers.get("Lattice-Generation"))),
                                1,
                                Base64.getUrlDecoder().decode(headers.get("Lattice-Resume-Token"))));
                probeEarlierVersions();
            }
            recordStream("live", live);
            readEverything("");

            // A redline traces restored text to its first author.
            submitEdit(BOB, seq, Delta.deleteAt(0, readContent(seq).getLength() - 1));
            long emptySeq = seq;
            restoreVersion(SHARED_SEQ);
            recordAnswer("after a restore ", "GET", "/redline?from=" + emptySeq, "");
            restoreVersion(1);
            recordAnswer("", "GET", "/redline?from=" + emptySeq, "");
            readEverything("after two restores ");
            return answers;
        }

        private void draftSecrets(boolean hasConflicts) throws IOException {
            replaceText(getAdviser(0), 1, "250", "500");
            replaceText(getAdviser(1), hasConflicts ? 1 : seq, hasConflicts ? "250" : "500", "300");
            replaceText(getAdviser(2), seq, "24", "12");
            for (int index = 0; index < RANDOM_EDIT_COUNT; index++) {
                Document content = readContent(seq);
                submitEdit(
                        getAdviser(index % 3),
                        seq,
                        drafting.createEdit(content, content.getText().indexOf('\n') + 1));
                gateway.runFor(Duration.ofMillis(pauses.nextInt(3_000)));
            }
            requireSuccess(getAdviser(0), "PUT", "/versions/" + seq + "/name", "{\"name\": \"Draft " + variant + "\"}");
        }

        private void readEverything(String label) throws IOException {
            for (String subpath : List.of(
                    "",
                    "?seq=" + SHARED_SEQ,
                    "/edits",
                    "/versions",
                    "/versions?named=true",
                    "/versions?before=" + SHARED_SEQ,
                    "/authors",
                    "/comments",
                    "/suggestions",
                    "/export?format=text",
                    "/export?format=html",
                    "/export?format=json",
                    "/export?format=docx",
                    "/export?format=docx&seq=" + SHARED_SEQ,
                    "/redline?from=" + SHARED_SEQ,
                    "/redline?format=docx&from=" + SHARED_SEQ)) {
                assertThat(recordAnswer(label, "GET", subpath, "")).as(subpath).isEqualTo(200);
            }
            recordStream(label + "open", gateway.openStream(SAM, 0, 0, new byte[0]));
        }

        private void readConflicts() throws IOException {
            assertThat(recordAnswer("", "GET", "/conflicts", "")).isEqualTo(200);
            assertThat(recordAnswer("", "GET", "/names", "")).isEqualTo(200);
        }

        private void probeEarlierVersions() throws IOException {
            long earlierSeq = SHARED_SEQ - 1;
            for (String subpath : List.of("?seq=", "/export?seq=", "/edits?after=", "/redline?from=")) {
                assertThat(recordAnswer("", "GET", subpath + earlierSeq, "")).isEqualTo(403);
            }
            String selection = "{\"seq\": %d, \"all\": true}".formatted(earlierSeq);
            assertThat(recordAnswer("", "POST", "/suggestions/reject", selection))
                    .isEqualTo(403);
            String suggestion = """
                    {"clientId": "probe", "clientSeq": 1, "baseSeq": %d, "suggest": true, "delta": {"ops": [{"delete": 1}]}}""";
            assertThat(recordAnswer("", "POST", "/edits", suggestion.formatted(earlierSeq)))
                    .isEqualTo(403);
        }

        private Grant getAdviser(int index) {
            return createGrant("adviser-" + variant + index, 0);
        }

        private Document readContent(long versionSeq) throws IOException {
            JsonNode content = JSON.readTree(requireSuccess(BOB, "GET", "?seq=" + versionSeq, ""))
                    .get("content");
            try (var parser = content.traverse()) {
                parser.nextToken();
                return Document.fromContent(DeltaJson.readDelta(parser));
            }
        }

        private void replaceText(Grant grant, long baseSeq, String oldText, String newText) throws IOException {
            int index = readContent(baseSeq).getText().indexOf(oldText);
            submitEdit(
                    grant,
                    baseSeq,
                    Delta.builder()
                            .retain(index)
                            .insert(newText)
                            .delete(oldText.length())
                            .build());
        }

        private void submitEdit(Grant grant, long baseSeq, Delta edit) {
            byte[] body = Json.writeObject(json -> {
                json.writeStringField("clientId", grant.user() + "-" + seq);
                json.writeNumberField("clientSeq", 1);
                json.writeNumberField("baseSeq", baseSeq);
                json.writeFieldName("delta");
                DeltaJson.writeDelta(json, edit);
            });
            assertThat(requireSuccess(grant, "POST", "/edits", new String(body, StandardCharsets.UTF_8)))
                    .isEqualTo("{\"seq\":" + ++seq + "}");
            // Each change of the conflicts gets an announcement of its own.
            gateway.runFor(Duration.ofMillis(seq < SHARED_SEQ ? 0 : 1_000));
        }

        private void restoreVersion(long versionSeq) {
            requireSuccess(BOB, "POST", "/restore", "{\"seq\": %d, \"baseSeq\": %d}".formatted(versionSeq, seq++));
        }

        private String requireSuccess(Grant grant, String method, String subpath, String body) {
            ApiResponse response = gateway.sendRequest(grant, method, PATH + subpath, body);
            String text = new String(response.body().joinChunks(), StandardCharsets.UTF_8);
            assertThat(response.status()).as(text).isLessThan(300);
            return text;
        }

        /** Returns the status. The simulated delays differ between the clusters, and with them times and random IDs. */
        private int recordAnswer(String label, String method, String subpath, String body) throws IOException {
            ApiResponse response = gateway.sendRequest(SAM, method, PATH + subpath, body);
            byte[] bytes = response.body().joinChunks();
            String text = subpath.contains("docx")
                    ? AnswerText.readArchive(bytes)
                    : new String(bytes, StandardCharsets.UTF_8);
            answers.put(
                    label + method + " " + subpath,
                    response.status() + " " + new TreeMap<>(response.headers()) + " "
                            + text.replaceAll("\"time\":\\d+|(?<=\"comments\":\\[\\{)\"id\":\"[^\"]+\"", ""));
            return response.status();
        }

        /** Omits what depends on the simulated delays: heartbeats, the token's remaining time, and comments, which have times and random IDs. */
        private void recordStream(String label, ScriptedGateway.Connection connection) {
            assertThat(connection.messages.get(0)).isInstanceOf(ServerMessage.Opened.class);
            List<String> lines = new ArrayList<>();
            // A notice of conflicts may overtake the entries that a gateway batches.
            List<String> notices = new ArrayList<>();
            for (ServerMessage message : connection.messages) {
                if (message instanceof ServerMessage.Edits edits) {
                    for (int index = 0; index < edits.entries().size(); index++) {
                        Entry entry =
                                Entry.readFrom(new ByteReader(edits.entries().get(index)));
                        long timeMillis = edits.firstSeq() + index <= SHARED_SEQ ? entry.timeMillis() : 0;
                        lines.add(List.of(
                                        entry.user(),
                                        entry.clientId(),
                                        entry.clientSeq(),
                                        timeMillis,
                                        DeltaCodec.decode(entry.delta()))
                                .toString());
                    }
                } else if (message instanceof ServerMessage.Opened opened) {
                    lines.add(List.of(
                                    opened.headSeq(),
                                    opened.schemaVersion(),
                                    HexFormat.of().formatHex(opened.resumeToken()))
                            .toString());
                } else if (!(message instanceof ServerMessage.Heartbeat || message instanceof ServerMessage.Comments)) {
                    (message instanceof ServerMessage.ConflictsChanged || message instanceof ServerMessage.Marks
                                    ? notices
                                    : lines)
                            .add(message.getClass().getSimpleName() + " "
                                    + HexFormat.of().formatHex(message.toBytes()));
                }
            }
            lines.addAll(notices);
            answers.put(label, String.join("\n", lines));
        }
    }
}
