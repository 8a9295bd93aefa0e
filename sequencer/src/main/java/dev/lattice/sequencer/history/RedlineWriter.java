package dev.lattice.sequencer.history;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.history.Passage;
import java.util.Optional;

/** Encodes the {@link NetDifference} of two versions as passages with authors, merging neighbours of one type and user. */
public final class RedlineWriter {
    private final ChangeTracker tracker;
    private final ContentCursor earlierCursor;
    private final ContentCursor laterCursor;
    private final AuthorIndex deleters;
    private final AuthorIndex inserters;
    private final AuthorIndex formatters;
    private final ByteWriter output = new ByteWriter();
    private final DeltaBuilder content = Delta.builder();
    private Passage.Type type = Passage.Type.UNCHANGED;
    private int author = ChangeList.NO_AUTHOR;

    private RedlineWriter(VersionComparison comparison) {
        String earlierText = comparison.getEarlierContent().getText();
        String laterText = comparison.getLaterContent().getText();
        tracker = comparison.trackOriginalAuthors();
        earlierCursor = new ContentCursor(comparison.getEarlierContent().toDelta());
        laterCursor = new ContentCursor(comparison.getLaterContent().toDelta());
        deleters = new AuthorIndex(earlierText);
        inserters = new AuthorIndex(laterText);
        formatters = new AuthorIndex(laterText);
        ChangeList edits = tracker.composeEdits();
        indexAuthors(edits);
        int laterIndex = 0;
        for (Hunk hunk : NetDifference.findHunks(earlierText, laterText, edits)) {
            writeEqualText(laterIndex, hunk.laterStart());
            deleters.visitAuthors(
                    hunk.earlierStart(),
                    hunk.earlierEnd(),
                    (deleter, length) -> writeSlice(Passage.Type.DELETED, deleter, earlierCursor.readSlice(length)));
            inserters.visitAuthors(
                    hunk.laterStart(),
                    hunk.laterEnd(),
                    (inserter, length) -> writeSlice(Passage.Type.INSERTED, inserter, laterCursor.readSlice(length)));
            laterIndex = hunk.laterEnd();
        }
        writeEqualText(laterIndex, laterText.length());
        finishPassage();
    }

    /** Returns the encoded passages, or nothing if they exceed {@link Limits#MAX_CONTENT_BYTES}. */
    public static Optional<byte[]> encodePassages(VersionComparison comparison) {
        var writer = new RedlineWriter(comparison);
        return writer.isTooLarge() ? Optional.empty() : Optional.of(writer.output.toByteArray());
    }

    private void indexAuthors(ChangeList edits) {
        int earlierIndex = 0;
        int laterIndex = 0;
        for (int index = 0; index < edits.getSpanCount(); index++) {
            int kind = edits.getKind(index);
            int spanAuthor = edits.getAuthor(index);
            int earlierLength = kind == ChangeList.INSERT ? 0 : edits.getLength(index);
            int laterLength = kind == ChangeList.DELETE ? 0 : edits.getLength(index);
            if (kind != ChangeList.RETAIN) {
                deleters.addRange(earlierIndex, earlierLength, spanAuthor);
                inserters.addRange(laterIndex, laterLength, spanAuthor);
            }
            // Retyping text with other formats changes them too.
            if (spanAuthor != ChangeList.NO_AUTHOR) {
                formatters.addRange(laterIndex, laterLength, spanAuthor);
            }
            earlierIndex += earlierLength;
            laterIndex += laterLength;
        }
    }

    private void writeEqualText(int laterStart, int laterEnd) {
        int index = laterStart;
        while (index < laterEnd) {
            int length = Math.min(laterEnd - index, Math.min(earlierCursor.getRunLength(), laterCursor.getRunLength()));
            Attributes earlierAttributes = earlierCursor.readRun(length).attributes();
            if (earlierAttributes.equals(laterCursor.getAttributes())) {
                writeRun(Passage.Type.UNCHANGED, ChangeList.NO_AUTHOR, laterCursor.readRun(length));
            } else {
                formatters.visitAuthors(
                        index,
                        index + length,
                        (formatter, spanLength) ->
                                writeRun(Passage.Type.FORMATTED, formatter, laterCursor.readRun(spanLength)));
            }
            index += length;
        }
    }

    private void writeSlice(Passage.Type sliceType, int sliceAuthor, Delta slice) {
        slice.getComponents().forEach(run -> writeRun(sliceType, sliceAuthor, run));
    }

    private void writeRun(Passage.Type runType, int runAuthor, Component run) {
        if (runType != type || runAuthor != author) {
            finishPassage();
            type = runType;
            author = runAuthor;
        }
        content.append(run);
    }

    private void finishPassage() {
        Delta passageContent = content.build();
        if (!passageContent.isEmpty() && !isTooLarge()) {
            new Passage(type, tracker.getUser(author), passageContent).writeTo(output);
        }
    }

    private boolean isTooLarge() {
        return output.size() > Limits.MAX_CONTENT_BYTES;
    }
}
