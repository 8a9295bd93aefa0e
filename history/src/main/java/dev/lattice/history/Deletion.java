package dev.lattice.history;

import dev.lattice.ot.Delta;
import java.util.List;

/** Deleted text with its history. Two deletions are equal only if they are the same object. */
final class Deletion {
    /** Includes the entries of {@link RecentDeletions}. */
    private static final int OVERHEAD_BYTES = 224;

    private static final int COMPONENT_BYTES = 80;

    final int author;

    /** The position from which it was deleted; see {@link Span#getEndAnchor}. */
    final long anchor;

    final List<Span> spans;
    final Delta content;
    final String text;

    /** Whether an insertion has been compared with it by word, which happens once so that the cost stays linear. */
    boolean isCompared;

    Deletion(int author, long anchor, List<Span> spans, Delta content) {
        this.author = author;
        this.anchor = anchor;
        this.spans = spans;
        this.content = content;
        text = content.getInsertedText();
    }

    long estimateBytes() {
        // The text is a second copy unless the content has one component.
        return OVERHEAD_BYTES
                + (content.getComponentCount() == 1 ? 2L : 4L) * content.getInsertedLength()
                + (long) COMPONENT_BYTES * content.getComponentCount()
                + content.getFormatBytes()
                + spans.stream().mapToLong(Span::estimateBytes).sum();
    }

    long getEndAnchor() {
        return spans.get(spans.size() - 1).getEndAnchor();
    }
}
