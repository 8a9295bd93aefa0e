package dev.lattice.runtime.health;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each letter is a node. How often a report repeats it is its delay. */
class DegradedNodesTest {
    private final DegradedNodes nodes = new DegradedNodes();
    private Map<String, Long> slowLinkEnds = Map.of();
    private boolean hasForeignPeer;
    private long nowSeconds;

    @Test
    void requiresMoreThanHalfOfTheObservers() {
        assertThat(judge("abc")).isEmpty();
        assertThat(judge("abc", "a", "")).isEmpty();
        assertThat(judge("abc", "a", "b", "c")).isEmpty();
        assertThat(judge("abc", "a", "a", "")).isEqualTo("a");
    }

    @Test
    void degradesAtMostOneThirdOfTheGroup() {
        assertThat(judge("abcdefgh", "abcd")).isEqualTo("ab");
    }

    @Test
    void ignoresNodesOutsideTheGroup() {
        assertThat(judge("bcd", "ac")).isEqualTo("c");
    }

    @Test
    void degradesOneOfTwoOnlyWhileTheOtherIsHealthy() {
        assertThat(judge("ab", "a")).isEqualTo("a");
        assertThat(judge("a", "a")).isEmpty();
        assertThat(judge("ab", "ab")).isEmpty();
    }

    @Test
    void recoveredNodeGivesUpItsProbation() {
        judge("abc", "c");
        assertThat(judge("abc", "")).isEqualTo("c");

        assertThat(judge("abc", "a")).isEqualTo("a");
    }

    @Test
    void recoveredNodeOfTwoGivesUpItsProbation() {
        judge("ab", "a");

        assertThat(judge("ab", "b")).isEqualTo("b");
    }

    @Test
    void degradesTheWorstNodeAndReplacesItOnlyByOneWithTwiceItsDelay() {
        assertThat(judge("abc", "abb")).isEqualTo("b");
        assertThat(judge("abc", "aaaabb")).isEqualTo("b");
        assertThat(judge("abc", "aaaaabb")).isEqualTo("a");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 8})
    void loadThatOverwhelmsEveryNodeMovesAboutOnceAMinute(int reportSeconds) {
        String loadedId = "a";
        int evictionCount = 0;
        while (nowSeconds < 600) {
            if (judge("abc", loadedId).equals(loadedId)) {
                evictionCount++;
                nowSeconds += reportSeconds - 1;
                loadedId = loadedId.equals("a") ? "b" : "a";
            }
        }
        assertThat(evictionCount).isBetween(2, 16);
    }

    @Test
    void followsFaultThatAlternatesBetweenTwoNodes() {
        while (nowSeconds < 600) {
            String slowId = nowSeconds / 20 % 2 == 0 ? "a" : "b";
            assertThat(judge("abc", slowId)).isEqualTo(slowId);
        }
    }

    @Test
    void startsProbationAtTheLastReport() {
        for (int count = 0; count < 100; count++) {
            assertThat(judge("abc", "a")).isEqualTo("a");
        }
        assertThat(measureProbationSeconds()).isEqualTo(5);
    }

    @Test
    void doublesProbationUpToItsLimitAndResetsItAfterLongHealth() {
        assertThat(Stream.generate(this::measureProbationSeconds).limit(9))
                .containsExactly(5L, 10L, 20L, 40L, 80L, 160L, 320L, 640L, 640L);

        nowSeconds += 120;
        assertThat(measureProbationSeconds()).isEqualTo(5);
    }

    /** After a partition, a node reads each observer's backlog of probes, whose reports name one node and then another. */
    @Test
    void displacementDuringProbationDoesNotDoubleIt() {
        for (int count = 0; count < 6; count++) {
            assertThat(judge("abc", "b".repeat(1_500))).isEqualTo("b");
            assertThat(judge("abc", "a".repeat(1_500))).isEqualTo("a");
        }

        assertThat(measureProbationSeconds()).isEqualTo(5);
    }

    @Test
    void doublesProbationOfDisplacedNodeThatIsEvictedAfterItsEnd() {
        judge("abc", "a");
        assertThat(judge("abc", "b")).isEqualTo("b");
        nowSeconds += 20;

        assertThat(measureProbationSeconds()).isEqualTo(10);
    }

    @Test
    void endsProbationOfRestartedNode() {
        judge("abc", "a");
        judge("bc", "a");

        assertThat(judge("abc", "")).isEmpty();
    }

    private long measureProbationSeconds() {
        judge("abc", "a");
        long startSeconds = nowSeconds;
        while (nodes.listNodeIds().contains("a")) {
            judge("abc", "");
        }
        return nowSeconds - startSeconds;
    }

    @Test
    void degradesOnlyNodeOfCellWhileAnotherCellHasHealthyNode() {
        assertThat(judge("a", "a")).isEmpty();
        hasForeignPeer = true;
        assertThat(judge("a", "a")).isEqualTo("a");
    }

    @Test
    void endOfSlowLinkIsDegradedUntilMajorityReportsAnotherNode() {
        slowLinkEnds = Map.of("a", 1L);
        assertThat(judge("abc", "a", "", "")).isEqualTo("a");
        assertThat(judge("abc", "ab", "b", "b")).isEqualTo("b");
    }

    @Test
    void nodesThatBecomeSlowAfterEvictionAddToItOnlyOnceItsCostHasHalved() {
        while (nowSeconds < 4) {
            judge("abcdefghi", "aa");
        }
        // The last report that counts toward the cost is 14 s after the eviction.
        while (nowSeconds < 74) {
            assertThat(judge("abcdefghi", "aabc")).isEqualTo("a");
        }
        assertThat(judge("abcdefghi", "aabc")).isEqualTo("abc");
    }

    @Test
    void nodeThatWasSlowBeforeEvictionJoinsIt() {
        String slowLink = "a" + "b".repeat(100);
        judge("abcdefghi", "a", slowLink, "a");
        judge("abcdefghi", "a", slowLink, "a");
        nowSeconds += 2;

        assertThat(judge("abcdefghi", slowLink + "c", slowLink + "c", slowLink + "c"))
                .isEqualTo("ab");
    }

    @Test
    void nodeThatBecomesSlowLongAfterEvictionJoinsIt() {
        judge("abcdefghi", "a");
        nowSeconds += 10;

        assertThat(judge("abcdefghi", "ab")).isEqualTo("ab");
    }

    @Test
    void nodeThatEvictionOverloadsReturnsTheWorkInsteadOfBeingEvicted() {
        judge("abc", "a");
        nowSeconds += 3;

        assertThat(judge("abc", "abbb")).isEmpty();
        nowSeconds += 20;
        assertThat(judge("abc", "ccccc")).isEmpty();
        assertThat(judge("abc", "cccccc")).isEqualTo("c");
    }

    @Test
    void survivorThatLossOfItsPeerOverloadsIsNotEvicted() {
        judge("abc", "");
        judge("bc", "");
        nowSeconds += 3;

        assertThat(judge("bc", "bbb")).isEmpty();
    }

    @Test
    void silentNodeIsEvictedWhateverTheCost() {
        judge("abc", "a");
        nowSeconds += 3;
        assertThat(judge("abc", "b".repeat(1_400))).isEmpty();

        assertThat(judge("abc", "c".repeat(1_500))).isEqualTo("c");
    }

    @Test
    void requiredNodeIsEvictedFromHalfSecondOfDelay() {
        nodes.setRequiredNodes(Set.of("b"));

        assertThat(judge("bc", "b".repeat(499))).isEmpty();
        assertThat(judge("bc", "b".repeat(500))).isEqualTo("b");
        assertThat(judge("bc", "b")).isEqualTo("b");
    }

    /** On real machines, each eviction made a peer an outlier 5 s later, and the cell evicted its three nodes in turn. */
    @Test
    void overloadedCellDoesNotEvictItsNodesInTurn() {
        String degradedId = "";
        long changeSeconds = 0;
        int evictionCount = 0;
        while (nowSeconds < 120) {
            String nextId = degradedId.equals("a") ? "b" : degradedId.equals("b") ? "c" : "a";
            boolean isOverloaded = !degradedId.isEmpty() && nowSeconds - changeSeconds >= 4;
            String report = isOverloaded ? nextId.repeat(200) : degradedId.isEmpty() ? "a".repeat(10) : "";
            String currentId = judge("abc", report);
            if (!currentId.equals(degradedId)) {
                evictionCount += currentId.length();
                changeSeconds = nowSeconds;
                degradedId = currentId;
            }
        }
        assertThat(evictionCount).isEqualTo(1);
    }

    /** The cell has lost its third node, and the survivor that has the work delays by 600 ms from some time after it took it. */
    @Test
    @ExpectedToFail(
            value = "JT1, JT6: a required node is evicted for a delay that its load causes",
            withExceptions = AssertionError.class)
    void overloadedSurvivorsDoNotEvictEachOther() {
        assertThat(Stream.of(2, 5, 10, 20, 40, 60).map(DegradedNodesTest::countSurvivorEvictions))
                .containsOnly(0);
    }

    private static int countSurvivorEvictions(int onsetSeconds) {
        var cell = new DegradedNodes();
        cell.setRequiredNodes(Set.of("a", "b"));
        cell.updateNodes(0, List.of("a", "b", "c"), false, List.of(Map.of()), Map.of());
        String loadedId = "a";
        long takeoverSeconds = 1;
        int evictionCount = 0;
        for (long second = 1; second <= 600; second++) {
            Map<String, Long> report = second - takeoverSeconds >= onsetSeconds ? Map.of(loadedId, 600L) : Map.of();
            cell.updateNodes(SECONDS.toNanos(second), List.of("a", "b"), false, List.of(report), Map.of());
            if (cell.listNodeIds().contains(loadedId)) {
                evictionCount++;
                takeoverSeconds = second;
                loadedId = loadedId.equals("a") ? "b" : "a";
            }
        }
        return evictionCount;
    }

    /** Advances by one second, and returns the degraded nodes. */
    private String judge(String cell, String... reports) {
        nodes.updateNodes(
                SECONDS.toNanos(++nowSeconds),
                countLetters(cell).keySet(),
                hasForeignPeer,
                Stream.of(reports).map(DegradedNodesTest::countLetters).toList(),
                slowLinkEnds);
        return String.join("", nodes.listNodeIds());
    }

    private static Map<String, Long> countLetters(String letters) {
        return letters.chars()
                .mapToObj(Character::toString)
                .collect(Collectors.groupingBy(letter -> letter, Collectors.counting()));
    }
}
