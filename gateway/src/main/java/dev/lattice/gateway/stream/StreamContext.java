package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.Authenticator;
import dev.lattice.gateway.auth.ResumeTokens;
import dev.lattice.gateway.auth.RevocationList;
import dev.lattice.gateway.auth.UserQuotas;
import dev.lattice.gateway.common.GatewayMetrics;
import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.gateway.latency.LatencyMonitor;
import dev.lattice.gateway.routing.ClientRoutes;
import dev.lattice.gateway.routing.RequestClient;
import dev.lattice.gateway.routing.Subscriptions;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.runtime.budget.TaskQueue;
import dev.lattice.runtime.health.BatchDelay;

/** What the sessions and documents of one event loop share. */
public record StreamContext(
        EventLoop loop,
        TimerWheel wheel,
        Subscriptions subscriptions,
        RequestClient requests,
        Authenticator authenticator,
        RevocationList revocations,
        UserQuotas quotas,
        ResumeTokens resumeTokens,
        GatewayMetrics metrics,
        ClusterLevel clusterLevel,
        ClientRoutes routes,
        BatchDelay batchDelay,
        MemoryBudget budget,
        TaskQueue maskQueue,
        UploadStore uploads,
        LatencyMonitor latency) {}
