package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.Originals;
import dev.lattice.store.ClientKey;
import dev.lattice.store.PendingCheck;
import dev.lattice.store.StoredMark;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A late edit and an earlier entry change different digit groups of one value. */
class GroupedNumberTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Pay [1>2] 000 000 000 now.  | Pay 1 000 000 [000>500] now.   | 2 000 000 000    | 1 000 000 500
            Pay 1 000 000 [0>5]00 now.  | Pay 1[>0] 000 000 000 now.     | 1 000 000 500    | 10 000 000 000
            Pay 1[>0] 000 000 now.      | Pay 1 000 000[> 000] now.      | 10 000 000       | 1 000 000 000
            Pay [>1 ]250 000 now.       | Pay 250 000[> 000] now.        | 1 250 000        | 250 000 000
            Pay [1>2] 000 000,50 now.   | Pay 1 000 000,[5>7]0 now.      | 2 000 000,50     | 1 000 000,70
            Pay [1>2] 000 000 USD.      | Pay 1 000 000 [USD>EUR].       | 2 000 000 USD    | 1 000 000 EUR
            Pay [USD>EUR] 1 000 000.    | Pay USD 1 000 [000>500].       | EUR 1 000 000    | USD 1 000 500
            On 202[7>8]-03-15 only.     | On 2027-03-[15>31] only.       | 2028-03-15       | 2027-03-31
            Pay [١>٢]٬٠٠٠٬٠٠٠ now.      | Pay ١٬٠٠٠٬[٠>٥]٠٠ now.         | ٢٬٠٠٠٬٠٠٠        | ١٬٠٠٠٬٥٠٠
            价款[一>二]百五十元           | 价款一百五[十>]元                | 二百五十          | 一百五
            """)
    void offersEachSidesNumber(String theirs, String mine, String theirWording, String myWording) {
        BatchScenario scenario = BatchScenario.mergeEdits(theirs + "\n", mine + "\n");

        assertThat(scenario.findMarks())
                .map(mark -> BatchScenario.listWordings(mark.conflict()))
                .containsExactly(List.of("them:" + theirWording, "me:" + myWording));
        assertThat(findUnprovenMarks(scenario)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Pay [1>2] 000 or 3 000.      | Pay 1 000 or 3 [000>500].
            [Pay>Owe] 1 000 000 now.     | Pay 1 000 000 [now>later].
            In [2024>2025] 100 days.     | In 2024 100 [days>weeks].
            第[1>7]，2，3条               | 第1，2，[3>4]条
            Items [1>7] 22 33 44.        | Items 1 22 33 [44>55].
            Codes [1>7] 2345 678.        | Codes 1 2345 [678>679].
            """)
    void marksNoChangesWithAnUnchangedNumberBetweenThem(String theirs, String mine) {
        assertThat(BatchScenario.mergeEdits(theirs + "\n", mine + "\n").findMarks())
                .isEmpty();
    }

    /** The late author has not proven to have read the base. */
    private static List<StoredMark> findUnprovenMarks(BatchScenario scenario) {
        var check = new PendingCheck(3, new ClientKey("me", "me"), new Originals(scenario.encodeOriginal(), 2));
        return new OriginalChecker()
                .checkOriginals(scenario.createReader(), check, 1, BatchScenario.createMeter())
                .marks();
    }
}
