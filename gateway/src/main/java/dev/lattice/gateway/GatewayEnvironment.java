package dev.lattice.gateway;

import dev.lattice.gateway.common.GatewayMetrics;
import dev.lattice.gateway.stream.UploadStore;
import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.runtime.budget.TaskQueue;

/**
 * What a {@link GatewayCore} runs on.
 *
 * @param tokenExecutor runs the {@link TokenVerifier}
 * @param maskQueue hides deleted text in the entries that resuming clients have missed
 */
public record GatewayEnvironment(
        EventLoop loop,
        Network network,
        BackgroundExecutor tokenExecutor,
        TaskQueue maskQueue,
        GatewayMetrics metrics,
        MemoryBudget budget,
        UploadStore uploads) {}
