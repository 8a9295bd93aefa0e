package dev.lattice.gateway.stream;

import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Passes each change of a document's comments to the sessions that may read its side, and nothing of it to any other. */
final class StreamComments {
    private static final byte[] LIST_REQUEST = new ServerMessage.CommentsChanged().toBytes();

    /** The sides that have had a thread. */
    private final Set<String> sides = new HashSet<>();

    void handleChange(OwnerMessage.CommentsChanged changed, Stream<ClientSession> sessions) {
        sides.add(changed.side());
        byte[] message =
                changed.threads().length == 0 ? LIST_REQUEST : new ServerMessage.Comments(changed.threads()).toBytes();
        sessions.filter(session -> listReadableSides(session).contains(changed.side()))
                .toList()
                .forEach(session -> session.sendControl(mayReadThreads(session, changed) ? message : LIST_REQUEST));
    }

    /** Tells a session that has opened, or has changed its side, to list the comments if it may read any. */
    void announceComments(ClientSession session) {
        if (listReadableSides(session).stream().anyMatch(sides::contains)) {
            session.sendControl(LIST_REQUEST);
        }
    }

    /** The owner omits from a list the threads whose text was deleted by {@code historyFrom}. */
    private static boolean mayReadThreads(ClientSession session, OwnerMessage.CommentsChanged changed) {
        return changed.firstAbsentSeq() == 0 || session.getGrant().getFirstAttributedSeq() < changed.firstAbsentSeq();
    }

    private static List<String> listReadableSides(ClientSession session) {
        return CommentThread.listReadableSides(session.getGrant().side());
    }
}
