package dev.lattice.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;

/** Numbers the users of a history, and the characters that each of them inserts. */
final class Authors {
    private final Map<String, Integer> authorsByUser = new HashMap<>();
    private final List<String> users = new ArrayList<>(List.of(""));
    private final IntArrayList insertedLengths = new IntArrayList();
    private int[] lengthsBeforeComparison = {};

    Authors() {
        insertedLengths.addInt(0);
    }

    int registerUser(String user) {
        return authorsByUser.computeIfAbsent(user, newUser -> {
            users.add(newUser);
            insertedLengths.addInt(0);
            return users.size() - 1;
        });
    }

    /** Returns the empty string for {@link ChangeList#NO_AUTHOR}. */
    String getUser(int author) {
        return users.get(author);
    }

    /** Records that all characters so far were written before the compared edits. */
    void markComparisonStart() {
        lengthsBeforeComparison = insertedLengths.toIntArray();
    }

    /** Returns who restored or moved {@code span} from a version before the compared ones, or {@link ChangeList#NO_AUTHOR}. */
    int findRestorer(Span span) {
        boolean precedesComparison = span.writer() < lengthsBeforeComparison.length
                && span.offset() < lengthsBeforeComparison[span.writer()];
        if (!precedesComparison) {
            return ChangeList.NO_AUTHOR;
        }
        return span.isMoved() ? span.reinserter() : span.restorer();
    }

    /** Returns the next {@code length} characters that {@code author} writes. */
    Span createSpan(int author, int length) {
        int offset = insertedLengths.getInt(author);
        insertedLengths.setInt(author, offset + length);
        return Span.create(length, author, offset);
    }
}
