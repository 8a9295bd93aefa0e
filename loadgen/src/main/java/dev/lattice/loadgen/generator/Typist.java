package dev.lattice.loadgen.generator;

import dev.lattice.client.ReceivedEntry;
import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.typing.Keystroke;
import dev.lattice.loadgen.typing.SharedClauses;
import dev.lattice.loadgen.typing.TypingModel;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A Java client that types. */
final class Typist extends SimulatedClient {
    private final DocumentGroup group;
    private final Keyboard keyboard;
    private @Nullable SharedClauses sharedClauses;
    private @Nullable TypingModel model;

    Typist(GeneratorLoop loop, ActiveDocument document, Keyboard keyboard, boolean keepsCopy) {
        super(
                loop,
                keyboard.record.getUser(),
                document.getShare().documentId(),
                document.getShare().group().gateways(),
                keepsCopy);
        this.keyboard = keyboard;
        group = document.getShare().group();
    }

    /** Call it once the content has arrived and the clock is set. Keystrokes that are already due follow at once. */
    void scheduleKeystroke() {
        keyboard.findNextNanos().ifPresent(nanos -> loop.scheduleDuringTyping(nanos, this::typeDueKeys));
    }

    @Override
    public void onSnapshot(long seq, Delta content) {
        if (group.sharedCharacters() > 0 && sharedClauses == null) {
            sharedClauses = new SharedClauses(content.getInsertedLength(), group.sharedCharacters());
        }
        model = new TypingModel(loop.random, content, sharedClauses);
        if (group.suggests()) {
            model.suggestAs(keyboard.record.getUser());
        }
        super.onSnapshot(seq, content);
    }

    @Override
    public void onEntry(ReceivedEntry entry) {
        super.onEntry(entry);
        if (entry.isOwn()) {
            keyboard.record.addAcknowledgement(entry.getSeq());
        } else {
            getModel().handleRemoteEdit(entry.getChange());
        }
    }

    private void typeDueKeys() {
        keyboard.consumeDueKeystrokes(loop.getElapsedNanos(), this::typeKey);
        if (!isStopped()) {
            scheduleKeystroke();
        }
    }

    private void typeKey(Keystroke keystroke) {
        if (isStopped()) {
            return;
        }
        if (group.latencyBound() != DocumentGroup.LatencyBound.NEVER) {
            loop.recordLag(keystroke.scheduledNanos());
        }
        try {
            TypingModel.TypedEdit edit = getModel().typeKey(keystroke);
            keyboard.record.submitKeystroke(
                    () -> client.submit(edit.delta()),
                    new TypingRecord.Edit(
                            new long[] {keystroke.scheduledNanos()},
                            edit.delta().getInsertedText(),
                            edit.deletedText(),
                            client.getSeq()));
            publishCaret();
        } catch (InvalidDeltaException | IllegalStateException exception) {
            addError("could not type: " + exception.getMessage());
            client.close();
        }
    }

    @Override
    String issueToken(String tokenUser, String tokenDocumentId) {
        return group.suggests()
                ? loop.issueSuggesterToken(tokenUser, tokenDocumentId)
                : super.issueToken(tokenUser, tokenDocumentId);
    }

    @Override
    int getCaret() {
        return getModel().getCaret();
    }

    private TypingModel getModel() {
        return Objects.requireNonNull(model);
    }
}
