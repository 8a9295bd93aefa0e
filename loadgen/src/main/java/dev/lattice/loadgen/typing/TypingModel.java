package dev.lattice.loadgen.typing;

import dev.lattice.loadgen.typing.Keystroke.Action;
import dev.lattice.loadgen.typing.SharedClauses.Word;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.SuggestionTracker;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Turns a typist's keystrokes into edits of the Java client's copy.
 *
 * <p>It needs no copy of the document. Without shared clauses, its positions start at spaces of the snapshot, or where
 * someone else inserted, so none is inside a surrogate pair or a marker. It then deletes and formats only the run of
 * text that it has just typed.
 */
public final class TypingModel {
    private static final int MAX_RUN_LENGTH = 256;
    private static final double FOLLOWING_JUMP_SHARE = 0.25;
    private static final int FIRST_SUGGESTION_ID = 10_000_000;
    /** Of a suggester's backspaces. The others delete, as in the suggester's own insertion. */
    private static final double MARKING_BACKSPACE_SHARE = 0.5;

    private static final Attributes CLAUSE = Attributes.of("block", "ordered");

    /** An edit, and the text that the typist sees it delete. */
    public record TypedEdit(Delta delta, String deletedText) {}

    private final @Nullable SharedClauses sharedClauses;

    /** The text between {@code runStart} and {@code caret}. It is all this typist's, on one line, without markers. */
    private final StringBuilder run = new StringBuilder();

    private int runStart;
    private int caret;
    private int previousCaret;
    private boolean followsNextRemoteInsert;

    /** The attributes of a new line at {@code caret} and at {@code previousCaret}. In a table they name the cell. */
    private Attributes lineAttributes = CLAUSE;

    private Attributes previousLineAttributes = CLAUSE;
    private final boolean hasTables;

    /** Null unless the typist suggests. Each jump starts another suggestion. */
    private @Nullable SuggestionTracker suggestion;

    private Attributes insertionMark = Attributes.NONE;
    private int suggestionCount;

    /** Chooses positions in {@code content}, which is the typist's copy. */
    public TypingModel(RandomGenerator random, Delta content, @Nullable SharedClauses sharedClauses) {
        this.sharedClauses = sharedClauses;
        String text = content.getInsertedText();
        hasTables = content.getComponents().stream().anyMatch(component -> findCell(component) != null);
        if (sharedClauses == null) {
            previousCaret = drawPosition(random, text);
            moveCaret(drawPosition(random, text));
            if (hasTables) {
                previousLineAttributes =
                        createLineAttributes(findComponent(content, text.indexOf('\n', previousCaret)));
                lineAttributes = createLineAttributes(findComponent(content, text.indexOf('\n', caret)));
            }
        } else {
            sharedClauses.loadText(text);
            jump(random.nextDouble());
        }
    }

    /** @param delta as transformed for this typist's copy */
    public void handleRemoteEdit(Delta delta) {
        followEdit(delta);
        if (followsNextRemoteInsert && isFollowableInsert(delta)) {
            // Typing where someone else does makes concurrent inserts collide, which distant carets never would.
            followsNextRemoteInsert = false;
            moveCaret(delta.getComponent(0).isRetain() ? delta.getComponent(0).length() : 0);
            lineAttributes = createLineAttributes(delta.getComponent(1));
            return;
        }
        runStart = delta.transformPosition(runStart, false);
        caret = delta.transformPosition(caret, true);
        if (caret - runStart != run.length()) {
            moveCaret(caret);
        }
    }

    /** Makes all further edits suggestions of {@code user}, with IDs as long as those of the SDK. */
    public void suggestAs(String user) {
        suggestion = new SuggestionTracker(String.valueOf(FIRST_SUGGESTION_ID + suggestionCount++), user);
        insertionMark = suggestion.trackInsert(Attributes.NONE);
    }

    public int getCaret() {
        return caret;
    }

    /** Returns the edit, which the caller must submit at once. */
    public TypedEdit typeKey(Keystroke keystroke) {
        if (keystroke.jumps()) {
            jump(keystroke.position());
            if (suggestion != null) {
                suggestAs(suggestion.author());
            }
        }
        TypedEdit edit = changeText(keystroke).orElseGet(() -> insertText(keystroke));
        followEdit(edit.delta());
        return edit;
    }

    /** In a document with tables, only the insert of a newline shows whether its index is in a cell. */
    private boolean isFollowableInsert(Delta delta) {
        return delta.getComponentCount() == 2
                && delta.getLengthChange() > 0
                && (!hasTables || delta.getInsertedText().equals("\n"));
    }

    private static Component findComponent(Delta content, int index) {
        int componentIndex = 0;
        for (int endIndex = content.getComponent(0).length(); endIndex <= index; ) {
            endIndex += content.getComponent(++componentIndex).length();
        }
        return content.getComponent(componentIndex);
    }

    private static @Nullable Object findCell(Component component) {
        return component.attributes().getValue("cell");
    }

    private static Attributes createLineAttributes(Component newline) {
        Object cell = findCell(newline);
        return cell == null ? CLAUSE : Attributes.of("cell", cell);
    }

    private void followEdit(Delta delta) {
        if (sharedClauses == null) {
            previousCaret = delta.transformPosition(previousCaret, true);
        } else {
            sharedClauses.applyEdit(delta);
        }
    }

    private void jump(double position) {
        if (sharedClauses != null) {
            sharedClauses.findWord(position).ifPresent(word -> moveCaret(word.startIndex()));
            return;
        }
        int nextCaret = previousCaret;
        previousCaret = caret;
        moveCaret(nextCaret);
        Attributes nextLineAttributes = previousLineAttributes;
        previousLineAttributes = lineAttributes;
        lineAttributes = nextLineAttributes;
        followsNextRemoteInsert = position < FOLLOWING_JUMP_SHARE;
    }

    /** Returns the deletion or formatting, unless the keystroke inserts. */
    private Optional<TypedEdit> changeText(Keystroke keystroke) {
        Action action = keystroke.action();
        if (action == Action.BACKSPACE && !run.isEmpty()) {
            boolean marksText = suggestion != null && keystroke.position() < MARKING_BACKSPACE_SHARE;
            return Optional.of(marksText ? markLastCodePoint() : deleteLastCodePoint());
        } else if (action == Action.FORMAT_RUN && !run.isEmpty()) {
            return Optional.of(formatRun(Attributes.of(keystroke.format(), true)));
        } else if (sharedClauses != null
                && (action == Action.FORMAT_WORD || (action == Action.DELETE_WORD && sharedClauses.hasGrown()))) {
            return sharedClauses.findWord(keystroke.position()).map(word -> changeWord(word, keystroke));
        }
        return Optional.empty();
    }

    private TypedEdit changeWord(Word word, Keystroke keystroke) {
        moveCaret(word.startIndex());
        return keystroke.action() == Action.DELETE_WORD
                ? deleteAtCaret(word.text())
                : formatText(caret, word.text().stripTrailing().length(), Attributes.of(keystroke.format(), true));
    }

    private TypedEdit formatRun(Attributes format) {
        if (suggestion == null) {
            return formatText(runStart, run.length(), format);
        }
        TypedEdit edit = formatText(runStart, run.length(), suggestion.trackFormat(insertionMark, format));
        // The tracker needs the attributes of a run, so the next one starts with only insertionMark again.
        moveCaret(caret);
        return edit;
    }

    private TypedEdit insertText(Keystroke keystroke) {
        String text = keystroke.text();
        boolean isLine = keystroke.action() == Action.LINE;
        var edit = new TypedEdit(
                Delta.insertAt(caret, text, isLine ? lineAttributes.withAll(insertionMark) : insertionMark), "");
        caret += text.length();
        if (isLine || keystroke.action() == Action.MARKER || run.length() + text.length() > MAX_RUN_LENGTH) {
            moveCaret(caret);
        } else {
            run.append(text);
        }
        return edit;
    }

    private TypedEdit deleteLastCodePoint() {
        // In shared clauses, one entry may have replaced a part of the run by as many other characters.
        String text = sharedClauses == null ? run.toString() : sharedClauses.readText(runStart, caret);
        String deletedText = text.substring(text.offsetByCodePoints(text.length(), -1));
        run.setLength(run.length() - deletedText.length());
        caret -= deletedText.length();
        return deleteAtCaret(deletedText);
    }

    /** Makes the edit of a backspace over another user's text, which the typist could not do without a copy of it. */
    private TypedEdit markLastCodePoint() {
        String text = run.substring(run.offsetByCodePoints(run.length(), -1));
        run.setLength(run.length() - text.length());
        caret -= text.length();
        Component deletion = Objects.requireNonNull(suggestion).trackDelete(Component.insert(text, Attributes.NONE));
        return new TypedEdit(Delta.builder().retain(caret).append(deletion).build(), "");
    }

    private TypedEdit deleteAtCaret(String deletedText) {
        return new TypedEdit(Delta.deleteAt(caret, deletedText.length()), deletedText);
    }

    private static TypedEdit formatText(int startIndex, int length, Attributes format) {
        return new TypedEdit(
                Delta.builder().retain(startIndex).retain(length, format).build(), "");
    }

    private static int drawPosition(RandomGenerator random, String text) {
        return text.lastIndexOf(' ', random.nextInt(text.length())) + 1;
    }

    private void moveCaret(int index) {
        caret = index;
        runStart = index;
        run.setLength(0);
    }
}
