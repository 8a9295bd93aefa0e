package dev.lattice.cli.admin;

import dev.lattice.protocol.cluster.NodeIntent;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "drain",
        description = "Moves every replica off a sequencer, until `admin activate`. A restart needs no drain.")
final class DrainCommand implements Callable<Integer> {
    @Mixin
    private NodeEvacuation evacuation;

    @Override
    public Integer call() throws IOException, InterruptedException {
        evacuation.evacuateNode(NodeIntent.Action.DRAIN);
        return 0;
    }
}
