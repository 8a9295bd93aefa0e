package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.OutlineCodec;

/**
 * An edit as it applied to version {@code screenSeq} and the earlier pending edits. See docs/integrators/protocol.md#declarations.
 *
 * @param hasPaste whether one of its parts has inserted more than one character. Only the client can tell that from composed keys
 */
record DeclaredEdit(Delta delta, long screenSeq, long seenSeq, boolean hasPaste) {
    /** Leaves room for the other fields of a declaration or an original. */
    static final int MAX_OUTLINE_BYTES = Limits.MAX_ORIGINALS_BYTES / 2;

    /** Declares one submitted edit. */
    DeclaredEdit(Delta delta, long screenSeq, long seenSeq) {
        this(delta, screenSeq, seenSeq, insertsSeveralCharacters(delta));
    }

    private static boolean insertsSeveralCharacters(Delta delta) {
        int length = delta.getInsertedLength();
        return length > 1
                && length > Character.charCount(delta.getInsertedText().codePointAt(0));
    }

    /** Returns the declaration that belongs beside {@code submitted}. This client names no sources, so it is opaque. */
    byte[] encodeDeclaration(Delta submitted) {
        byte[] outline = submitted.equals(delta) ? null : encodeOutline(delta, MAX_OUTLINE_BYTES);
        return new Declaration(screenSeq, seenSeq, outline, true, Declaration.References.NONE)
                .withFlags(hasPaste, false)
                .encode();
    }

    /** Omits the format changes of an outline that exceeds {@code maxBytes}. */
    static byte[] encodeOutline(Delta delta, int maxBytes) {
        byte[] outline = OutlineCodec.encode(delta);
        return outline.length <= maxBytes ? outline : OutlineCodec.encode(OutlineCodec.removeFormatChanges(delta));
    }
}
