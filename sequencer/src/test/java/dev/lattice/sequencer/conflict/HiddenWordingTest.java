package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The wording of "buyer" has characters that were deleted before "buyer" or "guest" had access. */
class HiddenWordingTest {
    private static final String PREFIX = "Price: ";
    private static final String PASSAGE = " q1z";

    /** Few characters, so that guesses often match. */
    private static final String ALPHABET = "12 ";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answersAlikeWhateverTheHiddenCharacterIs(boolean isRestricted) {
        for (int seed = 0; seed < 1000; seed++) {
            assertThat(listAnswers(seed, "2", isRestricted))
                    .as("seed=%d", seed)
                    .isEqualTo(listAnswers(seed, "1", isRestricted));
        }
    }

    @Test
    void endsWhenAUserWithTheHistoryPermissionChoosesTheHiddenWording() {
        MarkFixture fixture = createConflict("1", true);
        fixture.logReadAccess("admin", 1);

        fixture.logEdit("admin", BatchScenario.parseEdit(PREFIX + "[" + PASSAGE + ">1" + PASSAGE + "]"));

        assertThat(fixture.listConflicts("")).isEmpty();
    }

    @Test
    void endsOnlyTheConflictWhoseWordingAThirdUserChooses() {
        MarkFixture fixture = createConflict("1", false);
        var other = new Conflict(
                8,
                fixture.getSeq(),
                PREFIX.length(),
                PREFIX.length() + PASSAGE.length(),
                List.of("carol", "buyer"),
                List.of(MarkFixture.createWording("carol", "none")));
        fixture.runRound(List.of(new StoredMark(other, false, true, PASSAGE, PASSAGE)), List.of());
        fixture.logReadAccess("admin", 1);

        fixture.logEdit("admin", BatchScenario.parseEdit(PREFIX + "[" + PASSAGE + ">none]"));

        assertThat(fixture.listConflicts("")).map(Conflict::id).containsExactly(7L);
    }

    /** Returns what a user who may not read the wording sees after each of its edits at the passage. */
    private static List<List<Conflict>> listAnswers(int seed, String hiddenText, boolean isRestricted) {
        var random = new SplittableRandom(seed);
        String user = isRestricted ? "buyer" : "guest";
        MarkFixture fixture = createConflict(hiddenText, isRestricted);
        fixture.logReadAccess(user, 2);
        List<List<Conflict>> answers = new ArrayList<>();
        int length = PASSAGE.length();
        for (int step = 0; step < 4; step++) {
            String guess = random.ints(random.nextInt(2), 0, ALPHABET.length())
                            .mapToObj(index -> ALPHABET.substring(index, index + 1))
                            .collect(Collectors.joining())
                    + (random.nextInt(4) == 0 ? "" : PASSAGE);
            int deletedLength = random.nextInt(4) == 0 ? random.nextInt(length + 1) : length;
            fixture.logEdit(
                    user,
                    Delta.builder()
                            .retain(PREFIX.length())
                            .insert(guess)
                            .delete(deletedLength)
                            .build());
            length += guess.length() - deletedLength;
            answers.add(fixture.listConflicts(user));
        }
        return answers;
    }

    private static MarkFixture createConflict(String hiddenText, boolean isRestricted) {
        var fixture = new MarkFixture(PREFIX + hiddenText + " net\n");
        fixture.logEdit("seller", Delta.deleteAt(PREFIX.length(), hiddenText.length()));
        fixture.logEdit("buyer", Delta.insertAt(PREFIX.length(), PASSAGE));
        var conflict = new Conflict(
                7,
                fixture.getSeq(),
                PREFIX.length(),
                PREFIX.length() + PASSAGE.length(),
                List.of("buyer", "seller"),
                List.of(
                        MarkFixture.createWording("seller", ""),
                        MarkFixture.createWording("buyer", hiddenText + PASSAGE)));
        fixture.runRound(List.of(new StoredMark(conflict, isRestricted, true, PASSAGE, PASSAGE)), List.of());
        return fixture;
    }
}
