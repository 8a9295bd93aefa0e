package dev.lattice.coordination;

import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.NodeIntent.Action;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A sequencer as an observer of the coordinators sees it.
 *
 * @param status its latest report, which is out of date unless the node is live; null if it never reported
 */
public record NodeView(NodeRecord record, @Nullable NodeStatus status, Action action, Liveness liveness) {
    /** A node reports every 2 s, so this allows for a lost report and a reconnection. */
    public static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(6);

    /** What the timing of a node's reports shows. */
    public enum Liveness {
        STABLE,
        /** It reports, but restarted, was unavailable or was degraded a short time ago. */
        RECOVERING,
        SILENT,
        /** It has been silent, or without a working disk, for so long that its replicas are replaced. */
        GONE
    }

    public static NodeView fromRecords(
            NodeRecord record,
            @Nullable Versioned<NodeStatus> status,
            @Nullable Versioned<NodeIntent> intent,
            Liveness liveness) {
        return new NodeView(
                record,
                status == null ? null : status.value(),
                intent == null ? Action.ACTIVE : intent.value().action(),
                liveness);
    }

    public String getId() {
        return record.nodeId();
    }

    public boolean isLive() {
        return liveness == Liveness.STABLE || liveness == Liveness.RECOVERING;
    }

    /** Returns the status if the node is live. */
    public Optional<NodeStatus> getLiveStatus() {
        return Optional.ofNullable(isLive() ? status : null);
    }

    /** Returns whether the node is live, is not shutting down, and has a working disk. */
    public boolean isWorking() {
        return getLiveStatus()
                .filter(current -> current.diskHealthy() && !current.stopping())
                .isPresent();
    }

    /** Returns whether the node may be given more replicas or ownership. */
    public boolean acceptsShards() {
        return isWorking() && liveness == Liveness.STABLE && action == Action.ACTIVE;
    }
}
