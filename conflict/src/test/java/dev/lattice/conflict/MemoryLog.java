package dev.lattice.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.ReadableVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A log in memory, which counts the entries that are read from it. */
final class MemoryLog implements EditLog {
    private static final int SNAPSHOT_INTERVAL = 1024;

    long visitedCount;
    private final List<Document> snapshots = new ArrayList<>();
    private final List<LoggedEdit> edits = new ArrayList<>();
    private final Document head;

    MemoryLog(String text) {
        head = Document.fromText(text);
        snapshots.add(head.createSnapshot());
    }

    long getHeadSeq() {
        return 1L + edits.size();
    }

    String getText() {
        return head.getText();
    }

    int getLength() {
        return head.getLength();
    }

    LoggedEdit getEdit(long seq) {
        return edits.get((int) seq - 2);
    }

    void appendEdit(LoggedEdit edit) {
        head.applyAccepted(edit.delta());
        edits.add(edit);
        if (edits.size() % SNAPSHOT_INTERVAL == 0) {
            snapshots.add(head.createSnapshot());
        }
    }

    /** Appends {@code delta} as it is, under a client ID that equals {@code user}, and with its own number as {@code clientSeq}. */
    void appendEdit(String user, Delta delta, @Nullable Declaration declaration) {
        long seq = getHeadSeq() + 1;
        appendEdit(new LoggedEdit(seq, user, user, seq, 0, delta, declaration, List.of(), ReadableVersions.ALL));
    }

    @Override
    public Document readContent(long seq) {
        int index = (int) (seq - 1) / SNAPSHOT_INTERVAL;
        Document content = snapshots.get(index).createSnapshot();
        edits.subList(index * SNAPSHOT_INTERVAL, (int) seq - 1).forEach(edit -> content.applyAccepted(edit.delta()));
        return content;
    }

    @Override
    public void visitEdits(long afterSeq, long lastSeq, Predicate<LoggedEdit> visitor) {
        for (long seq = afterSeq + 1; seq <= lastSeq; seq++) {
            visitedCount++;
            if (!visitor.test(getEdit(seq))) {
                return;
            }
        }
    }

    /** Returns {@code text} with {@code conflicts} in brackets, and bars for newlines other than the last. */
    static String formatConflicts(String text, List<OpenConflict> conflicts) {
        var result = new StringBuilder(text);
        for (int index = conflicts.size() - 1; index >= 0; index--) {
            result.insert(conflicts.get(index).end(), ']')
                    .insert(conflicts.get(index).start(), '[');
        }
        return result.toString().replaceFirst("\n$", "").replace('\n', '|');
    }
}
