package dev.lattice.cli.bench;

import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.Preloader;
import dev.lattice.loadgen.workload.Workload;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "preload", description = "Creates the stored documents of a workload. Safe to repeat.")
final class PreloadCommand implements Callable<Integer> {
    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private PartOptions part;

    @Option(names = "--concurrency", description = "Requests in flight. Default: 64, or fewer if --count is above 16.")
    private @Nullable Integer requestedConcurrency;

    @Override
    public Integer call() throws IOException, InterruptedException {
        part.validate();
        int concurrency = Objects.requireNonNullElse(requestedConcurrency, Preloader.computeConcurrency(part.count));
        if (concurrency < 1 || concurrency > 1024) {
            throw new IllegalArgumentException("--concurrency=" + concurrency + " must be between 1 and 1024");
        }
        Workload workload = workloadOptions.createBuilder().build();
        var api = new GatewayApi(targetOptions.createTarget(targetOptions.openLocalCluster()));
        new Preloader(api, workload.stored()).preloadPart(part.index, part.count, concurrency, System.err::println);
        return 0;
    }
}
