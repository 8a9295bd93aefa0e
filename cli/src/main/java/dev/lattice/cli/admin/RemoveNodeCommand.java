package dev.lattice.cli.admin;

import dev.lattice.protocol.cluster.NodeIntent;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "remove-node",
        description = "Rebuilds the replicas of a running or dead sequencer elsewhere, and stops listing it.")
final class RemoveNodeCommand implements Callable<Integer> {
    @Mixin
    private NodeEvacuation evacuation;

    @Override
    public Integer call() throws IOException, InterruptedException {
        evacuation.evacuateNode(NodeIntent.Action.REMOVE);
        return 0;
    }
}
