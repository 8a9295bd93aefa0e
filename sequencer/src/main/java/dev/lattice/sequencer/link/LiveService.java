package dev.lattice.sequencer.link;

import dev.lattice.protocol.cluster.ResumeKeyRecord;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.Network;
import dev.lattice.sequencer.shard.DocumentLog;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Accepts the live links of gateways, and keeps them supplied with probes and the shard map. */
public final class LiveService {
    static final long TICK_MILLIS = 125;

    final ServiceContext context;
    final SequencerHealth health;
    final GatewayRoster gateways;
    private final Set<LiveSession> sessions = new LinkedHashSet<>();
    private final Map<DocumentLog, Topic> topics = new HashMap<>();
    private OwnerMessage.@Nullable ResumeKey resumeKey;

    public LiveService(ServiceContext context, SequencerHealth health, GatewayRoster gateways) {
        this.context = context;
        this.health = health;
        this.gateways = gateways;
    }

    public void start(Network network) {
        context.directory().startWatching(this::broadcastMessage);
        context.revocations()
                .startWatching(() -> sessions.forEach(LiveSession::sendMissingRevocations), this::broadcastMessage);
        context.shards()
                .setRecentCommitListener(documentId -> broadcastMessage(new OwnerMessage.DocumentChanged(documentId)));
        network.listen(Network.Service.LIVE, link -> new LiveSession(this, link));
        health.start();
        scheduleTick();
    }

    public void setResumeKey(Versioned<ResumeKeyRecord> stored) {
        var key = new OwnerMessage.ResumeKey(
                stored.version(), HexFormat.of().parseHex(stored.value().hexSecret()));
        resumeKey = key;
        // A session that awaits its HELLO has received the previous key.
        List.copyOf(sessions).forEach(session -> session.sendMessage(key));
    }

    void addSession(LiveSession session) {
        sessions.add(session);
        if (resumeKey != null) {
            session.sendMessage(resumeKey);
        }
    }

    void removeSession(LiveSession session) {
        sessions.remove(session);
        health.removeSession(session);
        gateways.removeSession(session);
    }

    Topic getTopic(DocumentLog document) {
        return topics.computeIfAbsent(document, key -> {
            var topic = new Topic(document, context, () -> topics.remove(document));
            document.addListener(topic);
            return topic;
        });
    }

    private void broadcastMessage(OwnerMessage message) {
        sessions.stream().filter(LiveSession::hasReceivedHello).forEach(session -> session.sendMessage(message));
    }

    private void scheduleTick() {
        context.loop().schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), () -> {
            context.directory().refreshServedRoutes();
            List.copyOf(sessions).forEach(LiveSession::handleTick);
            health.announceLiveGateways();
            scheduleTick();
        });
    }
}
