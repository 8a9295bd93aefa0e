package dev.lattice.gateway;

import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiRequest;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.gateway.http.ConversionQueues;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.DeltaJson;
import dev.lattice.runtime.budget.Job;
import dev.lattice.testkit.WorkMeter;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The HTTP API of a simulated gateway, for one document. */
final class HttpFixture {
    final GatewayFixture gateway = new GatewayFixture();

    /** Has counted the gateway's work on the last request. */
    WorkMeter meter = new WorkMeter("gateway");

    private final HttpApi api = new HttpApi(
            gateway.core,
            new ConversionQueues.Permits()
                    .createQueues(gateway.gatewayProcess, gateway.gatewayProcess.createExecutor()));

    HttpFixture(Delta content) {
        gateway.store.createDocument(GatewayFixture.DOCUMENT, content);
    }

    Document getContent() {
        return gateway.store.getLog(GatewayFixture.DOCUMENT).content;
    }

    /** @param target follows the document's path */
    ApiResponse sendRequest(String user, String method, String target, String body) {
        String token = gateway.createToken(user, GatewayFixture.DOCUMENT, Role.EDITOR, false, Duration.ofHours(1));
        var uri = new QueryStringDecoder("/v1/documents/" + GatewayFixture.DOCUMENT + target);
        var request = new ApiRequest(method, uri.path(), uri.parameters(), "Bearer " + token, null, "application/json");
        ByteChunks bodyBytes = ByteChunks.wrap(body.getBytes(StandardCharsets.UTF_8));
        Job job = gateway.budget.startJob(user, bodyBytes.size());
        List<ApiResponse> responses = new ArrayList<>();
        meter = new WorkMeter("gateway");
        gateway.simulation.setWorkMeters(List.of(meter));
        gateway.gatewayProcess.execute(() -> api.admitRequest(
                request,
                admission -> admission.execute(
                        bodyBytes,
                        () -> job,
                        responses::add,
                        refusal -> responses.add(ApiResponse.createProblem(refusal))),
                refusal -> responses.add(ApiResponse.createProblem(refusal))));
        gateway.simulation.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(30));
        job.close();
        return responses.get(0);
    }

    /** @param extraFields each followed by a comma */
    static String createEditBody(long baseSeq, String extraFields, Delta edit) {
        return "{%s\"clientId\":\"backend\",\"clientSeq\":1,\"baseSeq\":%d,\"delta\":%s}"
                .formatted(extraFields, baseSeq, DeltaJson.toJson(edit));
    }

    static String readText(ApiResponse response) {
        return new String(response.body().joinChunks(), StandardCharsets.UTF_8);
    }
}
