package dev.lattice.sequencer.conflict;

import static dev.lattice.sequencer.conflict.MarkFixture.createWording;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A conflict is open exactly while the document has the token that a model has tagged, however that token left and returned. */
class MarkReturnPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("markSeedCount", 1000);
    private static final String MERGED_TEXT = "300500";
    private static final String MOVED_CLAUSE = "Each invoice is due on receipt.\n";
    private static final List<String> USERS = List.of("bob", "alice");
    private static final List<String> WORDS =
            List.of("fee", "is", "the", "days", "notice", "of", "Buyer", "Seller", "pays", "within", "net", "term");

    @Test
    void reopensAConflictWhenEveryEditIsUndone() {
        runSeeds(run -> {
            run.mergeEdits(MERGED_TEXT);
            run.editNearConflict();
            while (!run.undoStack.isEmpty()) {
                run.applyReplacement("carol", run.undoStack.pop());
            }
            run.checkMarks();
        });
    }

    @Test
    void marksTheConflictsOfARestoredVersion() {
        runSeeds(run -> {
            run.mergeEdits(MERGED_TEXT);
            run.editNearConflict();
            run.restoreVersion(1 + run.random.nextInt(run.versions.size()));
            run.checkMarks();
        });
    }

    @Test
    void leavesAnEqualNumberOfARestoredVersionUnmarked() {
        runSeeds(run -> {
            run.replaceTokens("carol", 2, 3, List.of(new Token(MERGED_TEXT, false)));
            run.mergeEdits(MERGED_TEXT);
            run.chooseWording();
            if (run.random.nextBoolean()) {
                run.applyReplacement("carol", run.undoStack.pop());
                run.chooseWording();
            }
            run.replaceTokens("carol", 2, 3, List.of(new Token("7", false)));
            run.restoreVersion(1 + run.random.nextInt(run.versions.size()));
            run.checkMarks();
        });
    }

    @Test
    void followsARevisionThatAnotherReaderPastes() {
        runSeeds(run -> {
            run.mergeEdits(MERGED_TEXT);
            int start = run.focusIndex - run.focusIndex % Run.LINE_TOKEN_COUNT;
            List<Token> line = new ArrayList<>(run.tokens.subList(start, start + Run.LINE_TOKEN_COUNT));
            run.replaceTokens("carol", start, start + line.size(), List.of());
            int revisedIndex = 2 * run.random.nextInt(line.size() / 2);
            if (!line.get(revisedIndex).isTagged) {
                line.set(revisedIndex, new Token("revised", false));
            }
            run.replaceTokens("dave", start, start, line);
            run.checkMarks();
        });
    }

    @Test
    void offersAClauseThatBothMovedOnlyIfConcurrentChoicesDeletedIt() {
        runSeeds(run -> {
            run.moveClauseTwice();
            long baseSeq = run.fixture.getSeq();
            run.deleteCopy("alice");
            boolean isConcurrent = run.random.nextBoolean();
            run.fixture.advanceClock(10_000);
            run.overtakenBaseSeq = isConcurrent ? baseSeq : 0;
            run.deleteCopy(isConcurrent || run.random.nextBoolean() ? "bob" : "alice");
            assertThat(run.listOffers()).isEqualTo(isConcurrent ? List.of(">" + MOVED_CLAUSE) : List.of());

            int index = Run.LINE_TOKEN_COUNT * run.random.nextInt(4);
            run.replaceTokens("dave", index, index, List.of(new Token(MOVED_CLAUSE, true)));
            assertThat(run.listOffers()).isSubsetOf(MOVED_CLAUSE + ">" + MOVED_CLAUSE);
            assertThat(run.fixture.listConflicts("")).noneMatch(conflict -> conflict.start() == conflict.end());
        });
    }

    @Test
    void answersALaterUserAlikeWhateverTheDeletedTextWas() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            assertThat(new Run(seed).guessDeletedText(MERGED_TEXT))
                    .as("seed=%d", seed)
                    .isEqualTo(new Run(seed).guessDeletedText("300600"));
        }
    }

    private static void runSeeds(Consumer<Run> scenario) {
        List<String> failures = new ArrayList<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var run = new Run(seed);
            try {
                scenario.accept(run);
            } catch (AssertionError error) {
                failures.add("seed=%d %s%s".formatted(seed, String.join("\n", run.trace), error.getMessage()));
            }
        }
        assertThat(failures.stream().limit(3))
                .as("failureCount=%d", failures.size())
                .isEmpty();
    }

    /** Tokens are compared by identity. Each insert creates new ones, as in the log. */
    private static final class Token {
        final String text;
        final boolean isTagged;

        Token(String text, boolean isTagged) {
            this.text = text;
            this.isTagged = isTagged;
        }
    }

    private record Replacement(int start, int end, List<Token> tokens) {}

    private static final class Run {
        static final int LINE_TOKEN_COUNT = 24;

        final SplittableRandom random;
        final List<Token> tokens = new ArrayList<>();
        final List<List<Token>> versions = new ArrayList<>();
        final ArrayDeque<Replacement> undoStack = new ArrayDeque<>();
        final List<String> trace = new ArrayList<>();
        final MarkFixture fixture;

        /** The token of the conflict, or what has replaced it. */
        int focusIndex;

        /** The base of the next edit, or 0 for the current version. */
        long overtakenBaseSeq;

        Run(int seed) {
            random = new SplittableRandom(seed);
            while (tokens.size() < 4 * LINE_TOKEN_COUNT) {
                tokens.add(new Token(WORDS.get(random.nextInt(WORDS.size())), false));
                tokens.add(new Token((tokens.size() + 1) % LINE_TOKEN_COUNT == 0 ? ".\n" : " ", false));
            }
            fixture = new MarkFixture(joinTokens(tokens));
            versions.add(List.copyOf(tokens));
            List.of("alice", "bob", "carol", "dave", "admin").forEach(user -> fixture.logReadAccess(user, 1));
            focusIndex = 2 * LINE_TOKEN_COUNT + 2 * random.nextInt(LINE_TOKEN_COUNT / 2);
        }

        void mergeEdits(String mergedText) {
            applyReplacement("bob", new Replacement(focusIndex, focusIndex + 1, List.of(new Token(mergedText, true))));
            addMarks(List.of(createWording("alice", "300"), createWording("bob", mergedText.substring(3))));
        }

        void moveClauseTwice() {
            for (int index : List.of(3 * LINE_TOKEN_COUNT, LINE_TOKEN_COUNT)) {
                replaceTokens("bob", index, index, List.of(new Token(MOVED_CLAUSE, true)));
            }
            addMarks(List.of(createWording("alice", MOVED_CLAUSE), createWording("bob", "")));
        }

        void deleteCopy(String user) {
            int[] indexes = streamTaggedIndexes().toArray();
            int index = indexes[random.nextInt(indexes.length)];
            replaceTokens(user, index, index + 1, List.of());
        }

        void chooseWording() {
            if (tokens.get(focusIndex).isTagged) {
                replaceTokens("carol", focusIndex, focusIndex + 1, List.of(new Token("300", false)));
            }
        }

        /** Chooses a wording, or deletes, replaces or moves whole words around the focus. */
        void editNearConflict() {
            for (int stepCount = 1 + random.nextInt(5); stepCount > 0; stepCount--) {
                int start = Math.max(0, focusIndex - 2 * random.nextInt(random.nextBoolean() ? 2 : 8));
                int end = Math.min(tokens.size() - 2, focusIndex + 2 * random.nextInt(random.nextBoolean() ? 3 : 8));
                List<Token> range = List.copyOf(tokens.subList(start, end));
                int kind = random.nextInt(6);
                if (kind < 2 || range.isEmpty()) {
                    chooseWording();
                    continue;
                }
                int offset = focusIndex - start;
                replaceTokens(
                        "carol",
                        start,
                        end,
                        kind == 2 ? List.of(new Token("other", false), new Token(" ", false)) : List.of());
                focusIndex = start + (kind == 2 && offset == range.size() ? 2 : 0);
                if (kind > 3) {
                    int target = 2 * random.nextInt(tokens.size() / 2);
                    replaceTokens("carol", target, target, range);
                    focusIndex = offset < range.size() ? target + offset : start + (target <= start ? range.size() : 0);
                }
            }
        }

        /** Returns what a user who arrives after the deletion of {@code mergedText} sees after each of its guesses. */
        List<String> guessDeletedText(String mergedText) {
            mergeEdits(mergedText);
            int passageStart = getOffset(focusIndex);
            int start = passageStart + List.of(-30, -4, -1, 0, 0, 3).get(random.nextInt(6));
            int end = passageStart + List.of(6, 6, 7, 10, 30).get(random.nextInt(5));
            String guess = joinTokens(tokens).replace(mergedText, MERGED_TEXT).substring(start, end);
            fixture.logEdit(
                    "alice", Delta.builder().retain(start).delete(end - start).build());
            fixture.listConflicts("");
            fixture.logReadAccess("guest", fixture.getSeq());
            int index = random.nextInt(3) == 0 ? 0 : start;
            switch (random.nextInt(3)) {
                case 0 -> fixture.logEdit("guest", Delta.insertAt(index, guess));
                case 1 ->
                    IntStream.range(0, guess.length())
                            .forEach(key -> fixture.logEdit(
                                    "guest", Delta.insertAt(index + key, guess.substring(key, key + 1))));
                default -> {
                    // The guest itself cuts what is left, and pastes that around its guess.
                    String text = joinTokens(tokens);
                    fixture.logEdit(
                            "guest",
                            Delta.builder().retain(start - 9).delete(18).build());
                    fixture.logEdit(
                            "guest",
                            Delta.insertAt(
                                    Math.max(0, index - 9),
                                    text.substring(start - 9, start) + guess + text.substring(end, end + 9)));
                }
            }
            if (random.nextBoolean()) {
                fixture.discardTable();
            }
            MarkTable.Update update = fixture.runRound(List.of(), List.of());
            return List.of(update.opened(), update.closed(), fixture.listConflicts("guest")).stream()
                    .map(conflicts -> conflicts.stream()
                            .map(conflict -> conflict.start() + "-" + conflict.end())
                            .collect(Collectors.joining(" ")))
                    .toList();
        }

        /** Changes only the tokens that one of the two versions lacks. */
        void restoreVersion(int seq) {
            List<Token> restored = versions.get(seq - 1);
            DeltaBuilder edit = Delta.builder();
            int index = 0;
            for (Token token : restored) {
                int keptIndex = tokens.indexOf(token);
                if (keptIndex < 0) {
                    edit.insert(token.text);
                } else {
                    edit.delete(getOffset(keptIndex) - getOffset(index)).retain(token.text.length());
                    index = keptIndex + 1;
                }
            }
            Delta delta = edit.build();
            fixture.logRestore(seq, delta);
            trace.add("restoredSeq=" + seq + " "
                    + TextChange.listChanges(delta).toString().replace('\n', '|'));
            tokens.clear();
            tokens.addAll(restored);
        }

        void replaceTokens(String user, int start, int end, List<Token> inserted) {
            undoStack.push(applyReplacement(user, new Replacement(start, end, inserted)));
        }

        /** Returns the inverse. */
        Replacement applyReplacement(String user, Replacement replacement) {
            int offset = getOffset(replacement.start());
            List<Token> range = tokens.subList(replacement.start(), replacement.end());
            List<Token> removed = List.copyOf(range);
            range.clear();
            replacement.tokens().forEach(token -> range.add(new Token(token.text, token.isTagged)));
            String insertedText = joinTokens(range);
            Delta edit = Delta.builder()
                    .retain(offset)
                    .insert(insertedText)
                    .delete(joinTokens(removed).length())
                    .build();
            if (overtakenBaseSeq == 0) {
                fixture.logEdit(user, edit);
            } else {
                fixture.logOvertakenEdit(user, overtakenBaseSeq, edit);
            }
            overtakenBaseSeq = 0;
            versions.add(List.copyOf(tokens));
            trace.add("seq=%d %d[%s>%s]"
                    .formatted(versions.size(), offset, joinTokens(removed), insertedText)
                    .replace('\n', '|'));
            if (random.nextInt(3) == 0) {
                fixture.listConflicts("");
                fixture.discardTable();
            }
            return new Replacement(replacement.start(), replacement.start() + range.size(), removed);
        }

        /** A mark without wordings may be wider than its token. */
        void checkMarks() {
            List<Conflict> conflicts = fixture.listConflicts("");
            assertThat(conflicts).hasSize((int) streamTaggedIndexes().count());
            streamTaggedIndexes().forEach(index -> {
                Conflict conflict = conflicts.get(0);
                int margin = conflict.wordings().isEmpty() ? Integer.MAX_VALUE : 0;
                assertThat(getOffset(index) - conflict.start()).isBetween(0, margin);
                assertThat(conflict.end() - getOffset(index + 1)).isBetween(0, margin);
            });
        }

        /** Returns "PASSAGE>WORDING" for each wording. */
        List<String> listOffers() {
            return fixture.listConflicts("").stream()
                    .flatMap(conflict -> BatchScenario.listWordings(conflict).stream()
                            .map(wording -> joinTokens(tokens).substring(conflict.start(), conflict.end()) + ">"
                                    + wording.substring(wording.indexOf(':') + 1)))
                    .toList();
        }

        private void addMarks(List<Conflict.Wording> wordings) {
            fixture.runRound(
                    streamTaggedIndexes()
                            .mapToObj(index -> StoredMark.withoutText(new Conflict(
                                    index + 1,
                                    fixture.getSeq(),
                                    getOffset(index),
                                    getOffset(index + 1),
                                    USERS,
                                    wordings)))
                            .toList(),
                    List.of());
        }

        private IntStream streamTaggedIndexes() {
            return IntStream.range(0, tokens.size()).filter(index -> tokens.get(index).isTagged);
        }

        private int getOffset(int tokenIndex) {
            return joinTokens(tokens.subList(0, tokenIndex)).length();
        }

        private static String joinTokens(List<Token> tokens) {
            return tokens.stream().map(token -> token.text).collect(Collectors.joining());
        }
    }
}
