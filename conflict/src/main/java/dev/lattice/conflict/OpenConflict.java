package dev.lattice.conflict;

import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.history.Author;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The passage {@code [start, end)} of version {@code seq}.
 *
 * @param id positive, of up to 18 digits
 * @param lastSeq the last entry that disputed a character of the passage
 * @param editSeqsByUser the last entry with which each of {@code users} took part, or 0 if that is unknown
 */
public record OpenConflict(
        long id,
        long seq,
        int start,
        int end,
        long lastSeq,
        List<String> users,
        Map<String, Long> editSeqsByUser,
        List<Wording> wordings) {

    /**
     * @param content an encoded delta of inserts
     * @param readers the users who may read it without the history permission
     */
    public record Wording(String user, byte[] content, Set<String> readers) {}

    /** Returns the conflict with all of its users and wordings. */
    public Conflict toConflict() {
        return toConflict("", 1);
    }

    /**
     * Returns the conflict as {@code reader} may get it, whose history starts with version {@code firstSeq}.
     *
     * @param reader empty for the permission to read all wordings
     */
    public Conflict toConflict(String reader, long firstSeq) {
        UnaryOperator<String> maskUser =
                user -> user.equals(reader) || Author.isVisible(editSeqsByUser.getOrDefault(user, 0L), firstSeq)
                        ? user
                        : Author.HIDDEN_USER;
        List<Conflict.Wording> readableWordings = wordings.stream()
                .filter(wording -> reader.isEmpty() || wording.readers().contains(reader))
                .map(wording -> new Conflict.Wording(maskUser.apply(wording.user()), wording.content()))
                .toList();
        return new Conflict(
                id, seq, start, end, users.stream().map(maskUser).distinct().toList(), readableWordings);
    }
}
