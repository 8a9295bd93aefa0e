package dev.lattice.conflict;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import java.util.List;

/**
 * A summary of a deletion of disputed text, which a {@link Checkpoint} keeps. Most undeclared inserts can repeat no such deletion by the
 * rules of {@link UndeclaredMoves}, and so need no replay of the entries before the window. See journal/takeover-cost.md.
 *
 * @param seq the version from which entry {@code entrySeq} of {@code user} has deleted the text
 * @param markedWords an insert of {@code user} that repeats marked words of the text contains one of these
 */
record DisputedDeletion(long entrySeq, long seq, String user, int length, int textHash, List<String> markedWords) {
    /** A longer insert is not searched for marked words, and an edit with more changes is not compared at all. */
    private static final int MAX_SEARCHED_LENGTH = 256;

    /** Returns whether {@code edit} may repeat the text of one of {@code deletions}. */
    static boolean mayRepeatAny(LoggedEdit edit, List<DisputedDeletion> deletions) {
        List<Change> changes = Change.listChanges(edit.delta());
        if (changes.size() > MAX_SEARCHED_LENGTH) {
            return !deletions.isEmpty();
        }
        String inserted = edit.delta().getInsertedText();
        return changes.stream()
                .filter(change -> change.insertLength() >= UndeclaredMoves.MIN_LENGTH)
                .map(change -> inserted.substring(change.insertOffset(), change.insertOffset() + change.insertLength()))
                .anyMatch(text -> deletions.stream().anyMatch(deletion -> deletion.mayBeRepeated(edit.user(), text)));
    }

    private boolean mayBeRepeated(String insertUser, String text) {
        return (text.length() == length && textHash == text.hashCode())
                || (insertUser.equals(user)
                        && markedWords.stream()
                                .anyMatch(words -> text.length() > MAX_SEARCHED_LENGTH || text.contains(words)));
    }

    /** {@code checkpointSeq} is the version of the enclosing checkpoint. */
    void writeTo(ByteWriter writer, long checkpointSeq) {
        writer.writeVarint(checkpointSeq - entrySeq)
                .writeVarint(checkpointSeq - seq)
                .writeString(user)
                .writeVarint(length)
                .writeInt32(textHash)
                .writeList(markedWords, ByteWriter::writeString);
    }

    static DisputedDeletion readFrom(ByteReader reader, long checkpointSeq) {
        return new DisputedDeletion(
                checkpointSeq - reader.readVarint(),
                checkpointSeq - reader.readVarint(),
                reader.readString(),
                reader.readVarint32(),
                reader.readInt32(),
                reader.readList(ByteReader::readString));
    }
}
