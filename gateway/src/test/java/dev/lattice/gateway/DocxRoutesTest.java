package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.write.DocxExport;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiRequest;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.gateway.http.ConversionQueues;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.MemoryBudget;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DocxRoutesTest {
    private static final String PATH = "/v1/documents/imported";
    private static final String CONTENT_START = "{\"content\":{\"ops\":[{\"insert\":\"Pay 100\"},{\"insert\":\"\\n\",";

    private final GatewayFixture fixture = new GatewayFixture();
    private final MemoryBudget budget = new MemoryBudget(16 << 20);
    private final HttpApi api = new HttpApi(
            fixture.core,
            new ConversionQueues.Permits()
                    .createQueues(fixture.gatewayProcess, fixture.gatewayProcess.createExecutor()));

    @Test
    void importsAFileAndExportsTheSameBytesEachTime() {
        byte[] file = createFile("Pay 100\n");

        assertThat(readText(sendRequest("PUT", PATH, Map.of(), file)))
                .isEqualTo("{\"id\":\"imported\",\"seq\":1,\"omissions\":[]}");
        ApiResponse export = sendRequest("GET", PATH + "/export", Map.of("format", List.of("docx")), new byte[0]);

        assertThat(export.contentType()).isEqualTo(DocxFormat.MEDIA_TYPE);
        assertThat(readText(sendRequest(
                        "POST", PATH + "/convert", Map.of(), export.body().joinChunks())))
                .startsWith(CONTENT_START);
        assertThat(sendRequest("GET", PATH + "/export", Map.of("format", List.of("docx")), new byte[0])
                        .body()
                        .joinChunks())
                .isEqualTo(export.body().joinChunks());
    }

    @Test
    void convertsAFileWithoutStoringIt() {
        assertThat(readText(sendRequest("POST", PATH + "/convert", Map.of(), createFile("Pay 100\n"))))
                .startsWith(CONTENT_START)
                .endsWith("\"omissions\":[]}");
        assertThat(sendRequest("GET", PATH, Map.of(), new byte[0]).status()).isEqualTo(404);
    }

    @Test
    void createsNothingFromAnInvalidFileOrOneThatExceedsTheMemoryShare() {
        assertThat(readText(sendRequest("PUT", PATH, Map.of(), new byte[0]))).contains("\"invalid_docx\"");
        assertThat(readText(sendRequest("PUT", PATH, Map.of(), createFile("\n".repeat(40_000)))))
                .contains("\"document_too_large\"");

        assertThat(sendRequest("GET", PATH, Map.of(), new byte[0]).status()).isEqualTo(404);
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void reportsNoOmissionOfCommentsWhoseOutcomeIsUnknown() {
        var comment = new Comment(1, "bob", "Bob", 1_000, "Why?", false);
        var file = new ByteArrayOutputStream();
        DocxExport.writeFile(
                Delta.insertAt(0, "Pay 100\n").getComponents(),
                List.of(CommentThread.createThread(CommentThread.SHARED, 0, 3, false, List.of(comment))),
                Map.of(),
                file,
                byteCount -> {});
        fixture.first.forcedResponses.add(new DocumentResponse.Committed(1));
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.OUTCOME_UNKNOWN, "unknown", 0));

        ApiResponse response = sendRequest("PUT", PATH, Map.of(), file.toByteArray());

        assertThat(response.status()).isEqualTo(503);
        assertThat(readText(response)).contains("its comments may not be");
    }

    private static byte[] createFile(String text) {
        var output = new ByteArrayOutputStream();
        DocxExport.writeFile(
                new ChunkedDelta(ByteChunks.wrap(DeltaCodec.encode(Delta.insertAt(0, text)))), output, byteCount -> {});
        return output.toByteArray();
    }

    private static String readText(ApiResponse response) {
        return new String(response.body().joinChunks(), StandardCharsets.UTF_8);
    }

    /** Also checks that the event loop has not answered by itself, however small the body. */
    private ApiResponse sendRequest(String method, String path, Map<String, List<String>> query, byte[] body) {
        long expiryMillis = fixture.gatewayProcess.getWallClockMillis() + 3_600_000;
        String token = fixture.createToken(new Grant("alice", "Alice", "*", Role.EDITOR, true, expiryMillis, 0, 0));
        Job job = budget.startJob("alice", body.length);
        List<ApiResponse> responses = new ArrayList<>();
        api.admitRequest(
                new ApiRequest(
                        method, path, query, "Bearer " + token, null, DocxFormat.MEDIA_TYPE + "; charset=binary"),
                admission -> {
                    admission.execute(
                            ByteChunks.wrap(body),
                            () -> job,
                            responses::add,
                            refusal -> responses.add(ApiResponse.createProblem(refusal)));
                    assertThat(responses).isEmpty();
                },
                refusal -> responses.add(ApiResponse.createProblem(refusal)));
        fixture.runMillis(1_000);
        job.close();
        return responses.get(0);
    }
}
