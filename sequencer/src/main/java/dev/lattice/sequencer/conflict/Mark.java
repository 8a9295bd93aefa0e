package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.store.DocumentReader;
import dev.lattice.sequencer.store.StoredMark;
import java.util.Collection;
import java.util.List;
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
            List<TextChange> changes = TextChange.listChanges(DeltaCodec.decode(entry.delta()));
            for (Mark mark : marks) {
                if (mark.seq < seq) {
                    mark.seq = seq;
                    mark.applyChanges(entry.user(), changes);
                }
            }
            return true;
        });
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

    /** Returns whether this conflict is between two users of {@code other}, neither of whom reported that one. */
    boolean isBetweenOthersThan(Mark other) {
        return other.users.stream().skip(1).filter(users::contains).count() > 1;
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

    private void applyChanges(String user, List<TextChange> changes) {
        boolean isContinued = false;
        int offset = 0;
        boolean isTouched = false;
        String openText = isOpen ? text : null;
        for (TextChange change : changes) {
            if (change.start() + offset > end) {
                break;
            }
            if (change.end() + offset < start) {
                start += change.getLengthChange();
                end += change.getLengthChange();
            } else {
                isContinued |= change.isInsert() && continuesWord(change.start() + offset, change.text());
                isTouched |= applyChange(change.start() + offset, change.end() + offset, change.text());
            }
            offset += change.getLengthChange();
        }
        if (isTouched) {
            updateState(
                    openText, changes.stream().anyMatch(change -> !change.text().isEmpty()));
        }
        if (isOpen && isContinued && hasWordings() && users.contains(user) && (openText != null || !isTouched)) {
            // An author was still typing, so a wording may be half a word.
            removeWordings();
            needsText = true;
            isChanged = true;
        } else if (!isOpen && (isTouched || (start == end && text == null))) {
            followMovedText(changes);
        }
    }

    /** Returns whether {@code insertedText}, at {@code index} in or next to the passage, is more than a separate word. */
    private boolean continuesWord(int index, String insertedText) {
        return (index > start || !Character.isWhitespace(insertedText.charAt(insertedText.length() - 1)))
                && (index < end || !Character.isWhitespace(insertedText.charAt(0)));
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
            int shift = changeStart < end ? lengthChange : 0;
            start += shift;
            end += shift;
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
