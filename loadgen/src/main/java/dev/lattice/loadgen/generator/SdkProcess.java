package dev.lattice.loadgen.generator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.loadgen.NodeProcess;
import dev.lattice.loadgen.workload.SdkLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs {@link SdkClient}s on one build of the TypeScript SDK. */
final class SdkProcess extends ClientProcess {
    private final List<SdkClient> clients = new ArrayList<>();
    private final List<String> users = new ArrayList<>();

    /** @param build one of {@link SdkLoad#listBuilds} */
    SdkProcess(GeneratorLoop loop, String build) throws IOException {
        super(
                loop,
                build,
                "web/client/bench/sdk-process",
                listArguments(loop.plan.workload().sdk(), build));
    }

    /** Returns the client's index in this process. */
    int addClient(SdkClient client) {
        clients.add(client);
        return clients.size() - 1;
    }

    String getUser(int userIndex) {
        return users.get(userIndex);
    }

    @Override
    int countClients() {
        return clients.size();
    }

    @Override
    void handleReport(String type, JsonNode report) {
        if (type.equals("user")) {
            users.add(report.required("user").asText());
        } else {
            clients.get(report.required("index").asInt()).handleReport(type, report);
        }
    }

    private static List<String> listArguments(SdkLoad sdk, String build) {
        String directory = build.equals(SdkLoad.SDK) ? sdk.directory() : sdk.referenceDirectory();
        Path entryFile = (directory == null ? NodeProcess.getHomeDirectory() : Path.of(directory))
                .resolve("web/client/dist/node.js")
                .toAbsolutePath();
        if (!Files.exists(entryFile)) {
            throw new IllegalArgumentException(
                    "The " + build + " must be built in a source checkout; there is no " + entryFile);
        }
        return sdk.maxWorkPerEntry() > 0
                ? List.of(entryFile.toString(), "--count-work")
                : List.of(entryFile.toString());
    }
}
