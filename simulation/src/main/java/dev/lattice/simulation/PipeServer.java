package dev.lattice.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.util.Objects;

/**
 * Lets another process be the clients of a simulated cluster, and step its clock. Each line of the input is a JSON call, and is
 * answered by one line. A call with a {@code seed} starts a new cluster, and any other goes to that cluster's
 * {@link PipedCluster#runCall}.
 */
final class PipeServer {
    private PipeServer() {}

    static void serveCalls(BufferedReader input, Writer output) throws IOException {
        var mapper = new ObjectMapper();
        PipedCluster cluster = null;
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            JsonNode call = mapper.readTree(line);
            JsonNode answer = mapper.createObjectNode();
            try {
                if (call.has("seed")) {
                    cluster = new PipedCluster(
                            call.get("seed").asLong(), call.get("featureLevel").asInt());
                } else {
                    answer = Objects.requireNonNull(cluster).runCall(call);
                }
            } catch (RuntimeException | AssertionError failure) {
                failure.printStackTrace();
                answer = mapper.createObjectNode().put("error", failure.toString());
            }
            output.write(mapper.writeValueAsString(answer) + "\n");
            output.flush();
        }
    }
}
