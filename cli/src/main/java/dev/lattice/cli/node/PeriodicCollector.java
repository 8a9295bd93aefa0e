package dev.lattice.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * Starts a concurrent G1 cycle at a fixed interval. G1 itself marks the old generation, and resizes the heap, only when
 * the committed heap is nearly full, so a node would fill the heap of its largest burst with garbage and never return it.
 * {@code G1PeriodicGCInterval} does not help: every young collection restarts that timer. See journal/soak.md.
 */
final class PeriodicCollector {
    private PeriodicCollector() {}

    /** Returns false, and starts nothing, if {@link System#gc} would be a full collection, which can outlast a lease. */
    static boolean startIfConcurrent(Duration interval) {
        var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        boolean isConcurrent = diagnostics != null
                && Stream.of("UseG1GC", "ExplicitGCInvokesConcurrent")
                        .allMatch(name -> Boolean.parseBoolean(
                                diagnostics.getVMOption(name).getValue()));
        if (isConcurrent) {
            var thread = new Thread(() -> runCycles(interval), "periodic-collector");
            thread.setDaemon(true);
            thread.start();
        }
        return isConcurrent;
    }

    private static void runCycles(Duration interval) {
        try {
            while (true) {
                Thread.sleep(interval.toMillis());
                System.gc();
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        }
    }
}
