package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Conflict;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.BatchReplay.Batch;
import dev.lattice.sequencer.conflict.Side.WordChange;
import dev.lattice.sequencer.conflict.WordAlignment.Copy;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the base, mine and theirs by word, and finds the passages that merged to what neither side wrote. */
final class WordComparison {
    /** A slice of a version that {@code user} had. */
    record Wording(String user, Delta content) {}

    /**
     * A conflict in {@code [start, end)} of the version after the batch, which reads {@code text}.
     *
     * @param isOpen false if {@code text} was removed there, and is a conflict only if it is pasted
     * @param readerCount how many of {@code users}, from the first, had access before any text of its wordings was deleted
     * @param sentenceEnds see {@link SentenceEnds}
     * @param firstDeletionSeq see {@link PassageHistory#firstDeletionSeq}
     */
    record Finding(
            int start,
            int end,
            @Nullable String text,
            List<String> users,
            List<Wording> wordings,
            boolean isOpen,
            int readerCount,
            List<Integer> sentenceEnds,
            long firstDeletionSeq) {
        Finding withSentenceEnds(List<Integer> ends) {
            return new Finding(start, end, text, users, wordings, isOpen, readerCount, ends, firstDeletionSeq);
        }

        Finding withoutWordings() {
            return new Finding(start, end, text, users, List.of(), isOpen, readerCount, sentenceEnds, firstDeletionSeq);
        }

        Finding limitReaders(int maxCount) {
            return new Finding(
                    start,
                    end,
                    text,
                    users,
                    wordings,
                    isOpen,
                    Math.min(readerCount, maxCount),
                    sentenceEnds,
                    firstDeletionSeq);
        }

        long estimateHeapBytes() {
            return BYTES_PER_RECORD
                    + (text == null ? 0 : 2L * text.length())
                    + wordings.stream()
                            .mapToLong(wording -> DeltaCosts.estimateHeapBytes(wording.content()))
                            .sum();
        }
    }

    private record HiddenCut(Side side, int length) {}

    /** Changes that are further apart have an unchanged word between them, unless a word is longer than this. */
    private static final int MAX_WORD_LENGTH = 256;

    /** A mark stores no longer wording, and no text of more than four times this length. */
    private static final int MAX_WORDING_LENGTH = 16_384;

    /** A finding or a {@link PassageHistory}, without its texts. */
    private static final int BYTES_PER_RECORD = 512;

    private final Batch batch;
    private final DocumentText base;
    private final DocumentText unmaskedBase;
    private final Side mine;
    private final Side theirs;
    private final CostMeter meter;
    private final boolean isRestricted;
    private final List<Passage> passages;
    private final Move.Finder finder;

    /** By the start of their passages in the base. */
    private final Map<Integer, PassageHistory> histories = new TreeMap<>();

    /** For each cut that may have moved {@link HiddenText}, one of its passages. */
    private final Map<HiddenCut, Passage> hiddenSources = new LinkedHashMap<>();

    /** The starts of the passages that are a conflict as a whole. */
    private final Set<Integer> markedStarts = new HashSet<>();

    private final List<Finding> findings = new ArrayList<>();
    private final Set<SharedDeletion> sharedDeletions = new LinkedHashSet<>();
    private DocumentText merged;
    private @Nullable BaseCarets carets;
    private long deadlineMillis;
    private List<JunctionTracker.FusedWord> fusedWords = List.of();
    private List<JunctionTracker.FusedCut> fusedCuts = List.of();

    /** {@code isRestricted} tells that the batch's user may not be permitted to read {@code baseContent}. */
    WordComparison(Batch batch, Document baseContent, boolean isRestricted, CostMeter meter) {
        this.batch = batch;
        this.meter = meter;
        this.isRestricted = isRestricted;
        unmaskedBase = new DocumentText(baseContent, meter);
        base = isRestricted ? HiddenText.maskBase(unmaskedBase, batch.theirs(), meter) : unmaskedBase;
        merged = base;
        mine = new Side(base, unmaskedBase, batch.mine(), batch.myIndexes(), meter);
        theirs = new Side(base, base, batch.theirs(), batch.theirIndexes(), meter);
        passages = Passage.listPassages(base, mine, theirs);
        finder = new Move.Finder(base, meter);
    }

    /** Returns whether the two sides may have changed the same or adjacent words. It needs no content. */
    static boolean hasNearChanges(Batch batch) {
        List<TextChange> theirChanges = TextChange.listChanges(batch.theirs());
        int index = 0;
        for (TextChange change : TextChange.listChanges(batch.mine())) {
            while (index < theirChanges.size() && theirChanges.get(index).end() + MAX_WORD_LENGTH < change.start()) {
                index++;
            }
            if (index < theirChanges.size() && theirChanges.get(index).start() <= change.end() + MAX_WORD_LENGTH) {
                return true;
            }
        }
        return false;
    }

    /** Returns the entry time until which a further entry can withdraw one of the findings, or 0. */
    long getDeadlineMillis() {
        return deadlineMillis;
    }

    /** Returns, after {@link #findConflicts}, the marks that are in later versions than its findings. */
    List<StoredMark> listLaterMarks(LongSupplier idSupplier) {
        List<StoredMark> marks = new ArrayList<>();
        for (JunctionTracker.FusedWord word : fusedWords) {
            marks.add(StoredMark.withoutText(new Conflict(
                    idSupplier.getAsLong(),
                    word.seq(),
                    word.start(),
                    word.end(),
                    listUsers(word.passageStart()),
                    List.of())));
        }
        for (JunctionTracker.FusedCut cut : fusedCuts) {
            marks.add(
                    cut.deletion().createMark(idSupplier.getAsLong(), listUsers(cut.passageStart()), batch.lastSeq()));
        }
        return marks;
    }

    private List<String> listUsers(int passageStart) {
        return List.copyOf(Objects.requireNonNull(histories.get(passageStart)).users);
    }

    /** Call it after {@link #findConflicts}. */
    Set<SharedDeletion> getSharedDeletions() {
        return sharedDeletions;
    }

    /** Of a batch that {@code isTimely}, only words that both sides changed are compared. Its other words may be half typed. */
    List<Finding> findConflicts(DocumentReader reader, boolean isTimely) {
        List<Passage> shared =
                passages.stream().filter(Passage::isChangedByBoth).toList();
        if (shared.isEmpty()) {
            return List.of();
        }
        meter.addBytes((long) BYTES_PER_RECORD * shared.size());
        shared.forEach(this::getHistory);
        merged = new DocumentText(
                PassageHistory.replayEntries(reader, batch, base.getContent(), List.copyOf(histories.values()), meter),
                meter);
        List<Passage> compared = isTimely ? selectCollisions(reader, shared) : shared;
        if (compared.isEmpty()) {
            return List.of();
        }
        finder.alignSide(mine, passages);
        finder.alignSide(theirs, passages);
        for (Passage passage : compared) {
            long heldBytes = meter.getByteCount();
            int firstIndex = findings.size();
            comparePassage(reader, passage);
            // Of the texts that were read for a passage, only its findings remain.
            meter.releaseBytes(meter.getByteCount() - heldBytes);
            findings.subList(firstIndex, findings.size())
                    .forEach(finding -> meter.addBytes(finding.estimateHeapBytes()));
        }
        hiddenSources.forEach(this::markPossiblePastes);
        return findings;
    }

    /** Returns those of {@code shared} in which the keystrokes that are logged by now have not separated the two sides. */
    private List<Passage> selectCollisions(DocumentReader reader, List<Passage> shared) {
        Set<Integer> starts = new HashSet<>();
        var tracker = new JunctionTracker(merged, meter);
        for (Passage passage : shared) {
            List<Junction> junctions = Junction.listJunctions(passage, mine, base, merged, () -> loadCarets(reader));
            boolean isPermanent = junctions.contains(Junction.PERMANENT);
            boolean isNumber = hasSharedNumber(passage)
                    && !isPermanent
                    && passage.changes().stream().anyMatch(change -> change.mayChangeValue(base))
                    && !isBeingTyped(reader, passage);
            if (isPermanent || isNumber) {
                starts.add(passage.start());
            }
            // The deletion of a wrong digit ends a number's mark, and its retyping needs another.
            if (!isPermanent && (!isNumber || passage.hasInsert())) {
                junctions.forEach(junction -> tracker.addJunction(passage, getHistory(passage), junction));
            }
        }
        starts.addAll(tracker.findFusedPassages(reader, batch.lastSeq()));
        deadlineMillis = tracker.getDeadlineMillis();
        fusedWords = tracker.listFusedWords();
        fusedCuts = tracker.listFusedCuts();
        return shared.stream()
                .filter(passage -> starts.contains(passage.start()))
                .toList();
    }

    /** Returns whether both sides changed one number of the base. */
    private boolean hasSharedNumber(Passage passage) {
        Map<Side, Integer> numberEnds = new HashMap<>();
        for (WordChange change : passage.changes()) {
            if (change.changesNumber(base)) {
                numberEnds.put(change.side(), change.findNumberEnd(base, passage.end()));
                if (numberEnds.size() > 1 && Collections.min(numberEnds.values()) >= change.start()) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isBeingTyped(DocumentReader reader, Passage passage) {
        return passage.changes().stream()
                        .allMatch(change -> change.parts().stream()
                                .allMatch(part -> part.isInsert()
                                        || loadCarets(reader).findCorrectedRunStart(part, change.side() == mine) >= 0))
                && passage.changes().stream()
                        .anyMatch(change -> loadCarets(reader)
                                        .skipRunsBefore(change.parts().get(0).end())
                                <= change.start() - (change.addsDigitGroup(base) ? 1 : 0));
    }

    private void comparePassage(DocumentReader reader, Passage passage) {
        PassageHistory history = getHistory(passage);
        if (history.theirContent == null && history.isChangedByBatch) {
            // All of their changes followed the batch's.
            return;
        }
        List<Move> moves = new ArrayList<>();
        List<Overlap> deletions = new ArrayList<>();
        boolean hasHiddenText = false;
        for (Side side : List.of(mine, theirs)) {
            for (Overlap overlap : Overlap.listOverlaps(base, passage, side)) {
                boolean deletesText = !overlap.change().hasOnlyInserts();
                // Without the batch's earlier entries, their inserts in an interleaved passage have no real position.
                List<Move> found = deletesText || !history.isInterleaved ? finder.findMoves(overlap) : List.of();
                found.stream().filter(this::isPresent).forEach(moves::add);
                if (found.isEmpty() && deletesText && !overlap.removal().hasOnlyInserts()) {
                    deletions.add(overlap);
                }
                if (isRestricted && HiddenText.isHidden(base, overlap)) {
                    hasHiddenText |= HiddenText.mayReturn(overlap.removal());
                    if (!overlap.removal().hasOnlyInserts()) {
                        hiddenSources.putIfAbsent(
                                new HiddenCut(side, HiddenText.getCutLength(overlap.removal())), passage);
                    }
                }
            }
        }
        boolean isConflict = hasHiddenText || isRewritten(passage, moves) || hasUnwrittenText(reader, passage);
        int firstIndex = findings.size();
        moves.stream().filter(move -> move.copy().isMoved() || !isConflict).forEach(move -> markCopy(passage, move));
        if (isConflict) {
            markPassage(passage);
            if (passage.hasOnlyInserts()) {
                Finding finding = findings.remove(findings.size() - 1);
                findings.add(
                        finding.withSentenceEnds(compareInserts(reader, passage).listSentenceEnds()));
            }
        }
        boolean isMoved = moves.stream().anyMatch(move -> move.copy().isMoved());
        if (findings.size() > firstIndex && hasUnfinishedBase(reader, passage, isMoved)) {
            findings.subList(firstIndex, findings.size()).replaceAll(Finding::withoutWordings);
        }
        // The passage's own conflict shows a replacement. A later paste would confirm a guess at hidden text.
        deletions.removeIf(
                overlap -> isRestricted || (isConflict && !overlap.change().isDeletion()));
        awaitPastes(history, deletions);
        awaitUndos(history, deletions);
        boolean hasDeletedText = passage.keepsDeletedText(mine, theirs);
        findings.subList(firstIndex, findings.size())
                .replaceAll(finding ->
                        hasDeletedText || !finding.isOpen() ? finding.limitReaders(history.earlyUserCount) : finding);
    }

    private BaseCarets loadCarets(DocumentReader reader) {
        if (carets == null) {
            Set<String> users = histories.values().stream()
                    .flatMap(history -> history.users.stream())
                    .collect(Collectors.toSet());
            carets = new BaseCarets(reader, batch.baseSeq(), batch.client(), users, meter);
        }
        return carets;
    }

    /** Returns whether one side has kept a part of a word that the other was still typing in the base. */
    private boolean hasUnfinishedBase(DocumentReader reader, Passage passage, boolean isMoved) {
        for (String user : getHistory(passage).users) {
            boolean isMine = user.equals(batch.client().user());
            int index = loadCarets(reader).findUnfinishedIndex(base, passage, isMine ? mine : theirs, user);
            if (index >= 0
                    && (isMoved
                            || passage.listParts(isMine ? theirs : mine).stream()
                                    .noneMatch(part -> part.start() < index && index <= part.end()))) {
                return true;
            }
        }
        return false;
    }

    /** A deletion in text that the other side removed is a conflict if that text is pasted later. */
    private void awaitPastes(PassageHistory history, List<Overlap> deletions) {
        Set<String> texts = new HashSet<>();
        for (Side side : List.of(mine, theirs)) {
            List<Overlap> own = deletions.stream()
                    .filter(overlap -> overlap.change().side() == side)
                    .toList();
            for (Passage context : CutContext.listContexts(base, own)) {
                String cut = base.subSequence(context.start(), context.end());
                boolean hasWording = !context.changes().isEmpty()
                        && context.changes().stream().noneMatch(WordChange::shortensWord);
                if (texts.add(cut)) {
                    findings.add(createFinding(
                            history,
                            history.start,
                            history.start,
                            cut,
                            hasWording
                                    ? List.of(createWording(history, side, CutContext.applyChanges(base, context)))
                                    : List.of(),
                            false));
                }
            }
        }
    }

    private void awaitUndos(PassageHistory history, List<Overlap> deletions) {
        for (Overlap deletion : deletions) {
            if (sharedDeletions.size() < SharedDeletion.MAX_COUNT) {
                Overlap overlap = deletion.change().side() == mine ? deletion : deletion.swapSides();
                meter.addCost((long) overlap.change().parts().size()
                        + overlap.removal().parts().size());
                sharedDeletions.addAll(
                        SharedDeletion.listDeletions(base, overlap.change(), overlap.removal(), history));
            }
        }
    }

    private PassageHistory getHistory(Passage passage) {
        return histories.computeIfAbsent(
                passage.start(),
                start -> new PassageHistory(passage, batch.client().user()));
    }

    /** Returns whether the merged text has the words of the copy. A change that only retyped a part of a word has kept the other side's. */
    private boolean isPresent(Move move) {
        Copy copy = move.copy();
        Side mover = move.getMover();
        int start = mover.mergedIndexes.mapStart(copy.sideStart());
        int end = mover.mergedIndexes.mapEnd(copy.sideEnd());
        if (copy.isMoved() || mover.text.findBoundary(copy.sideStart() + 1, copy.sideEnd()) < copy.sideEnd()) {
            return start < end || copy.sideStart() == copy.sideEnd();
        }
        return end - start == copy.sideEnd() - copy.sideStart()
                && merged.isBoundary(start)
                && merged.isBoundary(end)
                && merged.subSequence(start, end).equals(mover.text.subSequence(copy.sideStart(), copy.sideEnd()))
                && !finder.keepsText(move.overlap().change().side(), copy);
    }

    /** Returns whether deleted words are back in place, but in other sentences, so that only the whole passage has wordings. */
    private static boolean isRewritten(Passage passage, List<Move> moves) {
        return passage.end() - passage.start() <= MAX_WORDING_LENGTH
                && moves.stream()
                        .anyMatch(move -> !move.copy().isMoved() && !move.copy().isCertain());
    }

    private boolean hasUnwrittenText(DocumentReader reader, Passage passage) {
        PassageHistory history = getHistory(passage);
        String text = merged.subSequence(history.start, history.end);
        String myText = passage.getText(mine);
        String theirText = history.theirContent == null ? text : history.theirContent.getInsertedText();
        if (text.equals(myText) || text.equals(theirText)) {
            // Text that one side deleted and restored is not its wording, and has undone the other's deletion.
            return text.length() == passage.end() - passage.start()
                    && text.length() <= MAX_WORDING_LENGTH
                    && text.equals(base.subSequence(passage.start(), passage.end()))
                    && !myText.equals(theirText)
                    && !passage.hasSeparateLines(base, text);
        }
        if (!passage.hasOnlyInserts()) {
            return !passage.hasSeparateLines(base, text);
        }
        InsertComparison inserts = compareInserts(reader, passage);
        if (inserts.areLabels()) {
            return true;
        }
        if (inserts.areCompatible(text, List.of(myText, theirText, passage.getText(theirs)))) {
            return false;
        }
        // The base may have the fused beginnings of two sentences that these inserts complete.
        List<Integer> sentenceEnds = inserts.listSentenceEnds();
        return sentenceEnds.isEmpty() || !new SentenceEnds(sentenceEnds).areComplete(merged);
    }

    private InsertComparison compareInserts(DocumentReader reader, Passage passage) {
        boolean isTyped = getHistory(passage).remoteChangeCount > 1;
        return new InsertComparison(base, passage, mine, theirs, isTyped, () -> loadCarets(reader), meter);
    }

    private void markPassage(Passage passage) {
        PassageHistory history = getHistory(passage);
        markedStarts.add(passage.start());
        if (history.isInterleaved) {
            // Either side may have been in the middle of a word.
            addFinding(history, history.start, history.end, List.of());
            return;
        }
        Delta theirContent =
                Objects.requireNonNullElseGet(history.theirContent, () -> merged.getSlice(history.start, history.end));
        Delta myContent = passage.getContent(mine);
        addFinding(
                history,
                history.start,
                history.end,
                List.of(
                        createWording(
                                        history,
                                        theirs,
                                        myContent.isEmpty() ? keepChangedLines(passage, theirContent) : theirContent)
                                .filter(wording -> !finder.revertsHalfOfMove(passage, theirs, mine)),
                        createWording(
                                        history,
                                        mine,
                                        theirContent.isEmpty() ? keepChangedLines(passage, myContent) : myContent)
                                .filter(wording -> !finder.revertsHalfOfMove(passage, mine, theirs))));
    }

    /** Of whole lines that the other side deleted, keeps only those from the first to the last change. */
    private Delta keepChangedLines(Passage passage, Delta content) {
        if (!base.isLineStart(passage.start())) {
            return content;
        }
        String before = unmaskedBase.subSequence(passage.start(), passage.end());
        String after = content.getInsertedText();
        int start = 0;
        for (int next = after.indexOf('\n') + 1;
                next > 0 && next < after.length() && before.regionMatches(start, after, start, next - start);
                next = after.indexOf('\n', next) + 1) {
            start = next;
        }
        int end = after.length();
        int offset = before.length() - after.length();
        for (int next = after.lastIndexOf('\n', end - 2) + 1;
                next > start
                        && before.regionMatches(next + offset, after, next, end - next)
                        // The second half of a line that was split is a change too.
                        && unmaskedBase.isLineStart(passage.start() + next + offset);
                next = after.lastIndexOf('\n', next - 2) + 1) {
            end = next;
        }
        return content.compose(Delta.builder()
                .delete(start)
                .retain(end - start)
                .delete(after.length() - end)
                .build());
    }

    /** Marks the changed words where they are now. At the old position, their wording would repeat the moved text. */
    private void markCopy(Passage source, Move move) {
        PassageHistory history = getHistory(source);
        Copy copy = move.copy();
        Side mover = move.getMover();
        int start = mover.mergedIndexes.mapStart(copy.sideStart());
        int end = mover.mergedIndexes.mapEnd(copy.sideEnd());
        boolean hasWordings = copy.isCertain()
                && !copy.isPhrase()
                && !history.isInterleaved
                && start <= end
                && merged.subSequence(start, end).equals(mover.text.subSequence(copy.sideStart(), copy.sideEnd()));
        addFinding(
                history,
                Math.min(start, end),
                Math.max(start, end),
                hasWordings
                        ? List.of(
                                // Of several users who changed the source, any may have made the copy.
                                createWording(history, mover, merged.getSlice(start, end))
                                        .filter(wording -> mover == mine || history.users.size() <= 2),
                                finder.findChangedContent(move)
                                        .flatMap(content -> createWording(
                                                history, move.overlap().change().side(), content)))
                        : List.of());
    }

    /** Marks each insert that may be the hidden text of {@code cut}. */
    private void markPossiblePastes(HiddenCut cut, Passage source) {
        Side side = cut.side();
        for (Passage passage : passages) {
            for (WordChange change :
                    markedStarts.contains(passage.start()) ? List.<WordChange>of() : passage.listChanges(side)) {
                int start = side.mergedIndexes.mapStart(change.sideStart());
                int end = side.mergedIndexes.mapEnd(change.sideEnd());
                if (HiddenText.mayBePaste(change, cut.length()) && start < end) {
                    meter.addBytes(BYTES_PER_RECORD);
                    addFinding(getHistory(source), start, end, List.of());
                }
            }
        }
    }

    /** The result is empty if {@code side} is the work of several users. */
    private Optional<Wording> createWording(PassageHistory history, Side side, Delta content) {
        if (side == mine) {
            return Optional.of(new Wording(batch.client().user(), content));
        }
        return Optional.ofNullable(history.hasSeveralAuthors ? null : history.theirUser)
                .map(user -> new Wording(user, content));
    }

    private void addFinding(PassageHistory history, int start, int end, List<Optional<Wording>> wordings) {
        findings.add(createFinding(history, start, end, merged.subSequence(start, end), wordings, true));
    }

    private static Finding createFinding(
            PassageHistory history, int start, int end, String text, List<Optional<Wording>> wordings, boolean isOpen) {
        List<Wording> known = wordings.stream().flatMap(Optional::stream).toList();
        boolean areStorable = known.stream()
                .map(Wording::content)
                .allMatch(content -> content.getInsertedLength() <= MAX_WORDING_LENGTH
                        && content.getFormatBytes() <= OriginalChecker.MAX_WORDING_BYTES);
        return new Finding(
                start,
                end,
                text.length() > 4 * MAX_WORDING_LENGTH ? null : text,
                List.copyOf(history.users),
                areStorable ? known : List.of(),
                isOpen,
                history.users.size(),
                List.of(),
                history.firstDeletionSeq);
    }
}
