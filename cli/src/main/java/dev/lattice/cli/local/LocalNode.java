package dev.lattice.cli.local;

import java.util.Optional;

/**
 * A node of a local cluster, as cluster.json lists it.
 *
 * @param pid of its latest start, or 0 before the first
 * @param monitoringUrl the base of /healthz, /readyz and /metrics
 */
public record LocalNode(String id, String role, long pid, String dataDir, String monitoringUrl) {
    /** Returns the running process. A process that merely reuses the ID does not count. */
    public Optional<ProcessHandle> findProcess() {
        return pid == 0
                ? Optional.empty()
                : ProcessHandle.of(pid)
                        .filter(process ->
                                process.info().commandLine().orElse("").contains(createProcessLabel(dataDir)));
    }

    static String createProcessLabel(String dataDirectory) {
        return "-Dlattice.node=" + dataDirectory + "/";
    }
}
