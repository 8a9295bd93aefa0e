package dev.lattice.simulation.check;

/**
 * What an author meant by one edit, in characters instead of indexes. Every character from {@link #FIRST_UNIQUE_CODE_POINT}
 * on, other than U+FFFC, is inserted only once into a document.
 *
 * @param insertedText the text that the edit inserts
 * @param deletedText the text that it deletes
 * @param contextText the inserted text with its neighbors in the author's copy
 */
public record EditIntent(String insertedText, String deletedText, String contextText) {
    public static final int FIRST_UNIQUE_CODE_POINT = 0x4E00;
}
