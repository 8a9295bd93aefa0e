package dev.lattice.loadgen.typing;

/**
 * What a typist does at one time, independently of the document, so that it can be drawn ahead for another process.
 *
 * @param text what an inserting action inserts. Every other action inserts it if it has no text to act on
 * @param format the attribute that a formatting action sets
 * @param jumps whether the caret moves first
 * @param position from 0 to 1, where in the editable text a jump ends, or a word is deleted or formatted
 */
public record Keystroke(
        long scheduledNanos, Action action, String text, String format, boolean jumps, double position) {
    public enum Action {
        INSERT,
        /** Inserts unique text, which nobody may delete or split. */
        MARKER,
        /** Starts a numbered clause. */
        LINE,
        /** Deletes the last code point of the run of text that this typist has just typed. */
        BACKSPACE,
        FORMAT_RUN,
        /** Deletes anybody's word, unless the shared clauses are shorter than at first, and types on there. */
        DELETE_WORD,
        FORMAT_WORD
    }
}
