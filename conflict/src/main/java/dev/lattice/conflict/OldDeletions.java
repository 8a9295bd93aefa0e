package dev.lattice.conflict;

import dev.lattice.conflict.Checkpoint.Run;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Declaration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The deletions of disputed text that precede a window. Most undeclared inserts can repeat none by the rules of {@link UndeclaredMoves},
 * and so need no replay. Finding that reads the entries once, and checks none. See journal/takeover-cost.md.
 */
final class OldDeletions {
    /**
     * Text that {@code user} has deleted from version {@code seq}.
     *
     * @param textHash null if the text is unknown
     * @param markedWords an insert that repeats marked words of the text contains one of these
     */
    private record Deletion(
            long seq, String user, int length, @Nullable Integer textHash, List<String> markedWords) {
        boolean mayBeRepeated(String insertUser, String text) {
            return (text.length() == length && (textHash == null || textHash == text.hashCode()))
                    || (insertUser.equals(user)
                            && (text.length() > MAX_SEARCHED_LENGTH
                                    || markedWords.stream().anyMatch(text::contains)));
        }
    }

    /** A longer insert is not searched for marked words, and an edit with more changes is not compared at all. */
    private static final int MAX_SEARCHED_LENGTH = 256;

    private final List<Deletion> deletions = new ArrayList<>();
    private final Map<Long, List<Run>> runsBySeq;
    private final long baseSeq;
    /** The version before the entry that is being read, from the first deletion on. */
    private @Nullable Document content;

    /** {@code runs} are deleted, and precede the window from version {@code baseSeq} to {@code lastSeq}. Blocks. */
    OldDeletions(EditLog log, List<Run> runs, long baseSeq, long lastSeq) {
        this.baseSeq = baseSeq;
        runsBySeq = runs.stream().collect(Collectors.groupingBy(Run::seq));
        long firstSeq = runs.stream().mapToLong(Run::seq).min().orElse(lastSeq);
        if (firstSeq < lastSeq) {
            log.visitEdits(firstSeq, lastSeq, edit -> addEdit(log, edit));
        }
        content = null;
    }

    /** Returns whether {@code edit} may repeat text that was deleted from version {@code minSeq} or a later one. */
    boolean mayBeRepeatedBy(LoggedEdit edit, long minSeq) {
        List<Change> changes = Change.listChanges(edit.delta());
        boolean isCompared = changes.size() <= MAX_SEARCHED_LENGTH;
        String inserted = edit.delta().getInsertedText();
        List<String> texts = changes.stream()
                .filter(change -> isCompared && change.insertLength() >= UndeclaredMoves.MIN_LENGTH)
                .map(change -> inserted.substring(change.insertOffset(), change.insertOffset() + change.insertLength()))
                .toList();
        return deletions.stream()
                .anyMatch(deletion -> deletion.seq >= minSeq
                        && (!isCompared || texts.stream().anyMatch(text -> deletion.mayBeRepeated(edit.user(), text))));
    }

    private void addEdit(EditLog log, LoggedEdit edit) {
        long seq = edit.seq() - 1;
        List<Run> runs = runsBySeq.getOrDefault(seq, List.of());
        for (Change change : runs.isEmpty() ? List.<Change>of() : listDeletions(edit.delta())) {
            List<Run> deletedRuns = runs.stream()
                    .filter(run -> run.index() < change.getEndIndex() && change.index() < run.index() + run.length())
                    .toList();
            if (!deletedRuns.isEmpty()) {
                content = content == null ? log.readContent(seq) : content;
                String text = content.getText(change.index(), change.getEndIndex());
                List<String> markedWords = deletedRuns.stream()
                        .map(run -> readFirstWord(text, Math.max(0, run.index() - change.index())))
                        .toList();
                deletions.add(new Deletion(seq, edit.user(), text.length(), text.hashCode(), markedWords));
            }
        }
        if (content != null) {
            content.applyAccepted(edit.delta());
        }
        Declaration declaration = ActionReader.getDeclaration(edit);
        Delta outline = UndeclaredMoves.findTrimmedOutline(declaration, edit.delta());
        for (Change change :
                outline == null || declaration.screenSeq() >= baseSeq ? List.<Change>of() : listDeletions(outline)) {
            deletions.add(new Deletion(declaration.screenSeq(), edit.user(), change.baseLength(), null, List.of("")));
        }
    }

    private static List<Change> listDeletions(Delta delta) {
        return Change.listChanges(delta).stream()
                .filter(change -> !change.isFormat() && change.baseLength() >= UndeclaredMoves.MIN_LENGTH)
                .toList();
    }

    /** Returns the word at {@code index}, which is empty at a space. */
    private static String readFirstWord(String text, int index) {
        return text.substring(
                        UndeclaredMoves.findBoundary(text, index, -1), UndeclaredMoves.findBoundary(text, index + 1, 1))
                .strip();
    }
}
