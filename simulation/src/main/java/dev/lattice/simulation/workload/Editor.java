package dev.lattice.simulation.workload;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.ClientStatus;
import dev.lattice.ot.Document;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.ScheduleSettings;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.cluster.SimulatedCluster;
import dev.lattice.simulation.cluster.SimulatedWebSockets;
import dev.lattice.testkit.SimulatedProcess;
import java.net.URI;
import java.util.List;

/** A user on a machine of its own, who types in bursts over a WebSocket. */
public final class Editor {
    private static final int BURST_DIVISOR = 40;

    private final ScheduleContext context;
    private final ScheduleSettings settings;
    private final EditGenerator generator;
    private final DocumentHistory history;
    private final SimulatedProcess process;
    private final SimulatedCluster cluster;
    private EditorSession session;
    private boolean typing = true;
    private boolean readingPaused;
    private long readingResumedNanos;

    Editor(SimulatedCluster cluster, EditGenerator generator, DocumentHistory history, String name) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.settings = cluster.getSettings();
        this.generator = generator;
        this.history = history;
        process = new SimulatedProcess(context.getSimulation(), name);
        session = new EditorSession(context, createEnvironment(cluster, process), history, name);
    }

    /** A session knows the gateways that exist when it opens. */
    private static ClientEnvironment createEnvironment(SimulatedCluster cluster, SimulatedProcess process) {
        List<URI> gatewayUrls =
                cluster.getGateways().stream().map(GatewayHost::getUrl).toList();
        return new ClientEnvironment(
                process,
                new SimulatedWebSockets(cluster.getNetwork(), process),
                ClientSettings.forGateways(gatewayUrls)
                        .withWindowSize(cluster.getSettings().windowSize())
                        .withPresenceTracking());
    }

    /** Returns whether the editor uses a gateway in the cell of its document's owner, or knows no healthy one there. */
    public boolean isRouted() {
        List<String> gatewayNames = cluster.listCellGateways(history.getDocumentId()).stream()
                .filter(gateway -> gateway.isReady() && session.knowsGateway(gateway.getUrl()))
                .map(GatewayHost::getName)
                .toList();
        return gatewayNames.isEmpty() || gatewayNames.contains(getGatewayName());
    }

    public int countReturnDelayDoublings() {
        return session.countReturnDelayDoublings();
    }

    public String getName() {
        return process.getHost();
    }

    public void setTyping(boolean typing) {
        this.typing = typing;
    }

    public void setReadingPaused(boolean paused) {
        readingPaused = paused;
        readingResumedNanos = context.getNanoTime();
        session.client.setReadingPaused(paused);
    }

    /** Does nothing before the content has arrived. */
    public void pasteText(int length) {
        pasteText("x".repeat(length));
    }

    public void pasteText(String text) {
        if (session.client.canSubmit()) {
            session.submitEdit(generator.createPaste(history, session.copy.getDocument(), text));
        }
    }

    /** Returns the host of the editor's gateway, or an empty string while it is offline. */
    public String getGatewayName() {
        URI url = session.client.getGatewayUrl();
        return url == null ? "" : url.getHost();
    }

    /** Returns since when this editor has waited for something, or {@code Long.MAX_VALUE}. Not reading is no wait. */
    public long getOutstandingSinceNanos() {
        return readingPaused ? Long.MAX_VALUE : Math.max(readingResumedNanos, session.getOutstandingSinceNanos());
    }

    public String describeState() {
        return "%s document=%s status=%s gateway=%s seq=%d committedSeq=%d pendingEditCount=%d"
                .formatted(
                        getName(),
                        history.getDocumentId(),
                        session.client.getStatus(),
                        session.client.getGatewayUrl(),
                        session.client.getSeq(),
                        history.getCommittedSeq(),
                        session.client.getPendingEditCount());
    }

    void start() {
        session.client.open();
        scheduleAction();
    }

    String getDocumentId() {
        return history.getDocumentId();
    }

    boolean isConnected() {
        return session.client.getStatus() != ClientStatus.OFFLINE && !session.hasGenerationMismatch();
    }

    /** Checks that every edit is acknowledged and that the copy equals the stored document. */
    void checkConvergence() {
        if (session.hasGenerationMismatch()
                || session.client.getPendingEditCount() > 0
                || session.client.getSeq() != history.getCommittedSeq()) {
            throw new AssertionError("A copy has not converged: " + describeState());
        }
        history.checkContent(
                history.getCommittedSeq(), session.copy.getDocument().toDelta());
    }

    private void scheduleAction() {
        // Half of the edits follow so closely that they are pipelined.
        long limitNanos = 4
                * settings.keystrokeInterval().toNanos()
                / (context.getRandom().nextBoolean() ? 1 : BURST_DIVISOR);
        process.schedule(context.getRandom().nextLong(limitNanos), () -> {
            if (session.hasGenerationMismatch()) {
                reopenDocument();
            } else if (typing && session.client.canSubmit()) {
                performAction();
            }
            scheduleAction();
        });
    }

    private void performAction() {
        switch (context.getRandom().nextInt(settings.erraticEditors() ? 0 : 3, 150)) {
            case 0 -> session.submitEdit(generator.createInvalidEdit());
            case 1 -> session.client.reconnect();
            case 2 -> reopenDocument();
            case 3, 4, 5 -> session.client.getPresence().setSelection(0, session.client.getLength() - 1);
            default -> session.submitEdit(createEdit());
        }
    }

    private EditGenerator.GeneratedEdit createEdit() {
        Document content = session.copy.getDocument();
        return session.client.followsOwnTyping(session.getCaret())
                ? generator.createEditAtCaret(history, content, session.getCaret())
                : generator.createEdit(history, content);
    }

    /** Closes the document, whatever is unsaved, and opens it again. */
    public void reopenDocument() {
        if (session.hasGenerationMismatch() && !cluster.wasRecovered(history.getDocumentId())) {
            throw new AssertionError("user=" + getName() + " got generation_mismatch without a forced recovery");
        }
        session.client.close();
        session = new EditorSession(context, createEnvironment(cluster, process), history, getName());
        session.client.setReadingPaused(readingPaused);
        session.client.open();
    }
}
