package dev.lattice.conflict;

import dev.lattice.protocol.Conflict;
import java.util.List;
import java.util.Set;

/**
 * The passage {@code [start, end)} of version {@code seq}.
 *
 * @param id positive, of up to 18 digits
 * @param lastSeq the last entry that disputed a character of the passage
 */
public record OpenConflict(
        long id, long seq, int start, int end, long lastSeq, List<String> users, List<Wording> wordings) {

    /**
     * @param content an encoded delta of inserts
     * @param readers the users who may read it without the history permission
     */
    public record Wording(String user, byte[] content, Set<String> readers) {}

    /** Returns the conflict with the wordings that {@code user} may read. */
    public Conflict toConflict(String user, boolean readsHistory) {
        List<Conflict.Wording> readableWordings = wordings.stream()
                .filter(wording -> readsHistory || wording.readers().contains(user))
                .map(wording -> new Conflict.Wording(wording.user(), wording.content()))
                .toList();
        return new Conflict(id, seq, start, end, users, readableWordings);
    }
}
