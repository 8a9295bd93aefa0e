package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.BatchReplay.Batch;
import dev.lattice.sequencer.conflict.Side.WordChange;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the base, mine and theirs by word, and finds the passages that merged to what neither side wrote. */
final class WordComparison {
    /** A slice of a version that {@code user} had. */
    record Wording(String user, Delta content) {}

    /**
     * A conflict in {@code [start, end)} of the version after the batch, which reads {@code text}.
     *
     * @param isOpen false if {@code text} was removed there, and is a conflict only if it is pasted
     */
    record Finding(
            int start, int end, @Nullable String text, List<String> users, List<Wording> wordings, boolean isOpen) {}

    /** Changes that are further apart have an unchanged word between them, unless a word is longer than this. */
    private static final int MAX_WORD_LENGTH = 256;

    private final Batch batch;
    private final DocumentText base;
    private final Side mine;
    private final Side theirs;
    private final CostMeter meter;

    /** By the start of their passages in the base. */
    private final Map<Integer, PassageHistory> histories = new TreeMap<>();

    private final List<Finding> findings = new ArrayList<>();
    private Document merged;
    private @Nullable BaseCarets carets;

    WordComparison(Batch batch, Document baseContent, CostMeter meter) {
        this.batch = batch;
        this.meter = meter;
        base = new DocumentText(baseContent);
        merged = baseContent;
        mine = new Side(base, batch.mine());
        theirs = new Side(base, batch.theirs());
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

    List<Finding> findConflicts(DocumentReader reader) {
        List<Passage> passages = Passage.listPassages(base, mine, theirs);
        List<Passage> shared =
                passages.stream().filter(Passage::isChangedByBoth).toList();
        if (shared.isEmpty()) {
            return List.of();
        }
        var finder = new Move.Finder(base, passages, meter);
        List<List<Move>> moves = shared.stream().map(finder::findMoves).toList();
        shared.forEach(this::getHistory);
        moves.stream().flatMap(List::stream).forEach(move -> getHistory(move.target()));
        merged = PassageHistory.replayEntries(reader, batch, base.content(), List.copyOf(histories.values()), meter);
        for (int index = 0; index < shared.size(); index++) {
            Passage passage = shared.get(index);
            int firstIndex = findings.size();
            // Without the batch's earlier entries, their side of an interleaved passage is no real version.
            boolean isMoved = !moves.get(index).isEmpty() && !getHistory(passage).isInterleaved;
            if (isMoved) {
                compareMoves(passage, moves.get(index), finder);
            } else {
                comparePassage(passage);
            }
            if (!isMoved && findings.size() == firstIndex) {
                compareCut(passage, finder);
            } else if (findings.size() > firstIndex && hasUnfinishedBase(reader, passage, isMoved)) {
                findings.subList(firstIndex, findings.size())
                        .replaceAll(finding -> new Finding(
                                finding.start(), finding.end(), finding.text(), finding.users(), List.of(), true));
            }
        }
        return findings;
    }

    /** Returns whether one side has kept a part of a word that the other was still typing in the base. */
    private boolean hasUnfinishedBase(DocumentReader reader, Passage passage, boolean isMoved) {
        if (carets == null) {
            Set<String> users = histories.values().stream()
                    .flatMap(history -> history.users.stream())
                    .collect(Collectors.toSet());
            carets = new BaseCarets(reader, batch.baseSeq(), users, meter);
        }
        for (String user : getHistory(passage).users) {
            boolean isMine = user.equals(batch.client().user());
            int index = carets.findUnfinishedIndex(base, passage, isMine ? mine : theirs, user);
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
    private void compareCut(Passage passage, Move.Finder finder) {
        PassageHistory history = getHistory(passage);
        for (Side side : List.of(mine, theirs)) {
            finder.findCutContext(passage, side).ifPresent(context -> {
                String cut = base.subSequence(context.start(), context.end());
                var wording = createWording(history, side, context.getContent(side))
                        .filter(known -> context.changes().stream().noneMatch(WordChange::shortensWord));
                findings.add(createFinding(history, history.start, history.start, cut, List.of(wording), false));
            });
        }
    }

    private PassageHistory getHistory(Passage passage) {
        return histories.computeIfAbsent(
                passage.start(),
                start -> new PassageHistory(passage, batch.client().user()));
    }

    private String getMergedText(Passage passage) {
        PassageHistory history = getHistory(passage);
        return merged.getText(history.start, history.end);
    }

    private void comparePassage(Passage passage) {
        PassageHistory history = getHistory(passage);
        if (history.theirContent == null && history.isChangedByBatch) {
            // All of their changes followed the batch's.
            return;
        }
        Delta theirContent =
                Objects.requireNonNullElseGet(history.theirContent, () -> merged.getSlice(history.start, history.end));
        Delta myContent = passage.getContent(mine);
        String text = getMergedText(passage);
        String myText = myContent.getInsertedText();
        String theirText = theirContent.getInsertedText();
        // Text that one side deleted and restored is not its wording, and has undone the other's deletion.
        boolean isReverted = text.equals(base.subSequence(passage.start(), passage.end())) && !myText.equals(theirText);
        if ((!isReverted && (text.equals(myText) || text.equals(theirText)))
                || (passage.hasOnlyInserts()
                        ? areSeparateWords(passage, text, myText + " " + theirText)
                        : passage.hasSeparateLines(base, text))) {
            return;
        }
        addFinding(
                history,
                history.start,
                history.end,
                // Either side may have been in the middle of a word.
                history.isInterleaved
                        ? List.of()
                        : List.of(
                                createWording(
                                        history,
                                        theirs,
                                        myText.isEmpty() ? keepChangedLines(passage, theirContent) : theirContent),
                                createWording(
                                        history,
                                        mine,
                                        theirText.isEmpty() ? keepChangedLines(passage, myContent) : myContent)));
    }

    /** Returns whether the inserts neither join to a new word, nor compete, as two numbers or {@code not} and {@code un} do. */
    private boolean areSeparateWords(Passage passage, String mergedText, String writtenText) {
        Set<String> writtenWords = new HashSet<>(DocumentText.listWords(writtenText));
        List<String> myWords = listInsertedWords(passage, mine);
        List<String> theirWords = listInsertedWords(passage, theirs);
        meter.addCost(mergedText.length() + (long) myWords.size() * theirWords.size() / Long.SIZE);
        boolean isRepeated = !myWords.isEmpty()
                && !theirWords.isEmpty()
                && (Collections.indexOfSubList(myWords, theirWords) >= 0
                        || Collections.indexOfSubList(theirWords, myWords) >= 0);
        boolean areBothNumbers = Stream.of(myWords, theirWords)
                .allMatch(words -> words.stream().anyMatch(word -> Character.isDigit(word.charAt(0))));
        boolean hasPrefix = passage.changes().stream()
                .anyMatch(change ->
                        change.start() < change.end() && change.parts().get(0).start() == change.start());
        return !isRepeated
                && !areBothNumbers
                && !hasPrefix
                && writtenWords.containsAll(DocumentText.listWords(mergedText));
    }

    private static List<String> listInsertedWords(Passage passage, Side side) {
        return DocumentText.listWords(
                passage.listParts(side).stream().map(TextChange::text).collect(Collectors.joining(" ")));
    }

    /** Of whole lines that the other side deleted, keeps only those from the first to the last change. */
    private Delta keepChangedLines(Passage passage, Delta content) {
        if (!base.isLineStart(passage.start())) {
            return content;
        }
        String before = base.subSequence(passage.start(), passage.end());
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
                next > start && before.regionMatches(next + offset, after, next, end - next);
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
    private void compareMoves(Passage source, List<Move> moves, Move.Finder finder) {
        PassageHistory history = getHistory(source);
        for (Move move : moves) {
            PassageHistory target = getHistory(move.target());
            Side other = move.change().side();
            int contextIndex = getMergedText(move.target()).indexOf(move.context());
            if (contextIndex < 0) {
                addFinding(history, target.start, target.end, List.of());
                continue;
            }
            int start = target.start + contextIndex + move.offset();
            int end = start + move.length();
            Optional<Passage> otherTarget = finder.findTarget(source, other, merged.getText(start, end));
            if (otherTarget.isPresent() && move.target().listChanges(other).isEmpty()) {
                // Both moved the text, so each copy is a conflict with what the other side has there.
                Passage copy = move.target();
                Delta unchanged = base.content().getSlice(copy.start(), copy.end());
                addFinding(
                        history,
                        target.start,
                        target.end,
                        List.of(
                                createWording(history, move.mover(), merged.getSlice(target.start, target.end)),
                                createWording(history, other, unchanged)));
            } else if (otherTarget.isEmpty() && !move.change().getText().equals(merged.getText(start, end))) {
                addFinding(
                        history,
                        start,
                        end,
                        List.of(
                                createWording(history, move.mover(), merged.getSlice(start, end)),
                                createWording(history, other, move.change().getContent())
                                        .filter(known -> !move.change().shortensWord())));
            }
        }
        // What the other side typed in the moved text stays behind.
        Side mover = moves.get(0).mover();
        Delta remainder = source.getContent(mover);
        String text = getMergedText(source);
        if (!text.equals(remainder.getInsertedText())
                && !text.equals(source.getContent(moves.get(0).change().side()).getInsertedText())) {
            addFinding(history, history.start, history.end, List.of(createWording(history, mover, remainder)));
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
        findings.add(createFinding(history, start, end, merged.getText(start, end), wordings, true));
    }

    private static Finding createFinding(
            PassageHistory history, int start, int end, String text, List<Optional<Wording>> wordings, boolean isOpen) {
        List<Wording> known = wordings.stream().flatMap(Optional::stream).toList();
        return new Finding(start, end, text, List.copyOf(history.users), known, isOpen);
    }
}
