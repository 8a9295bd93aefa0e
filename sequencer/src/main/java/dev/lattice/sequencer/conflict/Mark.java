package dev.lattice.sequencer.conflict;

import dev.lattice.ot.WordBoundaries;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.TextSearch;
import dev.lattice.sequencer.conflict.PassageSearch.Match;
import dev.lattice.store.CutPart;
import dev.lattice.store.CutPassage;
import dev.lattice.store.MarkHistory;
import dev.lattice.store.StoredMark;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the passage of one conflict through the log, and ends or reopens the conflict by its text. See docs/conflicts.md. */
final class Mark {
    /** A mark keeps a text of this length beyond that of its wordings, so the quota of wordings bounds its memory. */
    private static final int SPARE_TEXT_LENGTH = 256;

    /** Past this many copied characters for one entry, the text is read from the version after it instead. */
    private static final int MAX_COPIED_LENGTH = 1 << 20;

    private static final Pattern WORD = Pattern.compile("\\p{IsIdeographic}|[\\p{L}\\p{M}\\p{N}&&\\P{IsIdeographic}]+");

    final long id;
    long seq;
    int start;
    int end;
    boolean isOpen;
    List<String> users;

    @Nullable
    String text;

    @Nullable
    CutPassage cut;

    boolean needsText;

    /** The version in which this mark was last stored. */
    long storedSeq;

    /** Whether it has changed since then, other than by following the text. */
    boolean isChanged;

    /** Whether another mark has since kept it from opening. A replay may lack that mark, and so have another result. */
    boolean needsCheckpoint;

    /** The last conflict to join this one that a user who has its ID may not have seen, or 0. That ID must then be replaced. */
    long unseenId;

    /** The work of all marks on the entries since then. */
    long replayCost;

    /** False if the mark follows only positions. */
    boolean readsContent = true;

    /** The entry that last ended the conflict. */
    long endedSeq;

    private final boolean isRestricted;
    private final int readerCount;
    private final boolean isProvisional;
    private boolean isExtended;
    private SentenceEnds sentenceEnds;
    private List<Conflict.Wording> wordings = List.of();

    /** Has placeholders for the reporter's wording if {@link #isRestricted}, so that no decision confirms a guess at it. */
    private List<String> wordingTexts = List.of();

    private long wordingBytes;
    private @Nullable String markedText;

    /** Whether it was loaded in the form of feature level 3, which has no {@link MarkHistory}. */
    private final boolean lacksHistory;

    // See MarkHistory.
    private final OpenPeriods periods;
    private long firstSeq;
    private long openedSeq;
    private long markedSeq;
    private long twinRemovalSeq;
    private final CutParts cutParts;

    /** The last entry in which a search found the passage. */
    private long foundSeq;

    Mark(StoredMark stored) {
        this(stored, stored.conflict().id());
    }

    Mark(StoredMark stored, long id) {
        Conflict conflict = stored.conflict();
        this.id = id;
        lacksHistory = stored.details() == null && stored.markedText() != null;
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
        StoredMark.Details details = stored.getDetails();
        readerCount = details.readerCount();
        isProvisional = details.isProvisional();
        isExtended = details.isExtended();
        endedSeq = details.endedSeq();
        sentenceEnds = new SentenceEnds(details.sentenceEnds());
        periods = new OpenPeriods(details.history().periods());
        firstSeq = details.history().firstSeq();
        cutParts = new CutParts(details.history().cutParts());
        openedSeq = details.history().openedSeq();
        markedSeq = details.history().markedSeq();
        twinRemovalSeq = details.history().twinRemovalSeq();
        cut = details.cut() == null && isDeleted() && markedText != null
                ? PassageSearch.describeText(markedText, markedSeq)
                : details.cut();
    }

    /** Returns whether no conflict that ended at another time is open on {@code match}. */
    boolean isUnmarked(Match match, Collection<Mark> marks) {
        return !yieldToMark(
                marks, other -> other.endedSeq != endedSeq && other.start == match.start() && other.end == match.end());
    }

    /** Returns whether an open one of {@code marks} {@code hasPassage}, and then sets {@link #needsCheckpoint}. */
    private boolean yieldToMark(Collection<Mark> marks, Predicate<Mark> hasPassage) {
        boolean isTaken = marks.stream()
                .filter(other -> SharedDeletion.isSharedDeletion(this) || !SharedDeletion.isSharedDeletion(other))
                .anyMatch(other -> other.isOpen && other.seq == seq && hasPassage.test(other));
        needsCheckpoint |= isTaken;
        return isTaken;
    }

    /** Returns the conflict with the wordings that it offers. */
    Conflict toConflict() {
        return new Conflict(id, seq, start, end, users, offersWordings() ? wordings : List.of());
    }

    StoredMark toStoredMark() {
        return new StoredMark(
                new Conflict(id, seq, start, end, users, wordings),
                isRestricted,
                isOpen,
                text,
                markedText,
                new StoredMark.Details(
                        readerCount,
                        isProvisional,
                        isExtended,
                        endedSeq,
                        cut,
                        new MarkHistory(
                                firstSeq,
                                openedSeq,
                                markedSeq,
                                twinRemovalSeq,
                                periods.listPeriods(),
                                cutParts.listParts()),
                        sentenceEnds.indexes()));
    }

    long getWordingBytes() {
        return wordingBytes;
    }

    boolean hasWordings() {
        return !wordings.isEmpty() && !isProvisional;
    }

    /** Returns whether this conflict arose without the late author of {@code other}. */
    boolean lacksReporterOf(Mark other) {
        return !other.users.isEmpty() && !users.contains(other.users.get(0));
    }

    /** Returns whether {@code user} gets the wordings without the history permission. */
    boolean isReader(String user) {
        int index = users.indexOf(user);
        return !isRestricted && index >= 0 && index < readerCount;
    }

    /** Returns whether the conflict ended only because its passage was deleted with the text around it, or has cut parts. */
    boolean awaitsPaste() {
        return !isOpen && (!cutParts.isEmpty() || (cut != null && cut.wasOpen() && (cut.hasContext() || isDeleted())));
    }

    /** Returns whether one character of {@code user} can be the paste of a part. */
    boolean awaitsKeystroke(String user) {
        return cutParts.awaitsKeystroke(user);
    }

    boolean overlaps(Mark other) {
        return (start < other.end && other.start < end) || contains(other) || other.contains(this);
    }

    boolean contains(Mark other) {
        return start <= other.start && other.end <= end;
    }

    /** Returns whether both mark one passage for the same users, as two originals of one edit do. */
    boolean repeats(Mark other) {
        return contains(other)
                && other.contains(this)
                && users.equals(other.users)
                && (isOpen || other.cutParts.listParts().containsAll(cutParts.listParts()))
                && ((cut == null || other.cut == null) ? Objects.equals(cut, other.cut) : cut.isSamePassage(other.cut));
    }

    void removeWordings() {
        setWordings(List.of());
    }

    /** Returns whether a choice in this conflict decides {@code other} too. */
    boolean subsumes(Mark other) {
        return hasWordings() && !other.hasWordings() && contains(other) && users.containsAll(other.users);
    }

    /** Offers the wordings again if {@code other} marks the text next to the passage, because a choice leaves that open. */
    void resumeWordings(Mark other) {
        if (isExtended && other.contains(this) && !contains(other) && !users.containsAll(other.users)) {
            isExtended = false;
            isChanged = true;
        }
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
        if (!contains(other) || !allUsers.equals(users)) {
            // Provisional wordings would end the other conflict too.
            withdrawWordings();
        }
        SentenceEnds joinedEnds = sentenceEnds.joinEnds(other.sentenceEnds);
        isChanged |= !joinedEnds.equals(sentenceEnds);
        sentenceEnds = joinedEnds;
        users = allUsers;
        start = Math.min(start, other.start);
        end = Math.max(end, other.end);
        inheritHistory(other);
    }

    /** Call it before {@code other} joins this mark. Unless it is a further report of the same conflict, this needs a new ID. */
    void recordJoin(Mark other) {
        boolean isSameMerge =
                LongStream.of(openedSeq, other.firstSeq, other.openedSeq).allMatch(otherSeq -> otherSeq == firstSeq)
                        && overlaps(other)
                        && Math.max(end, other.end) - Math.min(start, other.start) <= SPARE_TEXT_LENGTH;
        String firstText = findFirstText();
        String otherText = other.findFirstText();
        boolean addsNothing = contains(other)
                && users.containsAll(other.users)
                && firstText != null
                && ((isIntact() && firstText.equals(text))
                        || (otherText != null && firstText.strip().equals(otherText.strip())));
        if (other.unseenId != 0 || lacksHistory || !(isSameMerge || addsNothing)) {
            unseenId = other.id;
        }
    }

    /** Returns the passage as it was marked, or null if that is not known. */
    private @Nullable String findFirstText() {
        List<MarkHistory.Period> ended = periods.listPeriods();
        if (ended.isEmpty()) {
            return isIntact() ? text : null;
        }
        return ended.get(0).text().isEmpty() ? null : ended.get(0).text();
    }

    /** Returns whether the passage may have read otherwise since it was marked. */
    boolean mayHaveChanged() {
        return lacksHistory || !periods.listPeriods().isEmpty();
    }

    /** Call it when this mark replaces {@code other}. */
    void inheritHistory(Mark other) {
        needsCheckpoint |= other.firstSeq < firstSeq || !other.cutParts.isEmpty();
        firstSeq = Math.min(firstSeq, other.firstSeq);
        other.cutParts.listParts().forEach(cutParts::addPart);
    }

    /** A choice replaces the whole passage, so it would revert a deletion there. */
    boolean offersWordings() {
        return hasWordings() && !isExtended && Objects.equals(text, markedText);
    }

    /** Returns whether the passage has no position, because it was deleted with more than a space. */
    private boolean isDeleted() {
        return !isOpen && start == end && text == null;
    }

    /** Reads the passage from {@code content}, which must be this mark's version. */
    void readText(DocumentText content) {
        int earlierLength = end - start;
        end = Math.min(end, content.length() - 1);
        start = Math.min(start, end);
        if (wordings.isEmpty()) {
            start = content.findBoundary(start, Math.max(0, start - SPARE_TEXT_LENGTH));
            end = content.findBoundary(end, Math.min(content.length(), end + SPARE_TEXT_LENGTH));
        }
        text = end - start > getMaxTextLength() ? null : content.subSequence(start, end);
        // Clients follow the range, but do not widen it.
        isChanged |= end - start > earlierLength || !Objects.equals(text, markedText);
        markedText = text;
        needsText = false;
    }

    private void setWordings(List<Conflict.Wording> newWordings) {
        wordings = newWordings;
        wordingTexts = wordings.stream()
                .map(wording -> isRestricted && wording.user().equals(users.get(0))
                        ? HiddenText.maskText(decodeText(wording))
                        : decodeText(wording))
                .toList();
        wordingBytes = new Conflict(id, seq, start, end, users, wordings).countWordingBytes();
        text = limitText(text);
        markedText = limitText(markedText);
    }

    private static String decodeText(Conflict.Wording wording) {
        return DeltaCodec.decode(wording.content()).getInsertedText();
    }

    /** Returns the texts of the wordings that the user of {@code entry} may read. Blocks. */
    private List<String> listReadableWordings(EntryChanges entry) {
        if (wordings.isEmpty() || isReader(entry.user)) {
            return wordingTexts;
        } else if (entry.knowsHistory()) {
            return isRestricted ? wordings.stream().map(Mark::decodeText).toList() : wordingTexts;
        }
        // Below feature level 4, no version is known to be hidden.
        return entry.isHidden(1) ? List.of() : wordingTexts;
    }

    /** Returns whether {@code change} may replace exactly this passage by a wording, or undoes a resolution. */
    boolean isChoice(EntryChanges entry, TextChange change) {
        return isReplacedBy(change)
                && (isOpen
                        ? hasWordings()
                                && (!(isReader(entry.user) || entry.knowsHistory())
                                        || listReadableWordings(entry).contains(change.text()))
                        : change.text().equals(getKnownText(entry)));
    }

    /**
     * Returns the marked text, or null if it was gone before the user of {@code entry} had access. Any reaction to it would
     * then confirm a guess. Blocks.
     */
    private @Nullable String getKnownText(EntryChanges entry) {
        return isIntact() || isReader(entry.user) || !periods.isHidden(entry, markedSeq) ? markedText : null;
    }

    /** Returns whether the conflict is open on all of its marked text. */
    private boolean isIntact() {
        return isOpen && text != null && text.equals(markedText);
    }

    private boolean isReplacedBy(TextChange change) {
        return change.start() == start && change.end() == end;
    }

    /**
     * Returns whether {@code newText} is a wording that {@code user} can know. Any reaction to another would confirm a guess
     * at deleted text. {@code seenText} is a version of the passage that this user may read.
     */
    private boolean isKnownWording(String user, String newText, @Nullable String seenText) {
        int index = wordingTexts.indexOf(newText);
        if (index < 0 || isReader(user)) {
            return index >= 0;
        }
        return seenText != null && isSubsequence(newText, seenText);
    }

    private static List<String> listWords(String passage) {
        return WORD.matcher(passage).results().map(MatchResult::group).toList();
    }

    static boolean isSubsequence(String part, String whole) {
        int length = 0;
        for (int index = 0; index < whole.length() && length < part.length(); index++) {
            length += whole.charAt(index) == part.charAt(length) ? 1 : 0;
        }
        return length == part.length();
    }

    /** Both texts must be of a mark, whose quota bounds the work. */
    private static boolean containsText(String whole, String part) {
        return TextSearch.containsText(whole, part, new CostMeter(Job.createUnmetered(Job.NO_USER)));
    }

    /** Follows the choice of another conflict's wording, whose user has not decided this conflict. */
    private void applyOtherChoice(int changeStart, int changeEnd, String wordingText) {
        boolean keepsWordings = offersWordings() && start <= changeStart && changeEnd <= end;
        if (applyChange(changeStart, changeEnd, wordingText, null)) {
            isOpen = true;
            isChanged = true;
            needsText = true;
            if (!keepsWordings) {
                // The range may have grown beyond the text that the wordings replace.
                removeWordings();
            }
        }
    }

    /** Returns whether new text has removed the wordings. {@code otherChoices} are changes that resolve other marks. */
    boolean applyChanges(EntryChanges entry, Set<TextChange> otherChoices) {
        if (!wordings.isEmpty() && entry.hasFormatIn(start, end)) {
            // A choice would revert the format.
            withdrawWordings();
        }
        List<TextChange> changes = entry.listChangesAt(start, end);
        CutPassage newCut = changes.size() == 1 && !otherChoices.contains(changes.get(0))
                ? describeCut(entry, changes.get(0))
                : null;
        boolean isChosen = isOpen
                && changes.size() == 1
                && isReplacedBy(changes.get(0))
                && offersWordings()
                && listReadableWordings(entry).contains(changes.get(0).text());
        if (cut != null
                && SharedDeletion.awaitsUndo(cut)
                && markedText != null
                && SharedDeletion.isAmbiguous(cut, entry, changes)) {
            markedText = null;
        }
        String openText = isOpen ? text : null;
        String knownText = changes.isEmpty() ? null : getKnownText(entry);
        String intactText = !changes.isEmpty() && isIntact() ? text : null;
        int earlierStart = start;
        int earlierEnd = end;
        markedSeq = intactText == null ? markedSeq : seq - 1;
        boolean wasOpen = isOpen;
        if (text != null && (long) changes.size() * text.length() > MAX_COPIED_LENGTH) {
            text = null;
            needsText = true;
        }
        boolean hasNewText = false;
        boolean hasInsert = false;
        boolean isTouched = false;
        int offset = entry.getOffset(start);
        shiftRange(offset);
        for (TextChange change : changes) {
            int changeStart = change.start() + offset;
            int changeEnd = change.end() + offset;
            if (isDeleted()) {
                shiftRange(changeStart - start);
            } else if (otherChoices.contains(change)) {
                applyOtherChoice(changeStart, changeEnd, change.text());
            } else if (change.isInsert() && knownText != null && restoreMarkedText(changeStart, change.text())) {
                isTouched = true;
            } else {
                boolean isAdjacent = changeStart == end || changeEnd == start;
                hasNewText |= isAdjacent && continuesWording(entry.user, changeStart == end, change.text());
                boolean isInPassage = applyChange(changeStart, changeEnd, change.text(), knownText);
                hasInsert |= isInPassage && !change.text().isEmpty();
                isTouched |= isInPassage;
            }
            offset += change.getLengthChange();
        }
        boolean isRestored = isTouched && text != null && text.equals(knownText);
        if (isTouched) {
            if (isRevertedBy(entry, changes)) {
                setOpen(false);
            }
            updateState(entry, knownText, openText, hasInsert);
        }
        if (isTouched && wasOpen && isOpen && readsContent) {
            CutPassage part = PasteSearch.describePart(entry, changes, earlierStart, earlierEnd);
            if (part != null) {
                cutParts.addPart(new CutPart(part, false));
            }
        }
        // An insert replaces the marked text, and tryEndAsReverted needs the first.
        boolean replacesFirstText = hasInsert && periods.listPeriods().isEmpty();
        if (intactText != null && (!isIntact() || replacesFirstText) && readsContent) {
            periods.addPeriod(entry, openedSeq, earlierStart, intactText);
        }
        if (isTouched && (intactText == null || !isIntact())) {
            openedSeq = seq;
        }
        if (wasOpen
                && isTouched
                && start == end
                && text != null
                && isLastCopy()
                && entry.mayPrecedeMarksOf(twinRemovalSeq)) {
            // The choice of its absence was in flight. The empty passage offers the text.
            markedText = text;
            setOpen(true);
        }
        isExtended |= hasNewText && !isRestored;
        // A choice would discard the new text. If an author typed it, a wording may also be half a word.
        boolean areWordingsStale = wasOpen
                && isOpen
                && !wordings.isEmpty()
                && !isRestored
                && ((hasNewText && users.contains(entry.user)) || hasInsert || (isTouched && text == null));
        if (areWordingsStale) {
            withdrawWordings();
        } else if (!isOpen && newCut != null) {
            if (isTouched && (newCut.hasContext() || start == end)) {
                cut = newCut;
                isChanged = true;
            }
            followPassage(new PassageSearch(newCut, entry), changes.get(0), match -> true);
            if (isOpen && !newCut.hasContext() && !isReader(entry.user)) {
                // A wording would have ended the conflict, so this user gets no second guess at one.
                removeWordings();
            }
        }
        if (isChosen
                && !isOpen
                && (removesBoundary(entry, earlierStart, start) || removesBoundary(entry, earlierEnd, end))) {
            // The wording has another neighbor than its author saw, and nobody wrote their joint word.
            setOpen(true);
            withdrawWordings();
        }
        if (!sentenceEnds.indexes().isEmpty()) {
            followSentences(entry);
        }
        return areWordingsStale;
    }

    /** Returns whether the word boundary at {@code baseIndex} is none at {@code resultIndex}, after {@code entry}. Blocks. */
    private static boolean removesBoundary(EntryChanges entry, int baseIndex, int resultIndex) {
        return entry.readBase().isBoundary(baseIndex) && !entry.readResult().isBoundary(resultIndex);
    }

    /** Returns whether {@code entry} restores a version without this conflict. Only one with a text could open again. Blocks. */
    private boolean isRevertedBy(EntryChanges entry, List<TextChange> changes) {
        RestoredVersion version = isOpen && text != null && markedText != null && entry.restoredSeq < firstSeq
                ? entry.readRestoredVersion(openedSeq)
                : null;
        return version != null
                && version.precedesMerge(
                        users,
                        firstSeq,
                        changes.stream()
                                .flatMap(change -> Stream.of(change.start(), change.end()))
                                .allMatch(entry.readBase()::isBoundary));
    }

    private void followSentences(EntryChanges entry) {
        boolean isContinued = isOpen && sentenceEnds.isContinuedBy(entry);
        sentenceEnds = isOpen && foundSeq != seq ? sentenceEnds.applyEntry(entry) : SentenceEnds.NONE;
        if (isContinued && !sentenceEnds.indexes().isEmpty() && sentenceEnds.areComplete(entry.readResult())) {
            setOpen(false);
            // It was no conflict, so no undo or restore reopens it.
            markedText = null;
            needsText = false;
            cutParts.removeParts(part -> true);
            removeWordings();
        }
    }

    /** Returns the passage if {@code change} deletes all of it without choosing a wording, or else null. */
    private @Nullable CutPassage describeCut(EntryChanges entry, TextChange change) {
        boolean deletesPassage = !change.isInsert() && change.start() <= start && end <= change.end();
        // The range of a passage that is already cut is only the text that has replaced it.
        boolean isCut = isDeleted() || (cut != null && cut.hasContext()) || (!isOpen && text == null);
        return !readsContent
                        || !deletesPassage
                        || isCut
                        || (isReplacedBy(change) && listReadableWordings(entry).contains(change.text()))
                ? null
                : PassageSearch.describePassage(entry, change, start, end, isOpen, text, getKnownText(entry));
    }

    /** What {@code user} typed in moved text stays behind, so it continues {@code typedText} in another mark than this. */
    void removeUnfinishedWordings(List<String> conflictUsers, String user, String typedText) {
        for (int index = 0; index < wordings.size() && isOpen && users.equals(conflictUsers); index++) {
            if (wordings.get(index).user().equals(user)
                    && !typedText.isBlank()
                    && (!isReader(user) || containsText(wordingTexts.get(index), typedText))) {
                withdrawWordings();
            }
        }
    }

    /** Returns whether the conflict is between the passage and its absence, as where both sides moved it. */
    boolean isMovedCopy() {
        return markedText != null && wordingTexts.contains(markedText) && wordingTexts.contains("");
    }

    /** Returns whether the only wording is the passage itself, as {@link #keepLastCopy} leaves it. */
    private boolean isLastCopy() {
        return markedText != null
                && wordingTexts.equals(List.of(markedText))
                && listWords(markedText).size() > 1;
    }

    /** Stops offering the absence of this passage if it may be the other copy of {@code deleted}. */
    void keepLastCopy(Mark deleted) {
        if (!isOpen || !isMovedCopy() || !users.equals(deleted.users)) {
            return;
        }
        List<String> words = listWords(Objects.requireNonNull(markedText));
        Set<String> deletedWords = new HashSet<>(listWords(Objects.requireNonNull(deleted.markedText)));
        if (words.size() > 1
                && 2 * words.stream().filter(deletedWords::contains).count() > words.size()) {
            setWordings(List.of(wordings.get(wordingTexts.indexOf(markedText))));
            twinRemovalSeq = deleted.endedSeq;
            isChanged = true;
        }
    }

    /**
     * Adds a mark to {@code marks} for each paste by {@code entry} of a part of this conflict, or of what may be text of it that
     * its user may not read. This mark stays where it is, since the paste may be unrelated. Blocks.
     */
    void markPastes(EntryChanges entry, Collection<Mark> marks) {
        // A replay derives the same IDs.
        var ids = new SplittableRandom(Long.reverse(seq) ^ id);
        List<CutPart> parts = cutParts.listParts();
        for (int index = parts.size() - 1; index >= 0; index--) {
            markPastedPart(parts.get(index), entry, marks, ids);
        }
        // A restore may bring back an earlier text of an open conflict elsewhere.
        Match restored = isOpen && markedText != null && foundSeq < seq && entry.restoredSeq < seq
                ? periods.findPassage(entry, markedText)
                : null;
        if (restored != null && !isCovered(restored, marks)) {
            addPasteMark(restored, marks, ids);
        }
        CutPassage passage = cut != null && cut.wasOpen() ? cut : null;
        if (passage != null && isHidden(passage, entry)) {
            cut = markEqualLength(passage, entry, marks, ids) ? passage.withLengthMatch() : passage;
        } else if (passage != null && !passage.samples().isEmpty()) {
            Match match = new PasteSearch(passage, entry).findPart(start);
            if (match == null || isCovered(match, marks)) {
                return;
            } else if (PasteSearch.isPartOf(passage, match)) {
                addPasteMark(match, marks, ids);
            } else {
                moveMark(passage, match, passage.text(), true);
            }
        }
    }

    private void markPastedPart(CutPart part, EntryChanges entry, Collection<Mark> marks, SplittableRandom ids) {
        CutPassage passage = part.passage();
        if (holdsOnlyParts() && !entry.user.equals(passage.user())) {
            // No other user has it on the clipboard.
            return;
        }
        // The part may come from another mark, so the readers of this one have no right to it.
        if (isVersionHidden(passage, entry) || (holdsOnlyParts() && passage.length() == 0)) {
            if (!part.isPasted() && markEqualLength(passage, entry, marks, ids)) {
                if (passage.length() == 0) {
                    cutParts.removeParts(passage::equals);
                } else {
                    cutParts.replacePart(part, new CutPart(passage.withLengthMatch(), false));
                }
            }
            return;
        }
        var search = new PasteSearch(passage, entry);
        boolean isUndecided = isOpen || (cut != null && cut.wasOpen());
        Match match = part.isPasted() && foundSeq == seq
                ? null
                : isUndecided ? search.findPart(start) : search.findUnchangedPart(start);
        if (PasteSearch.isKeystroke(passage)
                && entry.user.equals(passage.user())
                && entry.inserts.stream().anyMatch(insert -> !insert.text().isBlank())) {
            cutParts.removeParts(passage::equals);
            if (match != null && !isCovered(match, marks)) {
                addPasteMark(match, marks, ids);
            }
            return;
        } else if (match == null) {
            return;
        }
        Mark paste = isCovered(match, marks) ? null : addPasteMark(match, marks, ids);
        if (PasteSearch.isPartOf(passage, match)) {
            return;
        } else if (paste == null) {
            cutParts.replacePart(part, new CutPart(passage, true));
        } else {
            cutParts.removeParts(passage::equals);
            paste.cutParts.addPart(new CutPart(passage, true));
        }
    }

    /** Returns whether it has added a mark for an insert with the deleted length of {@code passage}. Blocks. */
    private boolean markEqualLength(
            CutPassage passage, EntryChanges entry, Collection<Mark> marks, SplittableRandom ids) {
        var search = new PasteSearch(passage, entry);
        Match match = search.findByLength(start, end);
        if (match == null || (holdsOnlyParts() && search.isExpired()) || isCovered(match, marks)) {
            return false;
        }
        addPasteMark(match, marks, ids)
                .cutParts
                .addPart(CutPart.fromLength(passage.user(), passage.baseSeq(), passage.deletedLength()));
        return true;
    }

    /** See {@link StoredMark#fromCutParts}. */
    private boolean holdsOnlyParts() {
        return readerCount == 0;
    }

    private Mark addPasteMark(Match match, Collection<Mark> marks, SplittableRandom ids) {
        var paste = new Mark(StoredMark.withoutText(
                new Conflict(OriginalChecker.createId(ids), seq, match.start(), match.end(), users, List.of())));
        paste.firstSeq = firstSeq;
        paste.needsCheckpoint = true;
        needsCheckpoint = true;
        marks.add(paste);
        return paste;
    }

    /** Returns an ended mark for the parts that a dismissal of this one does not decide, or null if there are none. */
    @Nullable
    Mark createUnpastedPartsMark() {
        List<CutPart> parts = cutParts.listUnpastedParts();
        long partsId = OriginalChecker.createId(new SplittableRandom(id));
        return parts.isEmpty()
                ? null
                : new Mark(StoredMark.fromCutParts(
                        new Conflict(partsId, seq, start, start, users, List.of()), firstSeq, parts));
    }

    private boolean isCovered(Match match, Collection<Mark> marks) {
        return yieldToMark(marks, other -> {
            boolean isHost = other.start <= match.start() && match.end() <= other.end;
            if (isHost && other != this && other.foundSeq < seq) {
                other.unseenId = id;
            }
            return isHost;
        });
    }

    /** Returns whether the user of {@code entry} may not read {@code passage}. Blocks. */
    private boolean isHidden(CutPassage passage, EntryChanges entry) {
        return isVersionHidden(passage, entry) && !isReader(entry.user);
    }

    private boolean isVersionHidden(CutPassage passage, EntryChanges entry) {
        return !entry.knowsContext(passage) && periods.isHidden(entry, passage.baseSeq());
    }

    /** Follows a paste of text that was cut before a restricted check marked its position. Blocks. */
    void followOpenCut(EntryChanges entry) {
        if (!isOpen || text == null || markedText == null || !isRestricted || start < end) {
            return;
        }
        try {
            followRestrictedCut(entry);
        } catch (CostMeter.TooCostlyException exception) {
            withdrawWordings();
        }
    }

    /** A restricted check marks only the position of a cut. Each side may read the other side's wording of it. */
    private void followRestrictedCut(EntryChanges entry) {
        int userIndex = users.indexOf(entry.user);
        for (int index = 0; index < wordings.size() && userIndex >= 0 && userIndex < readerCount; index++) {
            String wording = decodeText(wordings.get(index));
            String prefix = wording.substring(0, Math.min(wording.length(), SPARE_TEXT_LENGTH));
            for (TextChange insert : entry.inserts) {
                if (!wordings.get(index).user().equals(entry.user)
                        && new RestoredText(entry, List.of(insert), false).resemblesText(prefix)) {
                    start = entry.getResultIndex(insert);
                    end = start + insert.text().length();
                    withdrawWordings();
                    return;
                }
            }
        }
    }

    /** Makes this the last copy if it has just returned and the other one is deleted. */
    void replaceLastCopy(Collection<Mark> marks) {
        if (isOpen && openedSeq == seq && isMovedCopy()) {
            marks.stream()
                    .filter(other -> !other.isOpen && other.start == other.end && other.isLastCopy())
                    .forEach(this::keepLastCopy);
        }
    }

    /** Ends the empty conflict that offers a last copy if {@code entry} pastes that copy. Blocks. */
    void endOnPastedCopy(EntryChanges entry) {
        if (!isOpen
                || start < end
                || twinRemovalSeq == 0
                || wordings.size() != 1
                || (!isReader(entry.user) && entry.isHidden(openedSeq - 1))) {
            return;
        }
        String copy = wordingTexts.get(0);
        try {
            String words = copy.strip();
            if (entry.inserts.stream().anyMatch(insert -> TextSearch.containsText(insert.text(), words, entry.meter))) {
                markedText = copy;
                markedSeq = seq;
                foundSeq = seq;
                setOpen(false);
            }
        } catch (CostMeter.TooCostlyException exception) {
            withdrawWordings();
        }
    }

    /** Ends the conflict until its first text returns. Returns false if the passage still has that text. */
    boolean tryEndAsReverted() {
        if (isOpen) {
            String firstText = periods.listPeriods().stream()
                    .findFirst()
                    .map(MarkHistory.Period::text)
                    .filter(periodText -> !periodText.isEmpty())
                    .orElse(markedText);
            if (Objects.equals(text, firstText)) {
                return false;
            }
            markedText = firstText;
            setOpen(false);
            if (text != null && text.length() != end - start) {
                // The range has grown in this round, and only an open mark reads its text again.
                text = null;
            }
        }
        return true;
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

    /** Returns whether {@code insertedText}, at the end or else at the start of the passage, may belong in a wording. */
    private boolean continuesWording(String user, boolean isAtEnd, String insertedText) {
        String passage = text;
        if (insertedText.isEmpty() || wordings.isEmpty() || !isOpen) {
            return false;
        } else if (passage == null || passage.isEmpty()) {
            return true;
        }
        boolean isSeparated = Character.isWhitespace(insertedText.charAt(isAtEnd ? 0 : insertedText.length() - 1));
        if (!isSeparated && (users.contains(user) || !isAtEnd || !passage.endsWith("\n"))) {
            return true;
        }
        // The other side may have deleted what follows an author's caret, which the wording then has without a space.
        boolean mayLackSpace = isAtEnd
                && users.contains(user)
                && IntStream.range(0, wordings.size())
                        .noneMatch(index ->
                                wordings.get(index).user().equals(user) && passage.endsWith(wordingTexts.get(index)));
        return mayLackSpace || restoresWords(passage);
    }

    /** Returns whether a wording has deleted words, which new text around {@code passage} may have brought back too. */
    private boolean restoresWords(String passage) {
        int wordCount = listWords(passage).size();
        return wordingTexts.stream().anyMatch(wording -> listWords(wording).size() > wordCount);
    }

    /**
     * Moves this ended mark to where the entry inserts its passage: by a paste, a drag, a revision or an undo.
     *
     * @param deletion the change that has deleted the passage, or null if that is in an earlier entry
     */
    void followPassage(PassageSearch search, @Nullable TextChange deletion, Predicate<Match> isUnmarked) {
        CutPassage passage = search.cut();
        String marked = getKnownText(search.entry());
        if (isHidden(passage, search.entry())) {
            return;
        }
        Match match;
        try {
            match = search.findText(passage.text(), start, deletion != null);
            // Nothing relates a resolved passage that was deleted alone to an insert of the marked text elsewhere.
            Match markedMatch =
                    marked == null || marked.equals(passage.text()) || !(passage.wasOpen() || passage.hasContext())
                            ? null
                            : search.findText(marked, start, deletion != null);
            if (marked != null
                    && markedMatch != null
                    && isUnmarked.test(markedMatch)
                    && (match == null || Match.BY_CONTEXT.compare(markedMatch, match) >= 0)) {
                moveMark(passage, markedMatch, marked, true);
                return;
            }
            // Where the passage is one side's wording, as after two moves, deleting one copy is a resolution.
            if (match == null
                    && deletion != null
                    && deletion.text().isEmpty()
                    && passage.wasOpen()
                    && !wordingTexts.contains(passage.text())) {
                match = search.entry().readRecentPastes().findCopy(passage, search.entry().meter);
            }
        } catch (CostMeter.TooCostlyException exception) {
            match = search.coverInserts();
        }
        boolean isLong = passage.length() > passage.text().length();
        if (match == null && isLong && deletion != null && deletion.text().length() > SPARE_TEXT_LENGTH) {
            // Only the start of the passage was searched for, and the replacement may have the rest.
            match = new Match(start, end, false, 0);
        }
        if (match != null
                && (deletion != null || !PasteSearch.isPartOf(passage, match))
                && isUnmarked.test(match)
                && (passage.wasOpen() || match.end() - match.start() == passage.length())) {
            moveMark(passage, match, passage.text(), passage.wasOpen());
        }
    }

    /** Returns whether the conflict has ended, and the text that resolved it is absent or changed by {@code entry}. */
    boolean mayBeRestored(EntryChanges entry) {
        return !isOpen
                && (start == end
                        || cut != null
                        || entry.listChangesAt(start, end).stream()
                                .anyMatch(change -> change.start() < end && change.end() > start));
    }

    /** Returns whether the marked text counts as restored if {@code change}, which touches this ended mark, inserts it. */
    boolean mayReopenAt(EntryChanges entry, TextChange change) {
        return cut == null
                || !SharedDeletion.awaitsUndo(cut)
                || SharedDeletion.mayBeUndo(cut, users, start, entry, change);
    }

    /** Opens the conflict again if its text is back where it was, whatever has become of the text around it. */
    void reopenInPlace(RestoredText restored, Collection<Mark> marks) {
        EntryChanges entry = restored.entry();
        if (isOpen
                || foundSeq == seq
                || (restored.isRestore()
                        ? !periods.mayContainSeq(entry.restoredSeq)
                        : restored.inserts().isEmpty())) {
            return;
        }
        String knownText = getKnownText(entry);
        if (knownText == null || knownText.isBlank()) {
            return;
        }
        CutPassage passage = cut;
        String marked = SharedDeletion.awaitsUndo(passage)
                ? SharedDeletion.findRestoredPart(knownText, restored.inserts())
                : knownText;
        Match match;
        try {
            match = restored.findText(marked, passage != null && passage.wasOpen() ? passage.occurrenceCount() : 1);
            match = match == null ? restored.findElsewhere(marked) : match;
            // A wording may contain the marked text.
            if (match == null
                    || (passage != null && !restored.mayRevise(passage))
                    || listReadableWordings(entry).stream()
                            .anyMatch(wording -> wording.length() > marked.length()
                                    && containsText(wording, marked)
                                    && restored.findText(wording, 1) != null)) {
                return;
            }
        } catch (CostMeter.TooCostlyException exception) {
            match = new PassageSearch(PassageSearch.describeText(marked, markedSeq), entry).coverInserts();
        }
        if (SharedDeletion.awaitsUndo(passage) ? !isCovered(match, marks) : isUnmarked(match, marks)) {
            boolean hadEqualText = passage != null && passage.otherContextLength() >= 0;
            markedText = marked;
            moveMark(match, marked, true, !hadEqualText && !restoresWords(marked));
        }
    }

    /** Opens the conflict again if {@code entry} brings back its passage between the text that once surrounded it. Blocks. */
    void reopenInContext(EntryChanges entry, Collection<Mark> marks) {
        Match match = isOpen || markedText == null || (endedSeq == seq && entry.restoredSeq > seq)
                ? null
                : periods.findPassage(entry, markedText);
        if (match != null && !isCovered(match, marks)) {
            String foundText = entry.readResult().subSequence(match.start(), match.end());
            moveMark(match, foundText, true, foundText.equals(markedText));
            markedText = foundText;
        }
    }

    private void moveMark(CutPassage passage, Match match, String newText, boolean open) {
        moveMark(match, newText, open, match.contextLength() == passage.getContextLength() || !restoresWords(newText));
        if (open && passage.wasOpen() && passage.baseSeq() < seq - 1) {
            // The clipboard still has it.
            cutParts.addPart(new CutPart(passage, true));
        }
    }

    private void moveMark(Match match, String newText, boolean open, boolean mayKeepWordings) {
        foundSeq = seq;
        openedSeq = seq;
        start = match.start();
        end = match.end();
        text = newText;
        cut = null;
        isChanged = true;
        setOpen(open);
        if (!match.isExact() || !mayKeepWordings) {
            removeWordings();
            needsText = newText.length() != end - start;
        }
    }

    /**
     * Applies an insert next to the passage if a part of it completes the marked text, as does the undo of a deletion that
     * reached into the passage. Returns whether it did.
     */
    private boolean restoreMarkedText(int index, String insertedText) {
        int missingLength = text == null || markedText == null ? 0 : markedText.length() - text.length();
        int remainingLength = insertedText.length() - missingLength;
        if (missingLength <= 0 || remainingLength < 0) {
            return false;
        }
        if (index == end
                && WordBoundaries.isBoundary(insertedText, missingLength)
                && (text + insertedText.substring(0, missingLength)).equals(markedText)) {
            end += missingLength;
        } else if (index == start
                && WordBoundaries.isBoundary(insertedText, remainingLength)
                && (insertedText.substring(remainingLength) + text).equals(markedText)) {
            start += remainingLength;
            end += insertedText.length();
        } else {
            return false;
        }
        text = markedText;
        isChanged = true;
        return true;
    }

    /** Applies a change that is in or next to the passage. Returns whether it belongs to the passage. */
    private boolean applyChange(int changeStart, int changeEnd, String insertedText, @Nullable String knownText) {
        String newText = text == null
                ? (changeStart <= start && changeEnd >= end ? insertedText : null)
                : text.substring(0, Math.max(0, changeStart - start))
                        + insertedText
                        + text.substring(Math.min(text.length(), changeEnd - start));
        int lengthChange = insertedText.length() - (changeEnd - changeStart);
        boolean isInside = changeStart < end && changeEnd > start;
        if (!isInside && !(changeStart == changeEnd && (start == end || restoresText(newText, knownText)))) {
            shiftRange(changeStart < end ? lengthChange : 0);
            return false;
        }
        // The SDK of release 0.2.0 reports an empty range before the edit that inserts the conflicting text there.
        // A restricted check marks the position of a cut, where an undo may bring back deleted words.
        boolean isFilled = start == end && changeStart == changeEnd && (wordings.isEmpty() || isRestricted);
        if (isOpen && changeStart <= start && changeEnd >= end && !isFilled) {
            setOpen(false);
        }
        // A passage that was deleted alone, or with a space, keeps its position.
        boolean isCut = insertedText.isEmpty() && changeEnd - changeStart > end - start + 1 && "".equals(newText);
        start = Math.min(start, changeStart);
        end = Math.max(end, changeEnd) + lengthChange;
        text = isCut ? null : limitText(newText);
        return true;
    }

    /** An undo of a deletion at an end of the passage is an insert next to it. */
    private boolean restoresText(@Nullable String newText, @Nullable String knownText) {
        return !isOpen && newText != null && knownText != null && containsText(knownText, newText);
    }

    /** {@code openText} is the passage before the entry, if the conflict was open then. */
    private void updateState(
            EntryChanges entry, @Nullable String knownText, @Nullable String openText, boolean hasInsert) {
        if (text != null && text.equals(knownText)) {
            setOpen(true);
        } else if (start == end
                || (text != null && isKnownWording(entry.user, text, knownText == null ? openText : knownText))) {
            setOpen(false);
            if (start < end) {
                // A part of one wording is no merge, and deleting it was a step of this resolution.
                cutParts.removeParts(part -> part.length() > 0
                        && part.user().equals(entry.user)
                        && listReadableWordings(entry).stream()
                                .anyMatch(wording -> containsText(wording, part.text())));
            }
        }
        // After a deletion the marked text stays, or retyping the first character that backspaces removed would reopen
        // it.
        if (hasInsert && openText != null) {
            markedText = isOpen ? text : openText;
            markedSeq = seq - 1;
        }
    }

    private void setOpen(boolean open) {
        isChanged |= open != isOpen;
        if (open) {
            cut = null;
        } else if (isOpen) {
            endedSeq = seq;
        }
        isOpen = open;
    }

    private long getMaxTextLength() {
        return SPARE_TEXT_LENGTH + 2 * wordingBytes;
    }

    private @Nullable String limitText(@Nullable String value) {
        return value == null || value.length() > getMaxTextLength() ? null : value;
    }
}
