package dev.lattice.loadgen.typing;

import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import java.util.List;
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

    /** The text between {@code runStart} and {@code caret}. It is all this typist's, on one line, without markers. */
    private final StringBuilder run = new StringBuilder();

    private int runStart;
    private int caret;
    private int previousCaret;
    private boolean followsNextRemoteInsert;

    /** The edit that the latest keystroke joined, and how much of the end of {@code run} that edit inserts. */
    private long openClientSeq;

    private int openEditLength;
    private String sentence = "";
    private int sentenceIndex;

    public TypingModel(RandomGenerator random, DocumentGroup group, TypingRecord record) {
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

    /**
     * Returns the next keystroke's edit, and records it.
     *
     * @param clientSeq the ID under which the edit will be sent, alone or composed with others
     */
    public Delta createEdit(long clientSeq, long scheduledNanos) {
        if (clientSeq != openClientSeq) {
            openClientSeq = clientSeq;
            openEditLength = 0;
        }
        if (random.nextDouble() < MOVE_SHARE) {
            int nextCaret = previousCaret;
            previousCaret = caret;
            moveCaret(nextCaret);
            followsNextRemoteInsert = random.nextInt(4) == 0;
        }
        if (!run.isEmpty() && random.nextDouble() < BACKSPACE_SHARE) {
            return deleteLastCodePoint(scheduledNanos);
        }
        if (!run.isEmpty() && random.nextDouble() < FORMAT_SHARE) {
            record.addKeystroke(clientSeq, scheduledNanos, "", "", "");
            return Delta.builder()
                    .retain(runStart)
                    .retain(run.length(), FORMATS.get(random.nextInt(FORMATS.size())))
                    .build();
        }
        double choice = random.nextDouble();
        if (choice < MARKER_SHARE) {
            return insertText(record.createMarker(), Attributes.NONE, false, scheduledNanos);
        }
        if (choice < MARKER_SHARE + NEWLINE_SHARE) {
            return insertText("\n", CLAUSE, false, scheduledNanos);
        }
        if (choice < MARKER_SHARE + NEWLINE_SHARE + group.pasteShare()) {
            String passage = ContractText.drawPassage(random, 2 + random.nextInt(group.pasteCharacters()));
            return insertText(passage, Attributes.NONE, true, scheduledNanos);
        }
        return insertText(takeNextCodePoint(), Attributes.NONE, true, scheduledNanos);
    }

    private Delta insertText(String text, Attributes attributes, boolean extendsRun, long scheduledNanos) {
        record.addKeystroke(openClientSeq, scheduledNanos, text, "", "");
        Delta edit = Delta.insertAt(caret, text, attributes);
        previousCaret = edit.transformPosition(previousCaret, true);
        caret += text.length();
        if (extendsRun && run.length() + text.length() <= MAX_RUN_LENGTH) {
            run.append(text);
            openEditLength += text.length();
        } else {
            moveCaret(caret);
        }
        return edit;
    }

    private Delta deleteLastCodePoint(long scheduledNanos) {
        String deletedText = run.substring(run.offsetByCodePoints(run.length(), -1));
        record.addKeystroke(openClientSeq, scheduledNanos, "", deletedText, openEditLength > 0 ? deletedText : "");
        openEditLength = Math.max(0, openEditLength - deletedText.length());
        run.setLength(run.length() - deletedText.length());
        caret -= deletedText.length();
        Delta edit = Delta.deleteAt(caret, deletedText.length());
        previousCaret = edit.transformPosition(previousCaret, true);
        return edit;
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
