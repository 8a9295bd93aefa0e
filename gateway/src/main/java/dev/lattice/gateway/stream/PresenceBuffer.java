package dev.lattice.gateway.stream;

import dev.lattice.gateway.routing.Subscription;
import dev.lattice.protocol.Participant;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The selections of one document that changed since they were last sent. Only a client's latest one is kept. */
final class PresenceBuffer {
    private static final int MAX_PARTICIPANT_COUNT = 1_024;

    private record ClientKey(String user, String clientId) {}

    private record Update(byte[] participant, boolean local) {}

    private final Map<ClientKey, Update> updates = new LinkedHashMap<>();

    boolean isEmpty() {
        return updates.isEmpty();
    }

    void addLocal(Participant participant) {
        addUpdate(participant, new Update(participant.toBytes(), true));
    }

    void addRemote(byte[] encodedParticipant) {
        addUpdate(Participant.readFrom(new ByteReader(encodedParticipant)), new Update(encodedParticipant, false));
    }

    /** Forwards the local updates to the owner, and returns the message with all updates for local readers. */
    byte[] drain(Subscription subscription) {
        List<byte[]> localParticipants = updates.values().stream()
                .filter(Update::local)
                .map(Update::participant)
                .toList();
        if (!localParticipants.isEmpty()) {
            subscription.sendPresence(localParticipants);
        }
        var message = new ServerMessage.Presence(
                updates.values().stream().map(Update::participant).toList());
        updates.clear();
        return message.toBytes();
    }

    private void addUpdate(Participant participant, Update update) {
        if (updates.size() < MAX_PARTICIPANT_COUNT) {
            updates.put(new ClientKey(participant.user(), participant.clientId()), update);
        }
    }
}
