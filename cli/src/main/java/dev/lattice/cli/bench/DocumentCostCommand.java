package dev.lattice.cli.bench;

import dev.lattice.loadgen.cost.DocumentCostProbe;
import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.Target;
import dev.lattice.loadgen.measure.LatencySummary;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "document-cost",
        description = "Times opens, edits and a catch-up on one document of a running cluster.")
final class DocumentCostCommand implements Callable<Integer> {
    private static final int TIMED_EDIT_COUNT = 1000;

    @Mixin
    private TargetOptions targetOptions;

    @Option(names = "--document-id", required = true, paramLabel = "ID", description = "Created unless it exists.")
    private String documentId;

    @Option(names = "--characters", paramLabel = "N", description = "The length of a new document.")
    private int characters = 33_000;

    @Option(names = "--add-edits", paramLabel = "N", description = "Extends the history, and times a catch-up over it.")
    private long addedEditCount;

    @Override
    public Integer call() throws IOException {
        if (characters < 1 || addedEditCount < 0) {
            throw new IllegalArgumentException(
                    "--characters=%d must be positive, and --add-edits=%d must not be negative"
                            .formatted(characters, addedEditCount));
        }
        Target target = targetOptions.createTarget(targetOptions.openLocalCluster());
        new GatewayApi(target).createDocument(documentId, characters);
        try (var probe = new DocumentCostProbe(target, documentId)) {
            System.out.printf("First open: %d ms%n", probe.measureOpen().toMillis());
            System.out.printf("Second open: %d ms%n", probe.measureOpen().toMillis());
            LatencySummary edits = probe.measureEdits(TIMED_EDIT_COUNT);
            System.out.printf(
                    Locale.ROOT,
                    "One edit at a time: p50 %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
                    edits.p50Millis(),
                    edits.p99Millis(),
                    edits.maxMillis());
            if (addedEditCount > 0) {
                DocumentCostProbe.HistoryTimes times = probe.extendHistory(addedEditCount);
                System.out.printf(
                        "%d more edits: written in %d ms, received by a stalled reader in %d ms%n",
                        addedEditCount,
                        times.write().toMillis(),
                        times.catchUp().toMillis());
            }
        }
        return 0;
    }
}
