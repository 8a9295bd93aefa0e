package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import java.util.ArrayList;
import java.util.List;

/** The base with the changes of one side: the batch, or the entries that its author had not seen. */
final class Side {
    /**
     * Changes that are widened to whole words: {@code [start, end)} of the base became {@code [sideStart, sideEnd)}.
     *
     * @param parts the changes as they were made
     */
    record WordChange(Side side, int start, int end, int sideStart, int sideEnd, List<TextChange> parts) {
        String getText() {
            return side.text.subSequence(sideStart, sideEnd);
        }

        /** In text that the other side has removed, that may be the first of several Backspaces. */
        boolean shortensWord() {
            return parts.stream().allMatch(part -> part.text().isEmpty())
                    && !DocumentText.listWords(getText()).isEmpty();
        }

        Delta getContent() {
            return side.text.content().getSlice(sideStart, sideEnd);
        }
    }

    final DocumentText text;
    final List<WordChange> changes = new ArrayList<>();

    Side(DocumentText base, Delta delta) {
        List<TextChange> parts = TextChange.listChanges(delta);
        Document content = base.content().createSnapshot();
        content.applyAccepted(delta);
        text = new DocumentText(content);
        int offset = 0;
        for (int index = 0; index < parts.size(); ) {
            int firstIndex = index;
            int start = parts.get(index).start();
            int previousEnd =
                    changes.isEmpty() ? 0 : changes.get(changes.size() - 1).end();
            while (start > previousEnd && !isCommonBoundary(base, start, offset)) {
                start--;
            }
            int sideStart = start + offset;
            int end;
            int nextStart;
            do {
                end = parts.get(index).end();
                offset += parts.get(index++).getLengthChange();
                nextStart = index < parts.size() ? parts.get(index).start() : base.length();
                while (end < nextStart && !isCommonBoundary(base, end, offset)) {
                    end++;
                }
            } while (end == nextStart && index < parts.size());
            changes.add(new WordChange(this, start, end, sideStart, end + offset, parts.subList(firstIndex, index)));
        }
    }

    private boolean isCommonBoundary(DocumentText base, int index, int offset) {
        return base.isBoundary(index) && text.isBoundary(index + offset);
    }
}
