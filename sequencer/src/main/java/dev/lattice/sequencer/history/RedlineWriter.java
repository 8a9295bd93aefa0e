package dev.lattice.sequencer.history;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.history.Passage;
import java.util.Optional;

/** Encodes a comparison as passages, merging neighbours of the same type and user. */
public final class RedlineWriter implements VersionComparison.Visitor {
    private final ByteWriter output = new ByteWriter();
    private final DeltaBuilder content = Delta.builder();
    private Passage.Type type = Passage.Type.UNCHANGED;
    private String user = "";

    private RedlineWriter() {}

    /** Returns the encoded passages, or nothing if they exceed {@link Limits#MAX_CONTENT_BYTES}. */
    public static Optional<byte[]> encodePassages(VersionComparison comparison) {
        var writer = new RedlineWriter();
        comparison.visitChanges(writer);
        writer.finishPassage();
        return writer.isTooLarge() ? Optional.empty() : Optional.of(writer.output.toByteArray());
    }

    @Override
    public void visitDeletion(String author, Delta deleted) {
        selectPassage(Passage.Type.DELETED, author);
        deleted.getComponents().forEach(content::append);
    }

    @Override
    public void visitInsertion(String author, Delta inserted) {
        selectPassage(Passage.Type.INSERTED, author);
        inserted.getComponents().forEach(content::append);
    }

    @Override
    public void visitRetainedText(
            String author, String text, Attributes earlierAttributes, Attributes laterAttributes) {
        if (earlierAttributes.equals(laterAttributes)) {
            selectPassage(Passage.Type.UNCHANGED, "");
        } else {
            selectPassage(Passage.Type.FORMATTED, author);
        }
        content.insert(text, laterAttributes);
    }

    private void selectPassage(Passage.Type newType, String newUser) {
        if (newType != type || !newUser.equals(user)) {
            finishPassage();
            type = newType;
            user = newUser;
        }
    }

    private void finishPassage() {
        Delta passageContent = content.build();
        if (!passageContent.isEmpty() && !isTooLarge()) {
            new Passage(type, user, passageContent).writeTo(output);
        }
    }

    private boolean isTooLarge() {
        return output.size() > Limits.MAX_CONTENT_BYTES;
    }
}
