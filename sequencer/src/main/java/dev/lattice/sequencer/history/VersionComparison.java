package dev.lattice.sequencer.history;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.store.DocumentReader;
import dev.lattice.sequencer.store.DocumentVersion;

/** The net changes between two versions, derived from the edits between them and not from a diff of their text. */
public final class VersionComparison {
    /** Receives the differences in document order. Where text was replaced, deletions precede insertions. */
    interface Visitor {
        void visitDeletion(String user, Delta content);

        void visitInsertion(String user, Delta content);

        /** {@code user} formatted {@code text} last, or is empty. The attributes may nevertheless be equal. */
        void visitRetainedText(String user, String text, Attributes earlierAttributes, Attributes laterAttributes);
    }

    private final Document earlier;
    private final Document later;
    private final ChangeTracker tracker = new ChangeTracker();
    private final ChangeList changes;

    /** Reads the entries in {@code (fromSeq, toSeq]}. Blocks. */
    public VersionComparison(DocumentReader reader, long fromSeq, long toSeq) {
        earlier = reader.readContent(fromSeq);
        later = reader.readLaterContent(toSeq, new DocumentVersion(fromSeq, earlier));
        reader.visitEntries(fromSeq, toSeq, (seq, entry) -> {
            tracker.addEdit(entry.user(), DeltaCodec.decode(entry.delta()));
            return true;
        });
        changes = tracker.composeEdits();
    }

    Document getEarlierContent() {
        return earlier;
    }

    Document getLaterContent() {
        return later;
    }

    void visitChanges(Visitor visitor) {
        var earlierCursor = new ContentCursor(earlier.toDelta());
        var laterCursor = new ContentCursor(later.toDelta());
        int firstUnvisitedIndex = 0;
        for (int index = 0; index <= changes.getSpanCount(); index++) {
            String user = tracker.getUser(changes.getAuthor(index));
            if (changes.getKind(index) == ChangeList.DELETE) {
                visitor.visitDeletion(user, earlierCursor.readSlice(changes.getLength(index)));
            } else if (changes.getKind(index) == ChangeList.RETAIN) {
                visitInsertions(firstUnvisitedIndex, index, laterCursor, visitor);
                firstUnvisitedIndex = index + 1;
                int remainingLength = changes.getLength(index);
                while (remainingLength > 0 && laterCursor.hasRemaining()) {
                    int length = Math.min(
                            remainingLength, Math.min(earlierCursor.getRunLength(), laterCursor.getRunLength()));
                    Attributes earlierAttributes = earlierCursor.readRun(length).attributes();
                    Component run = laterCursor.readRun(length);
                    visitor.visitRetainedText(user, run.text(), earlierAttributes, run.attributes());
                    remainingLength -= length;
                }
            }
        }
    }

    private void visitInsertions(int startIndex, int endIndex, ContentCursor laterCursor, Visitor visitor) {
        for (int index = startIndex; index < endIndex; index++) {
            if (changes.getKind(index) == ChangeList.INSERT) {
                visitor.visitInsertion(
                        tracker.getUser(changes.getAuthor(index)), laterCursor.readSlice(changes.getLength(index)));
            }
        }
    }
}
