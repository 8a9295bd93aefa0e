package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.store.DocumentReader;
import dev.lattice.sequencer.store.StoredMark;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the passage of one conflict through the log, and ends or reopens the conflict by its text. See docs/conflicts.md. */
final class Mark {
    /** A mark keeps a text of this length beyond that of its wordings, so the quota of wordings bounds its memory. */
    private static final int SPARE_TEXT_LENGTH = 256;

    final long id;
    final boolean isRestricted;
    int start;
    int end;
    boolean isOpen;

    /** The version in which this mark was last stored. */
    long storedSeq;

    /** Whether it has changed since then, other than by following the text. */
    boolean isChanged;

    private long seq;
    private List<String> users;
    private List<Conflict.Wording> wordings = List.of();
    private List<String> wordingTexts = List.of();
    private long wordingBytes;
    private @Nullable String text;
    private @Nullable String markedText;
    private boolean needsText;

    Mark(StoredMark stored) {
        Conflict conflict = stored.conflict();
        id = conflict.id();
        isRestricted = stored.isRestricted();
        start = conflict.start();
        end = conflict.end();
        isOpen = stored.isOpen();
        seq = conflict.seq();
        storedSeq = seq;
        users = conflict.users();
        text = stored.text();
        markedText = stored.markedText();
        setWordings(conflict.wordings());
        needsText = isOpen && stored.markedText() == null;
    }

    /** Applies the entries through {@code lastSeq} that each of {@code marks} lacks. */
    static void advanceMarks(DocumentReader reader, Collection<Mark> marks, long lastSeq) {
        long firstSeq = marks.stream().mapToLong(mark -> mark.seq).min().orElse(lastSeq);
        reader.visitEntries(firstSeq, lastSeq, (seq, entry) -> {
            applyEntry(marks, seq, entry.user(), TextChange.listChanges(DeltaCodec.decode(entry.delta())));
            return true;
        });
    }

    private static void applyEntry(Collection<Mark> marks, long seq, String user, List<TextChange> changes) {
        Set<TextChange> choices = new HashSet<>();
        Set<Mark> decided = new HashSet<>();
        for (Mark mark : marks) {
            for (int index = 0; mark.seq < seq && index < changes.size(); index++) {
                if (mark.isChoice(changes.get(index))) {
                    choices.add(changes.get(index));
                    decided.add(mark);
                    marks.stream().filter(mark::subsumes).forEach(decided::add);
                }
            }
        }
        for (Mark mark : marks) {
            if (mark.seq < seq) {
                mark.seq = seq;
                String earlierText = mark.text;
                boolean isUndecided = !choices.isEmpty() && mark.isOpen && !decided.contains(mark);
                if (mark.applyChanges(user, changes, isUndecided ? choices : Set.of()) && earlierText != null) {
                    marks.forEach(other -> other.removeUnfinishedWordings(mark.users, user, earlierText));
                }
            }
        }
    }

    Conflict toConflict() {
        return new Conflict(id, seq, start, end, users, wordings);
    }

    StoredMark toStoredMark() {
        return new StoredMark(toConflict(), isRestricted, isOpen, text, markedText);
    }

    long getWordingBytes() {
        return wordingBytes;
    }

    boolean hasWordings() {
        return !wordings.isEmpty();
    }

    /** Returns whether the passage was deleted with the text around it, which a paste or an undo may insert again. */
    boolean awaitsPaste() {
        return !isOpen && start == end && text == null && markedText != null;
    }

    boolean needsText() {
        return needsText;
    }

    boolean overlaps(Mark other) {
        return (start < other.end && other.start < end) || contains(other) || other.contains(this);
    }

    boolean contains(Mark other) {
        return start <= other.start && other.end <= end;
    }

    /** Returns whether both mark one passage for the same users, as two originals of one edit do. */
    boolean repeats(Mark other) {
        return contains(other) && other.contains(this) && users.equals(other.users);
    }

    /** Reads the passage from {@code content}, which must be this mark's version. */
    void readText(DocumentText content) {
        end = Math.min(end, content.length() - 1);
        start = Math.min(start, end);
        if (!hasWordings()) {
            start = content.findBoundary(start, Math.max(0, start - SPARE_TEXT_LENGTH));
            end = content.findBoundary(end, Math.min(content.length(), end + SPARE_TEXT_LENGTH));
        }
        text = end - start > getMaxTextLength() ? null : content.subSequence(start, end);
        markedText = text;
        needsText = false;
    }

    void removeWordings() {
        setWordings(List.of());
    }

    /** Returns whether a choice in this conflict decides {@code other} too. */
    boolean subsumes(Mark other) {
        return hasWordings() && !other.hasWordings() && contains(other) && users.containsAll(other.users);
    }

    void keepReporterWording() {
        List<Conflict.Wording> kept = wordings.stream()
                .filter(wording -> wording.user().equals(users.get(0)))
                .toList();
        isChanged |= kept.size() < wordings.size();
        setWordings(kept);
    }

    /** Extends this mark, which must have no wordings, to the range and the users of {@code other}. */
    void absorbMark(Mark other) {
        List<String> allUsers = Stream.concat(users.stream(), other.users.stream())
                .distinct()
                .limit(Conflict.MAX_USER_COUNT)
                .toList();
        needsText |= !contains(other);
        isChanged |= !contains(other) || !allUsers.equals(users);
        users = allUsers;
        start = Math.min(start, other.start);
        end = Math.max(end, other.end);
    }

    private void setWordings(List<Conflict.Wording> newWordings) {
        wordings = newWordings;
        wordingTexts = wordings.stream()
                .map(wording -> DeltaCodec.decode(wording.content()).getInsertedText())
                .toList();
        wordingBytes = toConflict().countWordingBytes();
        text = limitText(text);
        markedText = limitText(markedText);
    }

    /** Returns whether {@code change} replaces exactly this passage by a wording, or undoes a resolution. */
    private boolean isChoice(TextChange change) {
        return change.start() == start
                && change.end() == end
                && (isOpen
                        ? wordingTexts.contains(change.text())
                        : change.text().equals(markedText));
    }

    /** Follows the choice of another conflict's wording, whose user has not decided this conflict. */
    private void applyOtherChoice(int changeStart, int changeEnd, String wordingText) {
        boolean isContained = start <= changeStart && changeEnd <= end;
        if (applyChange(changeStart, changeEnd, wordingText)) {
            isOpen = true;
            isChanged = true;
            needsText = true;
            if (!isContained) {
                // The range has grown beyond the text that the wordings replace.
                removeWordings();
            }
        }
    }

    /** Returns whether the entry has removed the wordings. {@code otherChoices} are changes that resolve other marks. */
    private boolean applyChanges(String user, List<TextChange> changes, Set<TextChange> otherChoices) {
        boolean hasNewText = false;
        int offset = 0;
        boolean isTouched = false;
        String openText = isOpen ? text : null;
        boolean wasOpen = isOpen;
        for (TextChange change : changes) {
            int changeStart = change.start() + offset;
            int changeEnd = change.end() + offset;
            if (changeStart > end) {
                break;
            }
            if (changeEnd < start) {
                shiftRange(change.getLengthChange());
            } else if (awaitsPaste()) {
                shiftRange(changeStart - start);
            } else if (otherChoices.contains(change)) {
                applyOtherChoice(changeStart, changeEnd, change.text());
            } else {
                hasNewText |=
                        change.isInsert() && users.contains(user) && continuesWording(user, changeStart, change.text());
                boolean isInPassage = applyChange(changeStart, changeEnd, change.text());
                hasNewText |= isInPassage && !change.text().isEmpty();
                isTouched |= isInPassage;
            }
            offset += change.getLengthChange();
        }
        if (isTouched) {
            updateState(
                    openText, changes.stream().anyMatch(change -> !change.text().isEmpty()));
        }
        // A choice would discard the new text. If an author typed it, a wording may also be half a word.
        boolean areWordingsStale = wasOpen
                && isOpen
                && hasNewText
                && hasWordings()
                && !(isTouched && text != null && text.equals(openText));
        if (areWordingsStale) {
            withdrawWordings();
        } else if (!isOpen && (isTouched || awaitsPaste())) {
            followMovedText(changes);
        }
        return areWordingsStale;
    }

    /** What {@code user} typed in moved text stays behind, so it continues {@code typedText} in another mark than this. */
    private void removeUnfinishedWordings(List<String> conflictUsers, String user, String typedText) {
        for (int index = 0; index < wordings.size() && isOpen && users.equals(conflictUsers); index++) {
            if (wordings.get(index).user().equals(user)
                    && !typedText.isBlank()
                    && wordingTexts.get(index).contains(typedText)) {
                withdrawWordings();
            }
        }
    }

    private void withdrawWordings() {
        removeWordings();
        needsText = true;
        isChanged = true;
    }

    private void shiftRange(int offset) {
        start += offset;
        end += offset;
    }

    /** Returns whether {@code insertedText}, at {@code index} in or next to the passage, may belong in a wording. */
    private boolean continuesWording(String user, int index, String insertedText) {
        if (index == end && start < end && Character.isWhitespace(insertedText.charAt(0))) {
            // The other side may have deleted what follows the author's caret, which the wording then has without a
            // space.
            return IntStream.range(0, wordings.size())
                    .filter(wordingIndex -> wordings.get(wordingIndex).user().equals(user))
                    .noneMatch(wordingIndex -> text != null && text.endsWith(wordingTexts.get(wordingIndex)));
        }
        return index > start || !Character.isWhitespace(insertedText.charAt(insertedText.length() - 1));
    }

    /** Opens the conflict again if the text around it was deleted, and is inserted again: by a paste, a drag or an undo. */
    private void followMovedText(List<TextChange> changes) {
        String marked = markedText;
        if (marked == null || marked.isBlank()) {
            return;
        }
        int offset = 0;
        for (TextChange change : changes) {
            int index =
                    change.text().length() > marked.length() ? DocumentText.indexOfWords(change.text(), marked) : -1;
            // A chosen wording may contain the marked text.
            if (index >= 0 && wordingTexts.stream().noneMatch(change.text()::equals)) {
                start = change.start() + offset + index;
                end = start + marked.length();
                text = marked;
                setOpen(true);
                return;
            }
            offset += change.getLengthChange();
        }
    }

    /** Applies a change that is in or next to the passage. Returns whether it belongs to the passage. */
    private boolean applyChange(int changeStart, int changeEnd, String insertedText) {
        String newText = text == null
                ? (changeStart <= start && changeEnd >= end ? insertedText : null)
                : text.substring(0, Math.max(0, changeStart - start))
                        + insertedText
                        + text.substring(Math.min(text.length(), changeEnd - start));
        int lengthChange = insertedText.length() - (changeEnd - changeStart);
        boolean isInside = changeStart < end && changeEnd > start;
        if (!isInside && !(changeStart == changeEnd && (start == end || restoresText(newText)))) {
            shiftRange(changeStart < end ? lengthChange : 0);
            return false;
        }
        if (isOpen && changeStart <= start && changeEnd >= end) {
            setOpen(false);
        }
        // An empty passage without text awaits a paste. One that was deleted alone, or with a space, is resolved.
        boolean isCut = insertedText.isEmpty() && changeEnd - changeStart > end - start + 1 && "".equals(newText);
        start = Math.min(start, changeStart);
        end = Math.max(end, changeEnd) + lengthChange;
        text = isCut ? null : limitText(newText);
        return true;
    }

    /** An undo of a deletion at an end of the passage is an insert next to it. */
    private boolean restoresText(@Nullable String newText) {
        return !isOpen && newText != null && markedText != null && markedText.contains(newText);
    }

    /** {@code openText} is the passage before the entry, if the conflict was open then. */
    private void updateState(@Nullable String openText, boolean hasInsert) {
        if (text != null && text.equals(markedText)) {
            setOpen(true);
        } else if (start == end || (text != null && wordingTexts.contains(text))) {
            setOpen(false);
        }
        // After a deletion the marked text stays, or retyping the first character that backspaces removed would reopen
        // it.
        if (hasInsert && openText != null) {
            markedText = isOpen ? text : openText;
        }
    }

    private void setOpen(boolean open) {
        isChanged |= open != isOpen;
        isOpen = open;
    }

    private long getMaxTextLength() {
        return SPARE_TEXT_LENGTH + 2 * wordingBytes;
    }

    private @Nullable String limitText(@Nullable String value) {
        return value == null || value.length() > getMaxTextLength() ? null : value;
    }
}
