package dev.lattice.loadgen.typing;

import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.typing.Keystroke.Action;
import dev.lattice.loadgen.workload.DocumentGroup;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws one typist's keystrokes: letters, new clauses, backspaces, pastes, formatting and moves of the caret. */
public final class KeystrokeSource {
    private static final double BACKSPACE_SHARE = 0.1;
    private static final double NEWLINE_SHARE = 0.005;
    private static final double FORMAT_SHARE = 0.01;
    private static final double MARKER_SHARE = 0.005;
    private static final double JUMP_SHARE = 0.01;

    /** More than it takes to delete all that is typed, so that the shared clauses keep their length. */
    private static final double DELETE_WORD_SHARE = 0.2;

    private static final List<String> FORMATS = List.of("bold", "italic", "underline");

    private final RandomGenerator random;
    private final DocumentGroup group;
    private final TypingRecord record;
    private String sentence = "";
    private int sentenceIndex;

    public KeystrokeSource(RandomGenerator random, DocumentGroup group, TypingRecord record) {
        this.random = random;
        this.group = group;
        this.record = record;
    }

    public Keystroke drawKeystroke(long scheduledNanos) {
        Action action = drawAction();
        String text = switch (action) {
            case MARKER -> record.createMarker();
            case LINE -> "\n";
            default ->
                action == Action.INSERT && random.nextDouble() < group.pasteShare()
                        ? ContractText.drawPassage(random, 2 + random.nextInt(group.pasteCharacters()))
                        : takeNextCodePoint();
        };
        return new Keystroke(
                scheduledNanos,
                action,
                text,
                FORMATS.get(random.nextInt(FORMATS.size())),
                random.nextDouble() < JUMP_SHARE,
                random.nextDouble());
    }

    private Action drawAction() {
        boolean sharesClauses = group.sharedCharacters() > 0;
        if (random.nextDouble() < BACKSPACE_SHARE) {
            return Action.BACKSPACE;
        } else if (random.nextDouble() < FORMAT_SHARE) {
            return sharesClauses ? Action.FORMAT_WORD : Action.FORMAT_RUN;
        } else if (random.nextDouble() < NEWLINE_SHARE) {
            return Action.LINE;
        } else if (sharesClauses) {
            return random.nextDouble() < DELETE_WORD_SHARE ? Action.DELETE_WORD : Action.INSERT;
        }
        return random.nextDouble() < MARKER_SHARE ? Action.MARKER : Action.INSERT;
    }

    private String takeNextCodePoint() {
        if (sentenceIndex == sentence.length()) {
            sentence = ContractText.drawPassage(random, 80);
            sentenceIndex = 0;
        }
        int start = sentenceIndex;
        sentenceIndex = sentence.offsetByCodePoints(start, 1);
        return sentence.substring(start, sentenceIndex);
    }
}
