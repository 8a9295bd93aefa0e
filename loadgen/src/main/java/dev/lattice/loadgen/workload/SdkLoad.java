package dev.lattice.loadgen.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The typists and readers that run on the TypeScript SDK, in Node.js processes.
 *
 * @param directory a checkout whose SDK is built; null for this one
 * @param referenceDirectory another, whose SDK runs the same share again, and whose CPU per entry is the limit
 * @param checksCost whether CPU per entry and memory must be flat, which holds only under a constant load
 * @param maxWorkPerEntry if positive, the SDK's executed functions and blocks are counted, which slows it down
 */
public record SdkLoad(
        double share,
        int clientsPerProcess,
        @Nullable String directory,
        @Nullable String referenceDirectory,
        boolean checksCost,
        int maxWorkPerEntry) {
    public static final String SDK = "SDK";
    public static final String REFERENCE_SDK = "reference SDK";

    public SdkLoad {
        Ranges.require("sdk.share", share, 0, referenceDirectory == null ? 1 : 0.5);
        Ranges.require("sdk.clientsPerProcess", clientsPerProcess, 1, 10_000);
        Ranges.require("sdk.maxWorkPerEntry", maxWorkPerEntry, 0, 1e9);
    }

    /** Returns the names under which the builds' clients are reported. */
    public List<String> listBuilds() {
        return share == 0 ? List.of() : referenceDirectory == null ? List.of(SDK) : List.of(SDK, REFERENCE_SDK);
    }

    /** Returns how many of the first {@code clientCount} typists and readers run on any build. */
    public int countClients(int clientCount) {
        return (int) Math.round(clientCount * share * listBuilds().size());
    }
}
