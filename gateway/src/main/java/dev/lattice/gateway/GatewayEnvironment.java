package dev.lattice.gateway;

import dev.lattice.gateway.common.GatewayMetrics;
import dev.lattice.gateway.stream.UploadStore;
import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.budget.MemoryBudget;

/**
 * What a {@link GatewayCore} runs on.
 *
 * @param tokenExecutor runs the {@link TokenVerifier}
 */
public record GatewayEnvironment(
        EventLoop loop,
        Network network,
        BackgroundExecutor tokenExecutor,
        GatewayMetrics metrics,
        MemoryBudget budget,
        UploadStore uploads) {}
