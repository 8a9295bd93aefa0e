package dev.lattice.conflict;

import dev.lattice.conflict.SafetyOracle.UserAction;
import dev.lattice.conflict.SimulatedOwner.Submission;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The part of an SDK that sends, transforms, composes and declares edits, as docs/integrators/protocol.md describes it. */
final class SimulatedClient {
    private static final long REACTION_MILLIS = 1000;

    /** Is told of each remote entry before it applies. */
    interface Listener {
        /** {@code local} applies to the screen. */
        void handleRemoteEntry(LoggedEdit entry, Delta local);
    }

    private static final class PendingEdit {
        Submission submission;
        boolean isSealed;
        boolean isInFlight;

        PendingEdit(Submission submission) {
            this.submission = submission;
        }
    }

    private record Message(Submission submission, long baseSeq, long dueMillis) {}

    private record Display(long timeMillis, long seq) {}

    final SimulatedOwner owner;
    final String name;

    /** Such a client stands for an HTTP caller: it declares neither sources nor an earlier screen. */
    boolean isOpaque;

    int delayMillis;
    int windowSize = 8;
    boolean isOnline = true;
    long seq;
    Listener listener = (entry, local) -> {};
    private final List<PendingEdit> pendingEdits = new ArrayList<>();
    private final Deque<Message> uplink = new ArrayDeque<>();
    private final List<Display> displays = new ArrayList<>();
    private long nextClientSeq = 1;

    SimulatedClient(SimulatedOwner owner, String name) {
        this.owner = owner;
        this.name = name;
        seq = owner.getHeadSeq();
        displays.add(new Display(Long.MIN_VALUE, seq));
    }

    boolean hasPendingEdits() {
        return !pendingEdits.isEmpty();
    }

    List<Tagged> getScreen() {
        List<Tagged> screen = owner.getVersion(seq);
        for (PendingEdit edit : pendingEdits) {
            screen = Tagged.applyDelta(screen, edit.submission.delta(), edit.submission.inserted());
        }
        return screen;
    }

    long getSeenSeq() {
        while (displays.size() > 1 && displays.get(1).timeMillis <= owner.nowMillis - REACTION_MILLIS) {
            displays.remove(0);
        }
        return displays.get(0).seq;
    }

    /** Returns the address of a character of the screen. Its {@code clientSeq} is -1 if the next plain edit would compose it away. */
    Address locateCharacter(Tagged character) {
        for (PendingEdit edit : pendingEdits) {
            int offset = findTag(edit.submission.inserted(), character);
            if (offset >= 0) {
                return new Address(
                        seq, edit.isSealed || edit != getLastEdit() ? edit.submission.clientSeq() : -1, "", offset, 1);
            }
        }
        return Address.inVersion(seq, findTag(owner.getVersion(seq), character), 1);
    }

    static int findTag(List<Tagged> characters, Tagged character) {
        for (int index = 0; index < characters.size(); index++) {
            if (characters.get(index).tag() == character.tag()) {
                return index;
            }
        }
        return -1;
    }

    private PendingEdit getLastEdit() {
        return pendingEdits.get(pendingEdits.size() - 1);
    }

    void sealEdits() {
        pendingEdits.forEach(edit -> edit.isSealed = true);
    }

    /** Adds {@code delta}, which turns the screen into {@code after}. */
    void submitEdit(
            Delta delta,
            List<Tagged> after,
            boolean isContinuation,
            boolean isUndo,
            References references,
            UserAction action) {
        long seenSeq = action.seenSeq();
        List<UserAction> actions = new ArrayList<>();
        Delta composed = delta;
        boolean continuation = isContinuation;
        boolean isOffline = !isOnline;
        boolean undoes = isUndo;
        if (references.isEmpty() && hasPendingEdits() && !getLastEdit().isSealed) {
            Submission target = pendingEdits.remove(pendingEdits.size() - 1).submission;
            nextClientSeq--;
            composed = target.delta().compose(delta);
            continuation = target.isContinuation();
            seenSeq = Math.min(seenSeq, target.declaration().seenSeq());
            undoes |= target.declaration().isUndo();
            isOffline |= target.declaration().isOffline();
            actions.addAll(target.actions());
        }
        actions.add(action);
        List<Tagged> inserted = new ArrayList<>();
        for (Change change : Change.listChanges(composed)) {
            inserted.addAll(after.subList(change.resultIndex(), change.resultIndex() + change.insertLength()));
        }
        var declaration = new Declaration(seq, seenSeq, OutlineCodec.encode(composed), isOpaque, references)
                .withFlags(isOffline, undoes);
        var edit = new PendingEdit(
                new Submission(name, name, nextClientSeq++, composed, continuation, declaration, inserted, actions));
        edit.isSealed = !references.isEmpty();
        pendingEdits.add(edit);
        if (isOnline) {
            sendEdits();
        }
    }

    /** Delivers the messages that are due in both directions. */
    void exchangeMessages() {
        if (!isOnline) {
            return;
        }
        sendEdits();
        while (!uplink.isEmpty() && uplink.getFirst().dueMillis <= owner.nowMillis) {
            deliverMessage();
        }
        receiveEntries(owner.nowMillis - delayMillis);
    }

    /** Loses the messages in flight, except the first {@code deliveredCount} edits. */
    void disconnect(int deliveredCount) {
        for (int count = 0; count < deliveredCount && !uplink.isEmpty(); count++) {
            deliverMessage();
        }
        uplink.clear();
        isOnline = false;
    }

    /** Applies all entries, and then resends the pending edits in their transformed form. */
    void reconnect() {
        if (!isOnline) {
            isOnline = true;
            receiveEntries(Long.MAX_VALUE);
            owner.removeBridge(name);
            pendingEdits.forEach(edit -> edit.isInFlight = false);
        }
    }

    private void deliverMessage() {
        Message message = uplink.removeFirst();
        owner.handleSubmission(message.submission, message.baseSeq);
    }

    private void sendEdits() {
        for (PendingEdit edit : pendingEdits.subList(0, Math.min(windowSize, pendingEdits.size()))) {
            if (!edit.isInFlight) {
                edit.isInFlight = true;
                edit.isSealed = true;
                uplink.add(new Message(edit.submission, seq, owner.nowMillis + delayMillis));
            }
        }
    }

    private void receiveEntries(long untilMillis) {
        long firstSeq = seq;
        for (; seq < owner.getHeadSeq() && owner.log.getEdit(seq + 1).timeMillis() <= untilMillis; seq++) {
            LoggedEdit entry = owner.log.getEdit(seq + 1);
            if (entry.clientId().equals(name)) {
                pendingEdits.remove(0);
                continue;
            }
            Delta local = entry.delta();
            List<Submission> transformed = new ArrayList<>();
            for (PendingEdit edit : pendingEdits) {
                Submission submission = edit.submission;
                edit.isSealed = edit.isSealed || adjoinsChange(submission.delta(), local);
                transformed.add(submission.withDelta(
                        local.transformSubmitted(submission.delta(), submission.isContinuation())));
                local = submission.delta().transformLogged(local, submission.isContinuation());
            }
            listener.handleRemoteEntry(entry, local);
            for (int index = 0; index < transformed.size(); index++) {
                pendingEdits.get(index).submission = transformed.get(index);
            }
        }
        if (seq > firstSeq) {
            displays.add(new Display(owner.nowMillis, seq));
        }
    }

    private static boolean adjoinsChange(Delta edit, Delta remote) {
        return Change.listChanges(edit).stream()
                .anyMatch(own -> Change.listChanges(remote).stream()
                        .anyMatch(other ->
                                own.index() <= other.getEndIndex() + 1 && other.index() <= own.getEndIndex() + 1));
    }
}
