package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What one client received. It fails on a gap or a duplicate, and on entries before the snapshot is complete. */
public final class ReceivedStream {
    public final List<ServerMessage> messages = new ArrayList<>();
    public final List<byte[]> entries = new ArrayList<>();
    final ByteWriter snapshot = new ByteWriter();
    final ByteWriter page = new ByteWriter();
    private boolean snapshotPending;
    private long seq;

    public ReceivedStream(long resumeSeq) {
        seq = resumeSeq;
    }

    public void addMessage(byte[] webSocketMessage) {
        for (var reader = new ByteReader(webSocketMessage); reader.hasRemaining(); ) {
            ServerMessage message = Objects.requireNonNull(ServerMessage.readFrom(reader));
            messages.add(message);
            if (message instanceof ServerMessage.Opened opened) {
                snapshotPending = opened.sendsSnapshot();
            } else if (message instanceof ServerMessage.Snapshot part) {
                snapshotPending = snapshot.writeRaw(part.part()).size() < part.totalBytes();
                seq = snapshotPending ? seq : part.seq();
            } else if (message instanceof ServerMessage.Edits edits) {
                assertThat(snapshotPending).isFalse();
                assertThat(edits.firstSeq()).isEqualTo(seq + 1);
                entries.addAll(edits.entries());
                seq += edits.entries().size();
            } else if (message instanceof ServerMessage.EditsPart part) {
                assertThat(part.offset()).isEqualTo(page.size());
                if (page.writeRaw(part.part()).size() == part.totalBytes()) {
                    addMessage(page.toByteArray());
                    page.clear();
                }
            } else if (message instanceof ServerMessage.Heartbeat heartbeat) {
                assertThat(heartbeat.seq()).isEqualTo(seq);
            }
        }
    }

    public long getSeq() {
        return seq;
    }

    /** Returns the snapshot with the entries applied. */
    public String getText() {
        Document document = Document.fromContent(DeltaCodec.decode(snapshot.toByteArray()));
        entries.forEach(entry -> document.applyAccepted(
                DeltaCodec.decode(Entry.readFrom(new ByteReader(entry)).delta())));
        return document.getText();
    }

    public <T extends ServerMessage> List<T> getAll(Class<T> type) {
        return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }

    public <T extends ServerMessage> T getLast(Class<T> type) {
        List<T> matches = getAll(type);
        assertThat(matches).as("%s among %s", type.getSimpleName(), messages).isNotEmpty();
        return matches.get(matches.size() - 1);
    }

    public String getErrorCode() {
        return getLast(ServerMessage.Failure.class).code();
    }
}
