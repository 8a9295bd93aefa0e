package dev.lattice.sequencer.history;

import dev.lattice.ot.Attributes;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ContentEncoder;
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
    private final ByteChunks.Builder output = new ByteChunks.Builder();
    private final ContentEncoder content = new ContentEncoder();
    private Passage.Type type = Passage.Type.UNCHANGED;
    private int author = ChangeList.NO_AUTHOR;

    private RedlineWriter(VersionComparison comparison) {
        tracker = comparison.trackOriginalAuthors();
        earlierCursor = new ContentCursor(comparison.getEarlierContent());
        laterCursor = new ContentCursor(comparison.getLaterContent());
        ChunkedText earlierText = earlierCursor.getText();
        ChunkedText laterText = laterCursor.getText();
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
                    (deleter, length) -> writeText(Passage.Type.DELETED, deleter, earlierCursor, length));
            inserters.visitAuthors(
                    hunk.laterStart(),
                    hunk.laterEnd(),
                    (inserter, length) -> writeText(Passage.Type.INSERTED, inserter, laterCursor, length));
            laterIndex = hunk.laterEnd();
        }
        writeEqualText(laterIndex, laterText.length());
        finishPassage();
    }

    /** Returns the encoded passages, or nothing if they exceed {@link Limits#MAX_CONTENT_BYTES}. */
    public static Optional<ByteChunks> encodePassages(VersionComparison comparison) {
        var writer = new RedlineWriter(comparison);
        return writer.isTooLarge() ? Optional.empty() : Optional.of(writer.output.build());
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
            Attributes earlierAttributes = earlierCursor.getAttributes();
            earlierCursor.skipText(length);
            if (earlierAttributes.equals(laterCursor.getAttributes())) {
                writeText(Passage.Type.UNCHANGED, ChangeList.NO_AUTHOR, laterCursor, length);
            } else {
                formatters.visitAuthors(
                        index,
                        index + length,
                        (formatter, spanLength) ->
                                writeText(Passage.Type.FORMATTED, formatter, laterCursor, spanLength));
            }
            index += length;
        }
    }

    private void writeText(Passage.Type runType, int runAuthor, ContentCursor cursor, int length) {
        if (length == 0) {
            return;
        }
        if (runType != type || runAuthor != author) {
            finishPassage();
            type = runType;
            author = runAuthor;
        }
        cursor.readText(length, content::appendText);
    }

    private void finishPassage() {
        if (!content.isEmpty()) {
            ByteChunks passageContent = content.build();
            if (!isTooLarge()) {
                Passage.writeEncoded(output, type, tracker.getUser(author), passageContent);
            }
        }
    }

    private boolean isTooLarge() {
        return output.size() > Limits.MAX_CONTENT_BYTES;
    }
}
