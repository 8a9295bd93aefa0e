package dev.lattice.simulation.cluster;

import dev.lattice.gateway.GatewayCore;
import dev.lattice.gateway.GatewayEnvironment;
import dev.lattice.gateway.GatewaySettings;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.catalog.Catalog;
import dev.lattice.gateway.common.GatewayMetrics;
import dev.lattice.gateway.stream.UploadStore;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.runtime.budget.FairQueue;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.runtime.budget.TaskQueue;
import dev.lattice.testkit.SimulatedProcess;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's machine. A token is {@code USER} or {@code USER/ROLE}, for every document. The default role is editor, or suggester for a
 * user with the prefix {@code suggester-}.
 */
public final class GatewayHost extends Host {
    private static final long BUDGET_BYTES = 96 << 20;
    private static final Duration DRAIN_DURATION = Duration.ofSeconds(1);
    private static final byte[] RESUME_SECRET =
            "the resume secret of simulated gateways".getBytes(StandardCharsets.UTF_8);

    private final String zone;
    private @Nullable GatewayCore core;

    GatewayHost(SimulatedCluster cluster, String name, String cell, String zone) {
        super(cluster, name, cell);
        this.zone = zone;
    }

    public String getZone() {
        return zone;
    }

    public URI getUrl() {
        return URI.create("ws://" + getName());
    }

    public boolean isReady() {
        return isRunning() && getCore().isReady();
    }

    public boolean isDegraded() {
        return isRunning() && getCore().getHealth().isDegraded();
    }

    /** Returns the gateways that this one would recommend. */
    public List<String> listHealthyGatewayIds() {
        return getCore().getHealth().listHealthyGateways().stream()
                .map(GatewayIdentity::gatewayId)
                .toList();
    }

    /** Sends what the HTTP API sends for a request. {@code callback} is never called if the process ends first. */
    public void sendRequest(String documentId, DocumentRequest request, Consumer<DocumentResponse> callback) {
        execute(() -> getCore().getRequests().send(documentId, request, callback));
    }

    /** Revokes tokens as the HTTP API does. */
    public void revokeTokens(DocumentRequest.Revoke request, Consumer<DocumentResponse> callback) {
        execute(() ->
                getCore().getRevocationClient().revokeTokens(Job.createUnmetered(Job.NO_USER), request, callback));
    }

    /** Calls the catalog as the HTTP API does. {@code callback} is never called if the process ends first. */
    public <T> void callCatalog(
            Function<Catalog, CompletableFuture<T>> call, BiConsumer<@Nullable T, @Nullable Throwable> callback) {
        execute(() -> {
            GatewayCore running = getCore();
            if (running.getRevocations().isLoaded() && running.getClusterLevel().isEnabled(Feature.CATALOG)) {
                var unused = CompletableFuture.completedFuture(running.getCatalog())
                        .thenCompose(call)
                        .whenComplete(callback);
            }
        });
    }

    @Override
    void startProgram(SimulatedProcess process) {
        var budget = new MemoryBudget(BUDGET_BYTES);
        var newCore = new GatewayCore(
                new GatewayEnvironment(
                        process,
                        cluster.getNetwork().attachProcess(process),
                        process.createExecutor(),
                        new TaskQueue(process, process.createExecutor(), new FairQueue(2, 1)),
                        new GatewayMetrics(cluster.getContext().getMetrics()),
                        budget,
                        new UploadStore(budget)),
                new GatewaySettings(
                        cluster.usesCells()
                                ? new GatewayIdentity(getName(), getCell(), getUrl().toString(), zone)
                                : new GatewayIdentity(getName()),
                        cluster.getSequencers().stream().map(Host::getName).toList(),
                        GatewayHost::parseToken,
                        RESUME_SECRET,
                        cluster.getSettings().userLimits()));
        core = newCore;
        newCore.start();
        cluster.getNetwork().acceptLinks(process, SimulatedWebSockets.PORT, link -> new GatewaySocket(newCore, link));
    }

    @Override
    void stopProgram(Runnable onStopped) {
        getCore().drain(DRAIN_DURATION.toNanos(), onStopped);
    }

    private static Grant parseToken(String token) {
        String[] parts = token.split("/", 2);
        String user = parts[0];
        Role defaultRole = user.startsWith("suggester-") ? Role.SUGGESTER : Role.EDITOR;
        Role role = parts.length == 1 ? defaultRole : Role.valueOf(parts[1].toUpperCase(Locale.ROOT));
        return new Grant(user, user, Grant.ALL_DOCUMENTS, role, false, Long.MAX_VALUE, 0, 0);
    }

    private GatewayCore getCore() {
        return Objects.requireNonNull(core);
    }
}
