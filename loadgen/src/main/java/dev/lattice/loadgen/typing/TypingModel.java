package dev.lattice.loadgen.typing;

import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Decides what a typist's keystrokes do: letters, new clauses, backspaces, pastes, formatting and moves of the caret.
 *
 * <p>It needs no copy of the document. Its positions start at spaces of the snapshot, or where someone else inserted,
 * so none is inside a surrogate pair or a marker. It deletes and formats only the run of text that it has just typed.
 * The checker therefore knows which characters the final document must contain, without transforming anything.
 */
public final class TypingModel {
    private static final double BACKSPACE_SHARE = 0.1;
    private static final double NEWLINE_SHARE = 0.005;
    private static final double FORMAT_SHARE = 0.01;
    private static final double MARKER_SHARE = 0.005;
    private static final double MOVE_SHARE = 0.01;
    private static final int MAX_RUN_LENGTH = 256;
    private static final List<Attributes> FORMATS =
            List.of(Attributes.of("bold", true), Attributes.of("italic", true), Attributes.of("underline", true));
    private static final Attributes CLAUSE = Attributes.of("block", "ordered");

    private final RandomGenerator random;
    private final DocumentGroup group;
    private final TypingRecord record;
    private final ToLongFunction<Delta> submit;

    /** The text between {@code runStart} and {@code caret}. It is all this typist's, on one line, without markers. */
    private final StringBuilder run = new StringBuilder();

    private int runStart;
    private int caret;
    private int previousCaret;
    private boolean followsNextRemoteInsert;

    /** How much of the end of {@code run} is inserted by the edit that carries the latest keystroke. */
    private int openEditLength;

    private String sentence = "";
    private int sentenceIndex;

    /** @param submit applies and sends an edit, and returns the {@code clientSeq} that carries it */
    public TypingModel(RandomGenerator random, DocumentGroup group, TypingRecord record, ToLongFunction<Delta> submit) {
        this.submit = submit;
        this.random = random;
        this.group = group;
        this.record = record;
    }

    /** Chooses new positions in {@code content}, which replaces the typist's copy. */
    public void handleSnapshot(Delta content) {
        String text = content.getInsertedText();
        previousCaret = drawPosition(text);
        moveCaret(drawPosition(text));
    }

    /** @param delta as transformed for this typist's copy */
    public void handleRemoteEdit(Delta delta) {
        previousCaret = delta.transformPosition(previousCaret, true);
        if (followsNextRemoteInsert && delta.getComponentCount() == 2 && delta.getLengthChange() > 0) {
            // Typing where someone else does makes concurrent inserts collide, which distant carets never would.
            followsNextRemoteInsert = false;
            moveCaret(delta.getComponent(0).isRetain() ? delta.getComponent(0).length() : 0);
            return;
        }
        runStart = delta.transformPosition(runStart, false);
        caret = delta.transformPosition(caret, true);
        if (caret - runStart != run.length()) {
            moveCaret(caret);
        }
    }

    public int getCaret() {
        return caret;
    }

    /** Submits and records the next keystroke. */
    public void typeKey(long scheduledNanos) {
        if (random.nextDouble() < MOVE_SHARE) {
            int nextCaret = previousCaret;
            previousCaret = caret;
            moveCaret(nextCaret);
            followsNextRemoteInsert = random.nextInt(4) == 0;
        }
        double choice = random.nextDouble();
        if (!run.isEmpty() && random.nextDouble() < BACKSPACE_SHARE) {
            deleteLastCodePoint(scheduledNanos);
        } else if (!run.isEmpty() && random.nextDouble() < FORMAT_SHARE) {
            Attributes format = FORMATS.get(random.nextInt(FORMATS.size()));
            submitEdit(
                    Delta.builder()
                            .retain(runStart)
                            .retain(run.length(), format)
                            .build(),
                    "",
                    scheduledNanos);
        } else if (choice < MARKER_SHARE) {
            insertText(record.createMarker(), Attributes.NONE, false, scheduledNanos);
        } else if (choice < MARKER_SHARE + NEWLINE_SHARE) {
            insertText("\n", CLAUSE, false, scheduledNanos);
        } else if (choice < MARKER_SHARE + NEWLINE_SHARE + group.pasteShare()) {
            String passage = ContractText.drawPassage(random, 2 + random.nextInt(group.pasteCharacters()));
            insertText(passage, Attributes.NONE, true, scheduledNanos);
        } else {
            insertText(takeNextCodePoint(), Attributes.NONE, true, scheduledNanos);
        }
    }

    private void insertText(String text, Attributes attributes, boolean extendsRun, long scheduledNanos) {
        submitEdit(Delta.insertAt(caret, text, attributes), "", scheduledNanos);
        caret += text.length();
        if (extendsRun && run.length() + text.length() <= MAX_RUN_LENGTH) {
            run.append(text);
            openEditLength += text.length();
        } else {
            moveCaret(caret);
        }
    }

    private void deleteLastCodePoint(long scheduledNanos) {
        String deletedText = run.substring(run.offsetByCodePoints(run.length(), -1));
        run.setLength(run.length() - deletedText.length());
        caret -= deletedText.length();
        submitEdit(Delta.deleteAt(caret, deletedText.length()), deletedText, scheduledNanos);
        openEditLength = Math.max(0, openEditLength - deletedText.length());
    }

    private void submitEdit(Delta edit, String deletedText, long scheduledNanos) {
        String cancelledText = openEditLength > 0 ? deletedText : "";
        boolean isComposed = record.submitKeystroke(
                () -> submit.applyAsLong(edit), scheduledNanos, edit.getInsertedText(), deletedText, cancelledText);
        if (!isComposed) {
            openEditLength = 0;
        }
        previousCaret = edit.transformPosition(previousCaret, true);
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

    private int drawPosition(String text) {
        return text.lastIndexOf(' ', random.nextInt(text.length())) + 1;
    }

    private void moveCaret(int index) {
        caret = index;
        runStart = index;
        run.setLength(0);
        openEditLength = 0;
    }
}
