package dev.lattice.sequencer.link;

import dev.lattice.protocol.link.DocumentActivity;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** The gateways of this sequencer as operators see them: which have vanished, and what each knows about a document. */
public final class GatewayRoster {
    /** A gateway that is lost for good must not keep the cluster unhealthy forever. */
    private static final long VANISHED_NANOS = TimeUnit.MINUTES.toNanos(15);

    private static final long INSPECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Inspection(
            Map<LiveSession, String> awaitedGateways,
            List<DocumentActivity> answers,
            BiConsumer<List<DocumentActivity>, List<String>> onDone) {}

    private final EventLoop loop;
    private final Map<LiveSession, GatewayIdentity> identities = new LinkedHashMap<>();
    private final Map<String, Long> vanishedAtNanos = new TreeMap<>();
    private final Map<Long, Inspection> inspections = new HashMap<>();
    private long lastInspectionId;

    public GatewayRoster(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the gateways that have lately lost a link to this node without announcing a stop, and have opened none since. */
    public List<String> listVanishedGateways() {
        vanishedAtNanos.values().removeIf(nanos -> loop.getNanoTime() - nanos > VANISHED_NANOS);
        return List.copyOf(vanishedAtNanos.keySet());
    }

    /** Asks every gateway about a document. {@code onDone} receives the answers, and the IDs of the gateways that gave none. */
    public void inspectDocument(
            String documentId, long maxAgeMillis, BiConsumer<List<DocumentActivity>, List<String>> onDone) {
        long inspectionId = ++lastInspectionId;
        var inspection = new Inspection(new LinkedHashMap<>(), new ArrayList<>(), onDone);
        inspections.put(inspectionId, inspection);
        identities.forEach((session, identity) -> {
            inspection.awaitedGateways().put(session, identity.gatewayId());
            session.sendMessage(new OwnerMessage.Inspect(inspectionId, documentId, maxAgeMillis));
        });
        loop.schedule(INSPECTION_TIMEOUT_NANOS, () -> finishInspection(inspectionId));
    }

    void handleMessage(LiveSession session, GatewayMessage message) {
        if (message instanceof GatewayMessage.Hello hello) {
            identities.put(session, hello.identity());
            vanishedAtNanos.remove(hello.identity().gatewayId());
        } else if (message instanceof GatewayMessage.Goodbye) {
            identities.remove(session);
        } else if (message instanceof GatewayMessage.Inspected answer) {
            Inspection inspection = inspections.get(answer.inspectionId());
            if (inspection != null && inspection.awaitedGateways().remove(session) != null) {
                inspection.answers().add(answer.activity());
                if (inspection.awaitedGateways().isEmpty()) {
                    finishInspection(answer.inspectionId());
                }
            }
        }
    }

    void removeSession(LiveSession session) {
        GatewayIdentity identity = identities.remove(session);
        if (identity != null
                && identities.values().stream()
                        .noneMatch(other -> other.gatewayId().equals(identity.gatewayId()))) {
            vanishedAtNanos.put(identity.gatewayId(), loop.getNanoTime());
        }
    }

    private void finishInspection(long inspectionId) {
        Inspection inspection = inspections.remove(inspectionId);
        if (inspection != null) {
            List<String> silentIds = inspection.awaitedGateways().values().stream()
                    .distinct()
                    .sorted()
                    .toList();
            inspection.onDone().accept(inspection.answers(), silentIds);
        }
    }
}
