package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.sequencer.ConflictFixture.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A user who may not read deleted content gets the same answers whether or not its edit equals that content. */
class ConflictDisclosureTest {
    /** Few characters, so that guesses often match. */
    private static final String ALPHABET = "12 ";

    @ParameterizedTest
    @EnumSource
    void confirmsNoGuessAtADeletedMerge(Channel channel) {
        for (String pattern : List.of("Pay []", "End[]")) {
            assertThat(guessDeletedMerge(channel, "500", pattern))
                    .isEqualTo(guessDeletedMerge(channel, "600", pattern));
        }
    }

    @ParameterizedTest
    @EnumSource
    void confirmsNoGuessAtADeletedLink(Channel channel) {
        assertThat(guessDeletedLink(channel, "https://example.com/right"))
                .contains("<")
                .isEqualTo(guessDeletedLink(channel, "https://example.com/wrong"));
    }

    @ParameterizedTest
    @EnumSource
    void confirmsNoGuessAtAHiddenWording(Channel channel) {
        for (int seed = 0; seed < 40; seed++) {
            assertThat(guessHiddenWording(channel, seed, "1"))
                    .as("seed=%d", seed)
                    .isEqualTo(guessHiddenWording(channel, seed, "2"));
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = ".*LEVEL_4")
    void showsNoWordingOfAVersionFromBetweenTwoTokens(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now");
        fixture.replaceText("seller", 1, "250", "9999");
        fixture.replaceText("seller", 2, "9999", "300");
        fixture.readableVersions = new ReadableVersions(3, 1, 1);

        fixture.replaceText("guest", 2, "9999[]", "5");

        assertThat(fixture.listWordings("")).contains("99995");
        assertThat(fixture.listWordings("guest")).containsExactly("300");
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = ".*LEVEL_4")
    void showsAReturningEditorItsOwnWordingButNoTextFromBetweenItsTokens(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 2500 now");
        fixture.replaceText("seller", 1, "2500", "9999");
        fixture.replaceText("buyer", 1, "2500", "7");
        fixture.replaceText("buyer", 3, "9[99]9", "");
        fixture.readableVersions = new ReadableVersions(4, 1, 1);

        fixture.replaceText("guest", 1, "250[0]", "");

        assertThat(fixture.listWordings("guest")).contains("250").doesNotContain("9999");
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = ".*LEVEL_4")
    void showsNoLinkFromBetweenTwoTokens(Channel channel) {
        var fixture = new ConflictFixture(channel, "See offer here.");
        fixture.saveEdit("seller", 1, createLinkEdit("https://example.com/secret"), References.NONE);
        fixture.replaceText("seller", 2, "offer", "annex");
        fixture.readableVersions = new ReadableVersions(3, 1, 1);

        fixture.replaceText("guest", 1, "offer[]", "s");

        assertThat(fixture.listWordings("")).contains("offers");
        assertThat(fixture.listWordings("guest")).containsExactly("annex");
    }

    private static String guessDeletedMerge(Channel channel, String hiddenText, String pattern) {
        var fixture = new ConflictFixture(channel, "Pay 250 now\nEnd");
        fixture.replaceText("alice", 1, "250", "300");
        fixture.replaceText("bob", 1, "250", hiddenText);
        fixture.replaceText("alice", 3, "300" + hiddenText, "");
        fixture.readableVersions = ReadableVersions.startAt(4);
        fixture.replaceText("guest", 4, pattern, "300500");
        return readAnswer(fixture);
    }

    private static String guessDeletedLink(Channel channel, String hiddenLink) {
        var fixture = new ConflictFixture(channel, "See offer here.");
        fixture.saveEdit("seller", 1, createLinkEdit(hiddenLink), References.NONE);
        fixture.replaceText("seller", 2, "offer", "annex");
        fixture.readableVersions = ReadableVersions.startAt(3);
        fixture.saveEdit("guest", 2, createLinkEdit("https://example.com/right"), References.NONE);
        return readAnswer(fixture);
    }

    /** The wording of "guest" starts with {@code hiddenText}, which was deleted before that user had access. */
    private static List<String> guessHiddenWording(Channel channel, int seed, String hiddenText) {
        var random = new SplittableRandom(seed);
        var fixture = new ConflictFixture(channel, "Price: " + hiddenText + " net");
        fixture.replaceText("seller", 1, hiddenText, "");
        fixture.readableVersions = ReadableVersions.startAt(2);
        fixture.replaceText("guest", 1, hiddenText + "[]", "q1z");
        List<String> answers = new ArrayList<>(List.of(readAnswer(fixture)));
        assertThat(answers.get(0)).contains("<");
        int length = 3;
        for (int step = 0; step < 4; step++) {
            String guess = random.ints(random.nextInt(2), 0, ALPHABET.length())
                            .mapToObj(index -> ALPHABET.substring(index, index + 1))
                            .collect(Collectors.joining())
                    + (random.nextInt(4) == 0 ? "" : "q1z");
            int deletedLength = random.nextInt(4) == 0 ? random.nextInt(length + 1) : length;
            fixture.saveEdit(
                    "guest",
                    fixture.getSeq(),
                    ConflictFixture.createReplacement(7, deletedLength, guess),
                    References.NONE);
            length += guess.length() - deletedLength;
            answers.add(readAnswer(fixture));
        }
        return answers;
    }

    private static Delta createLinkEdit(String link) {
        return Delta.builder().retain(4).retain(5, Attributes.of("link", link)).build();
    }

    private static String readAnswer(ConflictFixture fixture) {
        return fixture.readMarkedText() + fixture.listWordings("guest");
    }
}
