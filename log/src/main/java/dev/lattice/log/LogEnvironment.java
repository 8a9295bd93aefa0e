package dev.lattice.log;

import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.storage.CrashMarker;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.KeyValueStore;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * Everything that the log uses outside itself.
 *
 * @param address the {@code host:port} at which other nodes reach {@code network}
 * @param journalExecutor one thread, used only for {@code journal}
 * @param applyExecutor one thread that performs all writes to {@code store}, in submission order
 * @param readExecutor several threads for reads of {@code store}
 */
public record LogEnvironment(
        String nodeId,
        String address,
        String zone,
        String cell,
        EventLoop loop,
        Network network,
        MetadataStore metadata,
        Journal journal,
        KeyValueStore store,
        CrashMarker crashMarker,
        BackgroundExecutor journalExecutor,
        BackgroundExecutor applyExecutor,
        BackgroundExecutor readExecutor,
        MeterRegistry metrics) {
    public ClusterLevel getClusterLevel() {
        return network.getClusterLevel();
    }
}
