package dev.lattice.cli.local;

import dev.lattice.loadgen.site.SiteRelay;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** One relay process. */
@Command(name = "relay", hidden = true, description = "Runs one relay between the sites of a local cluster.")
final class SiteRelayCommand implements Callable<Integer> {
    @Mixin
    private ClusterCommand.DirectoryOption directory;

    @Parameters(paramLabel = "INDEX")
    private int relayIndex;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalClusterSpec spec = LocalCluster.open(directory.dataDirectory).getSpec();
        try (var relay = new SiteRelay()) {
            relay.requestRealTimePriority();
            SiteLayout.listRoutes(spec).forEach(relay::addRoute);
            LinkControlServer.startServer(spec, relayIndex, relay.getLinks());
            new CountDownLatch(1).await();
        }
        return 0;
    }
}
