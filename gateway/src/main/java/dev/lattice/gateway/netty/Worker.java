package dev.lattice.gateway.netty;

import dev.lattice.gateway.GatewayCore;
import dev.lattice.gateway.common.GatewayMetrics;
import dev.lattice.gateway.http.ConversionQueues;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.runtime.netty.NettyEventLoop;
import java.time.Duration;

/** One event loop of a {@link GatewayServer}, with everything that its connections use. */
record Worker(
        NettyEventLoop loop,
        GatewayCore core,
        HttpApi api,
        ConversionQueues conversions,
        FrameBuffer frameBuffer,
        MemoryBudget budget,
        HttpStreams httpStreams,
        OriginPolicy origins,
        PublicResources resources,
        GatewayMetrics metrics,
        Duration exchangeTimeout) {}
