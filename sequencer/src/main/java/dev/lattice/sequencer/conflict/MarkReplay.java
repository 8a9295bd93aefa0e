package dev.lattice.sequencer.conflict;

import dev.lattice.store.ConflictReader;
import dev.lattice.store.CutPassage;
import dev.lattice.store.DocumentReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Applies the log to the marks of a document, with the rules that relate one mark to another. */
final class MarkReplay {
    /** The number of entries between two checkpoints bounds the work on cheaper ones. */
    private static final int MIN_COUNTED_COST = 2000;

    private MarkReplay() {}

    /** Applies the entries through {@code lastSeq} that each of {@code knownMarks} lacks, and returns the marks of their pastes. Blocks. */
    static List<Mark> advanceMarks(
            DocumentReader reader, VersionCursor versions, Collection<Mark> knownMarks, long lastSeq) {
        List<Mark> marks = new ArrayList<>(knownMarks);
        long firstSeq = marks.stream().mapToLong(mark -> mark.seq).min().orElse(lastSeq);
        readTexts(reader, versions, marks, firstSeq);
        ConflictReader conflicts = reader.getConflicts();
        reader.visitEntries(firstSeq, lastSeq, (seq, entry) -> {
            var changes = new EntryChanges(reader, conflicts, versions, seq, entry);
            applyEntry(marks, seq, changes);
            if (changes.getCost() >= MIN_COUNTED_COST) {
                marks.stream()
                        .filter(mark -> mark.storedSeq < seq)
                        .forEach(mark -> mark.replayCost += changes.getCost());
            }
            readTexts(reader, versions, marks, seq);
            return true;
        });
        return marks.subList(knownMarks.size(), marks.size());
    }

    /** Reads each missing text in its own version, so that no result depends on where a round ends. */
    private static void readTexts(DocumentReader reader, VersionCursor versions, Collection<Mark> marks, long seq) {
        for (Mark mark : marks) {
            if (mark.needsText && mark.readsContent && mark.isOpen && mark.seq == seq) {
                mark.readText(versions.readVersion(reader, seq));
            }
        }
    }

    private static void applyEntry(Collection<Mark> marks, long seq, EntryChanges entry) {
        Set<TextChange> choices = new HashSet<>();
        Set<Mark> decided = new HashSet<>();
        for (Mark mark : marks) {
            List<TextChange> changes = entry.listChangesAt(mark.start, mark.end);
            if (mark.seq < seq && changes.size() == 1 && mark.isChoice(entry, changes.get(0))) {
                choices.add(changes.get(0));
                decided.add(mark);
                marks.stream().filter(mark::subsumes).forEach(decided::add);
            }
        }
        Map<Mark, RestoredText> restorations = new LinkedHashMap<>();
        List<Mark> pastedMarks = entry.inserts.isEmpty()
                ? List.of()
                : marks.stream()
                        .filter(mark -> mark.seq < seq && (entry.hasPaste() || mark.awaitsKeystroke(entry.user)))
                        .toList();
        List<Mark> cutMarks = new ArrayList<>();
        for (Mark mark : marks) {
            if (mark.seq < seq) {
                CutPassage earlierCut = mark.cut;
                if ((entry.hasPaste() || SharedDeletion.awaitsCharacter(earlierCut)) && mark.mayBeRestored(entry)) {
                    restorations.put(mark, RestoredText.fromMark(entry, mark));
                }
                mark.seq = seq;
                String earlierText = mark.text;
                boolean offeredWordings = mark.offersWordings();
                boolean isUndecided = !choices.isEmpty() && mark.isOpen && !decided.contains(mark);
                if (mark.applyChanges(entry, isUndecided ? choices : Set.of()) && earlierText != null) {
                    marks.forEach(other -> other.removeUnfinishedWordings(mark.users, entry.user, earlierText));
                }
                if (offeredWordings && !mark.isOpen && mark.start == mark.end && mark.isMovedCopy()) {
                    marks.forEach(other -> other.keepLastCopy(mark));
                }
                mark.isChanged |= mark.isOpen && mark.offersWordings() != offeredWordings;
                if (entry.hasPaste() && earlierCut != null && earlierCut.equals(mark.cut)) {
                    cutMarks.add(mark);
                }
            }
        }
        // Of equal passages that were cut one after another, an insert has only the latest.
        cutMarks.sort(Comparator.comparingLong(mark -> -mark.endedSeq));
        for (Mark mark : cutMarks) {
            mark.followPassage(
                    new PassageSearch(Objects.requireNonNull(mark.cut), entry),
                    null,
                    match -> mark.isUnmarked(match, marks));
        }
        restorations.forEach((mark, restored) -> mark.reopenInPlace(restored, marks));
        for (Mark mark : pastedMarks) {
            mark.reopenInContext(entry, marks);
            mark.endOnPastedCopy(entry);
            mark.followOpenCut(entry);
        }
        pastedMarks.forEach(mark -> mark.markPastes(entry, marks));
        pastedMarks.forEach(mark -> mark.replaceLastCopy(marks));
    }
}
