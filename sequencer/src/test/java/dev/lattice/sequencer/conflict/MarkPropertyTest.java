package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The marks cover exactly the merged words that a model has tagged, through cuts, pastes, revisions, choices and undos,
 * whatever the round boundaries, reloads and repeated additions. Untagged words have the same texts.
 */
class MarkPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("markSeedCount", 1000);
    private static final List<String> WORDS = List.of(
            "fee", "is", "the", "days", "notice", "of", "Buyer", "Seller", "pays", "within", "net", "term", "1520",
            "15209", "15");

    @Test
    void marksCoverTheirOwnCharacters() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            new Run(seed).runSteps();
        }
    }

    /** {@code markId} is 0 unless the text is a merge. */
    private record Token(String text, long markId) {}

    private record Replacement(int start, int end, List<Token> tokens) {}

    private static final class Run {
        private final int seed;
        private final SplittableRandom random;
        private final List<Token> tokens = new ArrayList<>();
        private final List<StoredMark> marks = new ArrayList<>();
        private final ArrayDeque<Replacement> undoStack = new ArrayDeque<>();
        private final List<String> versions = new ArrayList<>();
        private final MarkFixture fixture;
        private boolean areMarksAdded;

        Run(int seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            for (int line = 0; line < 5; line++) {
                tokens.add(new Token("Clause" + line, 0));
                tokens.add(new Token(" ", 0));
                for (int word = 0; word < 8; word++) {
                    addWord();
                    tokens.add(new Token(word == 7 ? ".\n" : " ", 0));
                }
            }
            tokens.add(new Token("End\n", 0));
            fixture = new MarkFixture(joinTokens(tokens));
            versions.add(joinTokens(tokens));
        }

        void runSteps() {
            for (int step = 0; step < 12; step++) {
                switch (random.nextInt(5)) {
                    case 0 -> moveLines();
                    case 1 -> reviseLines();
                    case 2 -> chooseWording();
                    default -> undoEdit();
                }
            }
            checkMarks();
        }

        private void addWord() {
            if (random.nextInt(8) > 0) {
                tokens.add(new Token(WORDS.get(random.nextInt(WORDS.size())), 0));
                return;
            }
            int start = joinTokens(tokens).length();
            long id = marks.size() + 1L;
            var wordings = List.of(MarkFixture.createWording("alice", "15"), MarkFixture.createWording("bob", "20"));
            var conflict = new Conflict(id, 1, start, start + 4, List.of("bob", "alice"), wordings);
            marks.add(new StoredMark(conflict, false, true, "1520", "1520"));
            tokens.add(new Token("1520", id));
            if (random.nextInt(4) == 0) {
                tokens.add(new Token("Fused", 0));
            }
        }

        private int pickLineStart() {
            int[] starts = IntStream.range(0, tokens.size())
                    .filter(index -> index == 0 || tokens.get(index - 1).text().endsWith("\n"))
                    .toArray();
            return starts[random.nextInt(starts.length)];
        }

        private Replacement pickLines() {
            int first = pickLineStart();
            int second = pickLineStart();
            int start = Math.min(first, second);
            int end = Math.max(first, second);
            return new Replacement(start, end, new ArrayList<>(tokens.subList(start, end)));
        }

        private void moveLines() {
            Replacement lines = pickLines();
            if (!lines.tokens().isEmpty()) {
                undoStack.push(applyReplacement(new Replacement(lines.start(), lines.end(), List.of())));
                int target = pickLineStart();
                undoStack.push(applyReplacement(new Replacement(target, target, lines.tokens())));
            }
        }

        /** Pastes over lines a revision with one other word. */
        private void reviseLines() {
            Replacement lines = pickLines();
            if (!lines.tokens().isEmpty()) {
                int index = random.nextInt(lines.tokens().size());
                String word = lines.tokens().get(index).text();
                if (WORDS.contains(word) && Character.isLetter(word.charAt(0))) {
                    lines.tokens().set(index, new Token("revised", 0));
                }
                undoStack.push(applyReplacement(lines));
            }
        }

        private void chooseWording() {
            int[] indexes = IntStream.range(0, tokens.size())
                    .filter(index -> tokens.get(index).markId() != 0)
                    .toArray();
            if (indexes.length > 0) {
                int index = indexes[random.nextInt(indexes.length)];
                var chosen = new Token(random.nextBoolean() ? "15" : "20", 0);
                undoStack.push(applyReplacement(new Replacement(index, index + 1, List.of(chosen))));
            }
        }

        private void undoEdit() {
            if (!undoStack.isEmpty()) {
                applyReplacement(undoStack.pop());
            }
        }

        /** Returns the inverse. */
        private Replacement applyReplacement(Replacement replacement) {
            List<Token> range = tokens.subList(replacement.start(), replacement.end());
            List<Token> removed = List.copyOf(range);
            range.clear();
            range.addAll(replacement.tokens());
            fixture.logEdit(
                    random.nextBoolean() ? "alice" : "carol",
                    Delta.builder()
                            .retain(joinTokens(tokens.subList(0, replacement.start()))
                                    .length())
                            .insert(joinTokens(replacement.tokens()))
                            .delete(joinTokens(removed).length())
                            .build());
            versions.add("deletedLength=%d insertedLength=%d\n%s"
                    .formatted(
                            joinTokens(removed).length(),
                            joinTokens(replacement.tokens()).length(),
                            joinTokens(tokens)));
            if (random.nextInt(3) == 0) {
                checkMarks();
            }
            return new Replacement(
                    replacement.start(),
                    replacement.start() + replacement.tokens().size(),
                    removed);
        }

        private void checkMarks() {
            if (random.nextBoolean()) {
                fixture.discardTable();
            }
            fixture.runRound(areMarksAdded && random.nextBoolean() ? List.of() : marks, List.of());
            areMarksAdded = true;
            List<String> expected = new ArrayList<>();
            int index = 0;
            for (Token token : tokens) {
                if (token.markId() != 0) {
                    expected.add(describeMark(token.markId(), index, index + 4, 2));
                }
                index += token.text().length();
            }
            assertThat(fixture.listConflicts(""))
                    .as(() -> "seed=" + seed + "\n" + String.join("--\n", versions))
                    .map(mark -> describeMark(
                            mark.id(), mark.start(), mark.end(), mark.wordings().size()))
                    .isEqualTo(expected);
        }

        private static String describeMark(long id, int start, int end, int wordingCount) {
            return "id=%d [%d, %d) wordingCount=%d".formatted(id, start, end, wordingCount);
        }

        private static String joinTokens(List<Token> tokens) {
            return tokens.stream().map(Token::text).collect(Collectors.joining());
        }
    }
}
