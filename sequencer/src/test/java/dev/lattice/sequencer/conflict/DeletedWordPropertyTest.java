package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.ClientKey;
import dev.lattice.store.PendingCheck;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two users change words and clauses, each change by keys, a paste, an undo or a move. The oracle knows only the texts: most
 * words are unique, and each {@code not} is identified by its neighbours.
 */
class DeletedWordPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("lattice.conflictSeeds", 3000);
    private static final int CLAUSE_COUNT = 4;
    private static final Pattern UNIQUE_WORD = Pattern.compile("[a-z]+[A-D]");
    private static final String BASE = IntStream.range(0, CLAUSE_COUNT)
                    .mapToObj(index -> "party# shall not verb# the noun# within term# unit# .\n"
                            .replace('#', (char) ('A' + index)))
                    .collect(Collectors.joining())
            + "End\n";

    private enum Encoding {
        KEYS,
        PASTE_OVER_CLAUSE,
        PASTE_OVER_DOCUMENT,
        UNDO_THEN_KEYS,
        MOVE
    }

    @ParameterizedTest
    @ValueSource(longs = {1, Originals.NO_READABLE_SEQ})
    void marksEachWordThatReturnsOrIsDoubled(long firstReadableSeq) {
        int markedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var merge = new Merge(seed, firstReadableSeq);
            List<MatchResult> expected = new ArrayList<>();
            for (MatchResult word : UNIQUE_WORD.matcher(BASE).results().toList()) {
                List<MatchResult> copies = merge.listMatches(word.group());
                if (copies.size() > 1 || !merge.isKeptByBoth(word.group())) {
                    expected.addAll(copies);
                }
            }
            for (char clause : merge.clausesWithoutNot) {
                expected.addAll(merge.listMatches("(?<=party# shall )not|not(?= verb#)".replace('#', clause)));
            }
            for (MatchResult word : expected) {
                assertThat(merge.conflicts)
                        .as("word=%s at index=%d of %s", word.group(), word.start(), merge)
                        .anyMatch(conflict -> conflict.start() <= word.start() && word.end() <= conflict.end());
            }
            markedCount += expected.size();
        }
        assertThat(markedCount).isGreaterThan(SEED_COUNT);
    }

    @Test
    void offersNoWordingThatRemovesOrDoublesAWordThatBothKept() {
        int wordingCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var merge = new Merge(seed, 1);
            for (Conflict conflict : merge.conflicts) {
                for (Conflict.Wording wording : conflict.wordings()) {
                    String chosen = merge.text.substring(0, conflict.start())
                            + DeltaCodec.decode(wording.content()).getInsertedText()
                            + merge.text.substring(conflict.end());
                    UNIQUE_WORD
                            .matcher(BASE)
                            .results()
                            .map(MatchResult::group)
                            .filter(merge::isKeptByBoth)
                            .forEach(word -> assertThat(chosen.split(word, -1).length - 1)
                                    .as("word=%s in%n%safter a choice in %s", word, chosen, merge)
                                    .isBetween(1, merge.listMatches(word).size()));
                    wordingCount++;
                }
            }
        }
        assertThat(wordingCount).isGreaterThan(SEED_COUNT / 2);
    }

    @Test
    void creditsAMoveToNoUserWhoOnlyChangedItsSource() {
        var scenario = new BatchScenario("A\nIt is not due in ten days\nB\nC\n");
        scenario.addLocalEdit(BatchScenario.parseEdit("A\nIt is [not >]"));
        scenario.logRemoteEdit(
                "mover",
                BatchScenario.parseEdit("A\n[It is not due in ten days>x]\nB\n[>It is not due in ten days\n]"));
        scenario.logRemoteEdit("other", BatchScenario.parseEdit("A\n[x>y]"));
        scenario.logLocalEdit();

        assertThat(scenario.findMarks())
                .flatMap(mark -> BatchScenario.listWordings(mark.conflict()))
                .containsExactly("me:");
    }

    static List<StoredMark> findMarks(BatchScenario scenario, long firstReadableSeq) {
        var check = new PendingCheck(
                scenario.versions.size(),
                new ClientKey("me", "me"),
                new Originals(scenario.encodeOriginal(), firstReadableSeq));
        return new OriginalChecker()
                .checkOriginals(scenario.createReader(), check, 1, BatchScenario.createMeter())
                .marks();
    }

    private static final class Merge {
        final List<Character> clausesWithoutNot = new ArrayList<>();
        final String text;
        final List<Conflict> conflicts;
        private final int seed;
        private final Author mine;
        private final Author theirs;

        Merge(int seed, long firstReadableSeq) {
            this.seed = seed;
            var random = new SplittableRandom(seed);
            mine = new Author(random, clausesWithoutNot);
            theirs = new Author(random, clausesWithoutNot);
            var scenario = new BatchScenario(BASE);
            mine.edits.forEach(scenario::addLocalEdit);
            theirs.edits.forEach(edit -> scenario.logRemoteEdit("them", edit));
            while (scenario.hasPendingEdit()) {
                scenario.logLocalEdit();
            }
            text = scenario.getHead().getText();
            conflicts = findMarks(scenario, firstReadableSeq).stream()
                    .filter(StoredMark::isOpen)
                    .map(StoredMark::conflict)
                    .toList();
        }

        boolean isKeptByBoth(String word) {
            return mine.text.contains(word) && theirs.text.contains(word);
        }

        List<MatchResult> listMatches(String regex) {
            return Pattern.compile(regex).matcher(text).results().toList();
        }

        @Override
        public String toString() {
            return "seed=%d%nmine=%s%ntheirs=%s%n%s".formatted(seed, mine.edits, theirs.edits, text);
        }
    }

    private static final class Author {
        final List<Delta> edits = new ArrayList<>();
        String text = BASE;

        Author(SplittableRandom random, List<Character> clausesWithoutNot) {
            for (int count = random.nextInt(1, 3); count > 0; count--) {
                int start = pickLineStart(random, 1);
                String clause = text.substring(start, text.indexOf('\n', start) + 1);
                String[] words = clause.split(" ", -1);
                int wordIndex = random.nextBoolean() ? 2 : random.nextInt(words.length - 1);
                int offset = Arrays.stream(words, 0, wordIndex)
                        .mapToInt(word -> word.length() + 1)
                        .sum();
                int wordEnd = offset + words[wordIndex].length();
                TextChange change = switch (random.nextInt(5)) {
                    case 0 -> new TextChange(0, clause.length(), "");
                    case 1 -> new TextChange(offset, wordEnd, "new" + random.nextInt(1000));
                    case 2 -> new TextChange(offset, offset, "new" + random.nextInt(1000) + " ");
                    default -> new TextChange(offset, wordEnd + 1, "");
                };
                if (clause.substring(change.start(), change.end()).contains("not")) {
                    clausesWithoutNot.add(clause.replaceAll("[^A-D]", "").charAt(0));
                }
                encodeChange(random, start, clause, change);
            }
        }

        private void encodeChange(SplittableRandom random, int start, String clause, TextChange change) {
            int end = start + clause.length();
            String revision = clause.substring(0, change.start()) + change.text() + clause.substring(change.end());
            Encoding encoding = Encoding.values()[random.nextInt(Encoding.values().length)];
            switch (encoding) {
                case PASTE_OVER_CLAUSE -> replaceText(start, end, revision);
                case PASTE_OVER_DOCUMENT ->
                    replaceText(
                            0,
                            text.length() - 1,
                            text.substring(0, start) + revision + text.substring(end, text.length() - 1));
                case MOVE -> {
                    replaceText(start, end, "");
                    int target = pickLineStart(random, 0);
                    replaceText(target, target, revision);
                }
                case KEYS, UNDO_THEN_KEYS -> {
                    if (encoding == Encoding.UNDO_THEN_KEYS) {
                        replaceText(start, end, "");
                        replaceText(start, start, clause);
                    }
                    replaceText(start + change.start(), start + change.end(), change.text());
                }
            }
        }

        private int pickLineStart(SplittableRandom random, int excludedCount) {
            return text.lines()
                    .limit(random.nextLong(text.lines().count() - excludedCount))
                    .mapToInt(line -> line.length() + 1)
                    .sum();
        }

        private void replaceText(int start, int end, String inserted) {
            edits.add(Delta.builder()
                    .retain(start)
                    .insert(inserted)
                    .delete(end - start)
                    .build());
            text = text.substring(0, start) + inserted + text.substring(end);
        }
    }
}
