package dev.lattice.runtime.health;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each letter is a node. */
class DegradedNodesTest {
    private final DegradedNodes nodes = new DegradedNodes();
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
    void endsProbationWhenTheOnlyOtherNodeBecomesSlow() {
        judge("ab", "a");

        assertThat(judge("ab", "b")).isEmpty();
        assertThat(judge("ab", "b")).isEqualTo("b");
    }

    @Test
    void doesNotReplaceNodeOnProbationByNewOutlier() {
        judge("abc", "c");

        assertThat(judge("abc", "a")).isEqualTo("c");
    }

    @Test
    void startsProbationAtTheLastReport() {
        for (int count = 0; count < 100; count++) {
            assertThat(judge("abc", "a")).isEqualTo("a");
        }
        assertThat(measureProbationSeconds()).isEqualTo(10);
    }

    @Test
    void doublesProbationUpToItsLimitAndResetsItAfterLongHealth() {
        assertThat(Stream.generate(this::measureProbationSeconds).limit(8))
                .containsExactly(10L, 20L, 40L, 80L, 160L, 320L, 640L, 640L);

        nowSeconds += 120;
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
        while (nodes.contains("a")) {
            judge("abc", "");
        }
        return nowSeconds - startSeconds;
    }

    @Test
    void limitsDegradedNodesInEachCell() {
        assertThat(judge("abcABC", "abA")).isEqualTo("Aa");
    }

    @Test
    void degradesOnlyNodeOfCellWhileAnotherCellHasHealthyNode() {
        assertThat(judge("aA", "aA")).isEmpty();
        assertThat(judge("aA", "A")).isEqualTo("A");
    }

    /** Advances by one second, and returns the degraded nodes. */
    private String judge(String group, String... reports) {
        List<String> before = nodes.listNodeIds();
        boolean changed = nodes.updateNodes(
                SECONDS.toNanos(++nowSeconds),
                // Upper-case nodes form a second cell.
                splitNodeIds(group).stream()
                        .collect(Collectors.toMap(
                                nodeId -> nodeId,
                                nodeId -> Character.isUpperCase(nodeId.charAt(0)) ? "upper" : "lower")),
                Stream.of(reports).map(DegradedNodesTest::splitNodeIds).toList());
        assertThat(changed).isEqualTo(!nodes.listNodeIds().equals(before));
        return String.join("", nodes.listNodeIds());
    }

    private static Set<String> splitNodeIds(String letters) {
        return letters.chars().mapToObj(Character::toString).collect(Collectors.toSet());
    }
}
