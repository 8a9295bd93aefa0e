package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.sequencer.ConflictFixture.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Merges that testers have reported, through the owner and a failover. A step is a user, its {@code baseSeq}, and the start of that
 * version with its changes: {@code [old>new]} types, and {@code [old>^new]} pastes, drags or undoes the last deletion of that text.
 * A slash is a newline, and angle brackets enclose a conflict.
 */
class ConflictScenarioTest {
    private static final Pattern STEP = Pattern.compile("(\\w)(\\d+):(.*)", Pattern.DOTALL);
    private static final Pattern CHANGE = Pattern.compile("\\[([^>]*)>(\\^?)([^]]*)]");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            The Lessor pays  | a1:The Lessor[>s];b1:The Lessor[>s]                 | The <Lessorss> pays
            The Lessor pays  | a1:The [>Sub];b1:The Lessor[>s]                     | The <SubLessors> pays
            The Lessor pays  | a1:The Less[or>ee];b1:The Lessor[>s]                | The <Lessees> pays
            The Lessor pays  | a1:The Less[o>e];b1:The Lesso[r>n]                  | The <Lessen> pays
            The Lessor pays  | a1:The [L>];b1:The Lesso[r>]                        | The <esso> pays
            The Lessor pays  | a1:The [Lessor >];b1:The Lessor[>s]                 | The <spays>
            The Lessor pays  | a1:The Lessor[> now];b1:The Lessor[>s]              | The <Lessor nows> pays
            The Lessor pays  | a1:The Lessor [>not ];b1:The Lessor [>not ]         | The Lessor <not not >pays
            The Lessor pays  | a1:The Lessor [>not ];b1:The Lessor [>never ]       | The Lessor <not never >pays
            The Lessor pays  | a1:The [Lessor>Buyer];b1:The [Lessor>Tenant]        | The <BuyerTenant> pays
            The Lessor pays  | a1:[The>A];b1:The Lessor [pays>owes]                | A Lessor owes
            Pay 2500 now     | a1:Pay 250[0>];b1:Pay [2500>3000]                   | Pay <3000> now
            Pay 250 now      | a1:Pay 250[>0];b1:Pay 250[>0]                       | Pay <25000> now
            Pay 250 now      | a1:Pay 25[0>];b1:Pay [2>]                           | Pay <5> now
            Pay 5 now        | a1:Pay 5[>%];b1:Pay 5[>%]                           | Pay 5<%%> now
            For 24 months    | a1:For [24>12];b1:For 24 [months>weeks]             | For <12 weeks>
            Pay $250 now     | a1:Pay [$>€];b1:Pay $[250>300]                      | Pay <€300> now
            Pay -250 now     | a1:Pay [->];b1:Pay -[250>300]                       | Pay <300> now
            A non-exclusive  | a1:A [non->];b1:A non-[exclusive>transferable]      | A <transferable>
            On 2027-03-15    | a1:On 202[7>8];b1:On 2027-03-[15>31]                | On <2028-03-31>
            Pay 1 000 000    | a1:Pay [1>2];b1:Pay 1 000 [000>500]                 | Pay <2 000 500>
            付一百五十元     | a1:付[一>二];b1:付一百五[十>]                       | 付<二百五>元
            Fees/End         | a1:Fees/[>Tax/];b1:Fees/[>Law/]                     | Fees/Tax/Law/End
            Fees/Tax/End     | a1:Fees/[Tax/>];b1:Fees/[>Law/]                     | Fees/Law/End
            Fees/Tax/End     | a1:Fees/[Tax/>];b1:Fees/Tax[> due]                  | Fees/< dueEnd>
            """)
    void marksTextThatNobodyWroteOnEveryChannel(String text, String steps, String expected) {
        for (Channel channel : Channel.values()) {
            assertThat(runSteps(channel, text, steps)).as("%s", channel).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            The Lessor pays  | a1:The Lesso[r>];b1:The Lesso[r>]                   | The Lesso pays
            Is not due/End   | a1:Is [not >];b1:[Is not due/>]End[>/];b3:End/[>^Is not due]                    | End/Is <not >due
            Is not due/End   | b1:[Is not due/>];a1:Is [not >];b3:[>^Is not due/]                              | Is <not >due/End
            Pay 250/End      | a1:Pay [250>300];b1:[Pay 250/>];b3:300End[>^Pay 250]                            | <300EndPay 250>
            It shall not pay | a1:It shall [not >];b1:It shall [not >];b3:It shall [>^not ]                    | It shall <not >pay
            It shall not pay | a1:It shall [not >];b1:It shall [not >];b3:It shall [>not ]                     | It shall not pay
            It shall not pay | a1:It [shall not >];b1:It shall [not >];a3:It [>^shall not ]                    | It shall <not >pay
            In 5 days        | a1:In [5>];b1:In [5>];b3:In [>5];b4:In 5[>0]                                    | In 50 days
            Ship goods now   | a1:Ship [goods >];b1:Ship [goods >];b3:Ship [>goods and parts ]                 | Ship goods and parts now
            Is not due/End   | a1:Is [not >];b1:[Is not due/>];b3:End[>/Audits must not disrupt]               | End/Audits must not disrupt
            Pay 250/End      | a1:Pay [250>300];b1:Pay [250>500];c3:[Pay 300500/>];c4:End[>/Owe 300500]        | End/Owe 300500
            Pay 250/End/     | a1:Pay [250>300];b1:Pay [250>500];c3:[Pay 300500/>]End/[>^Pay 300500]           | End/Pay <300500>
            Pay 250/End/     | a1:Pay [250>300];b1:Pay [250>500];c3:Pay 300[500>];c4:Pay 300/End/[>^500]       | Pay <300>/End/<500>
            Pay 250 or 250   | a1:Pay [250>300];b1:Pay [250>500];c3:Pay [300500>7];c4:Pay [7>^300500]          | Pay <300500> or 250
            Pay 250          | a1:Pay [250>300];b1:Pay [250>500];c3:Pay [300500>7];c4:Pay [7>300500]           | Pay 300500
            Pay 250          | a1:Pay [250>300];b1:Pay [250>500];c3:Pay 300[>,]                                | Pay <300,500>
            A/Fees/B/C/      | a1:A/[Fees/>]B/[>^Fees/];b1:A/[Fees/>]B/C/[>^Fees/]                             | A/B/<Fees/>C/<Fees/>
            """)
    void followsDeclaredText(String text, String steps, String expected) {
        assertThat(runSteps(Channel.DECLARED_STREAM, text, steps)).isEqualTo(expected);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNDECLARED_STREAM", "REQUEST", "STREAM_AT_LEVEL_4", "REQUEST_AT_LEVEL_4"})
    void marksADeletionInTextThatAnUndeclaringClientMayHaveMoved(Channel channel) {
        assertThat(runSteps(channel, "Is not due/End/", "a1:Is [not >];b1:[Is not due/>]End/[>Is not due]"))
                .contains("<");
    }

    @ParameterizedTest
    @EnumSource(names = {"UNDECLARED_STREAM", "REQUEST", "STREAM_AT_LEVEL_4", "REQUEST_AT_LEVEL_4"})
    void followsAConflictThatAnUndeclaringClientCutsAndPastes(Channel channel) {
        var fixture = ConflictFixture.createWithConflict(channel);
        fixture.replaceText("carol", 3, " 300500", "");
        assertThat(fixture.listConflicts("")).isEmpty();
        fixture.node.runForMillis(15_000);
        fixture.failOver();
        fixture.replaceText("dave", 4, "Pay[]", " 300500");
        fixture.node.runForMillis(2000);

        fixture.replaceText("carol", 5, "now[]", " 300500");
        fixture.node.runForMillis(15_000);

        assertThat(fixture.readMarkedText()).isEqualTo("Pay <300500> now <300500>");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Pay 250 now      | a1:Pay [250>300];b1:Pay [250>500];c3:[Pay 300500 now>Owe 300500 then]        | Owe <300500> then
            Pay 250 now      | a1:Pay [250>300];b1:Pay [250>500];c3:[Pay 300500 now>Owe 1300500 then]       | Owe 1300500 then
            Pay 250 now      | a1:Pay [250>300];b1:Pay [250>500];c3:Pay [300500>300500 net]                 | Pay 300500 net now
            Pay 250 now/End  | a1:Pay [250>300];b1:Pay [250>500];c3:[Pay 300500 now/>];c4:End[> Pay 300500] | End Pay <300500>
            To now pay it    | a1:To [now >];b1:To [now >]pay [>now ]                                       | To pay <now >it
            A/Is not due/B/C | a1:A/Is [not >];b1:A/[Is not due/>]B/[>Is not due/]                          | A/B/Is <not >due/C
            """)
    void followsMarkedWordsThatAnUndeclaringClientWritesAgain(String text, String steps, String expected) {
        for (Channel channel : List.of(Channel.UNDECLARED_STREAM, Channel.REQUEST)) {
            assertThat(runSteps(channel, text, steps)).as("%s", channel).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @EnumSource
    void marksAnInsertInAConcurrentStrikethrough(Channel channel) {
        var fixture = new ConflictFixture(channel, "It shall pay. End");
        fixture.formatText("alice", 1, "It shall pay.", "strike");

        fixture.replaceText("bob", 1, "shall []", "not ");

        assertThat(fixture.readMarkedText()).matches(".*<.*not.*>.*");
    }

    @ParameterizedTest
    @EnumSource(names = {"DECLARED_STREAM", "REQUEST"})
    void keepsTheWordingsOfAMovedClauseInLogOrder(Channel channel) {
        var fixture = new ConflictFixture(channel, "Price\nPay 250 now\nTerm\nEnd");
        fixture.replaceText("alice", 1, "250", "300");
        fixture.replaceText("bob", 1, "250", "500");
        assertThat(fixture.listWordings("")).containsExactly("300", "500");

        Address cut = fixture.replaceText("carol", 3, "Pay 300500 now\n", "");
        fixture.pasteText("carol", 4, "Term\n[]", cut);

        assertThat(fixture.listWordings("")).containsExactly("300", "500");
    }

    @Test
    void marksARestoredVersionExactlyIfItHadTheConflict() {
        var fixture = ConflictFixture.createWithConflict(Channel.REQUEST);

        fixture.restoreVersion("carol", 2, 3);
        String beforeMerge = fixture.readMarkedText();
        fixture.restoreVersion("carol", 1, 4);
        String first = fixture.readMarkedText();
        fixture.failOver();
        fixture.restoreVersion("carol", 3, 5);

        assertThat(List.of(beforeMerge, first, fixture.readMarkedText()))
                .containsExactly("Pay 300 now", "Pay 250 now", "Pay <300500> now");
    }

    /** The user arrived after the deletion, and guesses at its text in an edit of the version before it. */
    @ParameterizedTest
    @EnumSource
    void answersAlikeWhateverTheHiddenTextWas(Channel channel) {
        List<String> answers = Stream.of("a250b", "a777b", "a2 0b", "a   b")
                .map(hiddenText -> {
                    var fixture = new ConflictFixture(channel, "Pay " + hiddenText + " now");
                    Address hidden = fixture.replaceText("seller", 1, hiddenText, "it");
                    fixture.readableVersions = ReadableVersions.startAt(2);
                    var guess = new Declaration.Source(0, false, Address.inVersion(1, hidden.index() + 1, 3));
                    fixture.saveEdit(
                            "guest",
                            1,
                            ConflictFixture.createReplacement(6, 1, "250"),
                            References.fromSources(List.of(guess)));
                    return fixture.readMarkedText() + fixture.listWordings("guest");
                })
                .distinct()
                .toList();

        assertThat(answers).hasSize(1);
    }

    static String runSteps(Channel channel, String text, String steps) {
        var fixture = new ConflictFixture(channel, text.replace('/', '\n'));
        List<Address> deletions = new ArrayList<>();
        for (String step : steps.replace('/', '\n').split(";", -1)) {
            Matcher fields = STEP.matcher(step);
            assertThat(fields.matches()).isTrue();
            runStep(fixture, fields.group(1), Long.parseLong(fields.group(2)), fields.group(3), deletions);
        }
        fixture.failOver();
        return fixture.readMarkedText().replace('\n', '/');
    }

    private static void runStep(
            ConflictFixture fixture, String user, long baseSeq, String changes, List<Address> deletions) {
        assertThat(fixture.readText(baseSeq) + "\n")
                .startsWith(CHANGE.matcher(changes).replaceAll("$1"));
        DeltaBuilder edit = Delta.builder();
        List<Declaration.Source> sources = new ArrayList<>();
        int index = 0;
        int insertOffset = 0;
        int position = 0;
        for (Matcher change = CHANGE.matcher(changes); change.find(); position = change.end()) {
            String inserted = change.group(3);
            int deletedLength = change.group(1).length();
            edit.retain(change.start() - position).insert(inserted).delete(deletedLength);
            index += change.start() - position;
            if (!change.group(2).isEmpty()) {
                sources.add(new Declaration.Source(insertOffset, false, findDeletion(fixture, deletions, inserted)));
            }
            deletions.add(0, Address.inVersion(baseSeq, index, deletedLength));
            index += deletedLength;
            insertOffset += inserted.length();
        }
        fixture.saveEdit(user, baseSeq, edit.build(), References.fromSources(sources));
    }

    private static Address findDeletion(ConflictFixture fixture, List<Address> deletions, String text) {
        for (Address deletion : deletions) {
            int offset = fixture.readText(deletion.seq())
                    .substring(deletion.index(), deletion.index() + deletion.length())
                    .indexOf(text);
            if (offset >= 0) {
                return Address.inVersion(deletion.seq(), deletion.index() + offset, text.length());
            }
        }
        throw new AssertionError("No step has deleted text=" + text);
    }
}
