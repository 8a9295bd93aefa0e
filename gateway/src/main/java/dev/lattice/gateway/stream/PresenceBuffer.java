package dev.lattice.gateway.stream;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Participant;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Encoded participants that changed since they were last sent. Only a client's latest state is kept. */
final class PresenceBuffer {
    private final Map<Participant.Key, byte[]> participants = new LinkedHashMap<>(2);

    /** Returns PRESENCE messages of about {@link Limits#PART_BYTES} each, which a slow link delivers without a timeout. */
    static List<byte[]> encodeMessages(List<byte[]> participants, boolean isCompleteList) {
        List<byte[]> messages = new ArrayList<>(1);
        int end = 0;
        do {
            int start = end;
            for (int byteCount = 0; end < participants.size() && byteCount < Limits.PART_BYTES; end++) {
                byteCount += participants.get(end).length;
            }
            messages.add(new ServerMessage.Presence(
                            participants.subList(start, end),
                            isCompleteList && start == 0,
                            isCompleteList && end == participants.size())
                    .toBytes());
        } while (end < participants.size());
        return messages;
    }

    boolean isEmpty() {
        return participants.isEmpty();
    }

    void addParticipant(byte[] participant) {
        participants.put(Participant.readFrom(new ByteReader(participant)).getKey(), participant);
    }

    List<byte[]> copyParticipants() {
        return List.copyOf(participants.values());
    }

    void clear() {
        participants.clear();
    }
}
