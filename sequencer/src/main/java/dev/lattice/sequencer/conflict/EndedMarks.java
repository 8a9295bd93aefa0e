package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the passages of the marks that release 0.4.0 has ended by a deletion, so that a paste or a restore opens them again. */
final class EndedMarks {
    /** A detector follows no undeclared move over more entries. */
    private static final int MAX_AGE_ENTRY_COUNT = 20_000;

    private record EndedMark(StoredMark mark, StoredMark.LastPassage passage) {}

    private EndedMarks() {}

    /** Returns the open ones of {@code marks}, and the deleted ones as they were before their deletion, by version. Blocks. */
    static List<StoredMark> openMarks(DocumentReader reader, List<StoredMark> marks, long headSeq) {
        List<StoredMark> opened = new ArrayList<>();
        List<EndedMark> endedMarks = new ArrayList<>();
        for (StoredMark mark : marks) {
            StoredMark.LastPassage passage = mark.isOpen() ? null : mark.findLastPassage();
            if (mark.isOpen()) {
                opened.add(mark);
            } else if (passage != null
                    && passage.seq() >= Math.max(1, headSeq - MAX_AGE_ENTRY_COUNT)
                    && passage.seq() < headSeq) {
                endedMarks.add(new EndedMark(mark, passage));
            }
        }
        endedMarks.sort(Comparator.comparingLong(ended -> ended.passage.seq()));
        DocumentVersion version = null;
        for (EndedMark ended : endedMarks) {
            long seq = ended.passage.seq();
            version = new DocumentVersion(seq, reader.readContent(seq, version));
            int start = findDeletedPassage(reader, version.content(), ended.passage);
            if (start >= 0) {
                opened.add(ended.mark.openAt(seq, start, start + ended.passage.length()));
            }
        }
        opened.sort(Comparator.comparingLong(mark -> mark.conflict().seq()));
        return opened;
    }

    /** Returns the index of {@code passage} in {@code content}, or -1 unless the next entry deletes all of it. */
    private static int findDeletedPassage(DocumentReader reader, Document content, StoredMark.LastPassage passage) {
        List<Component> components = new ArrayList<>();
        reader.visitEntries(
                passage.seq(),
                passage.seq() + 1,
                (seq, entry) ->
                        components.addAll(DeltaCodec.decode(entry.delta()).getComponents()));
        int index = 0;
        for (Component component : components) {
            if (component.isDelete() && component.length() >= passage.length()) {
                String deleted = content.getText(index, index + component.length());
                int offset = deleted.indexOf(passage.text());
                for (int count = 0; count < passage.occurrenceIndex() && offset >= 0; count++) {
                    offset = deleted.indexOf(passage.text(), offset + 1);
                }
                if (offset >= 0 && offset + passage.length() <= deleted.length()) {
                    return index + offset;
                }
            }
            index += component.isInsert() ? 0 : component.length();
        }
        return -1;
    }
}
