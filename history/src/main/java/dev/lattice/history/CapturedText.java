package dev.lattice.history;

import dev.lattice.ot.Delta;
import java.util.List;

/**
 * A range of one version, with its history.
 *
 * @param anchor the position before it; see {@link Span#getEndAnchor}
 * @param nextId the character after it
 */
record CapturedText(List<Span> spans, Delta content, long anchor, long nextId, RecentChanges.TrackedRange range) {
    private static final int COMPONENT_BYTES = 80;

    long estimateBytes() {
        return 2L * content.getInsertedLength()
                + (long) COMPONENT_BYTES * content.getComponentCount()
                + content.getFormatBytes()
                + spans.stream().mapToLong(Span::estimateBytes).sum();
    }
}
