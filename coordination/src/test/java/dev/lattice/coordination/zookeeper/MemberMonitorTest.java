package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.coordination.zookeeper.MemberReport.State;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.runtime.health.OutlierDetector;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemberMonitorTest {
    private final Simulation simulation = new Simulation(1);
    private List<MemberAddress> members = Ensemble.parse("a:1,b:1,c:1", null).members();
    private List<MemberMonitor> monitors = createMonitors();
    private IntBinaryOperator getLatencyMillis = (source, target) -> source == 0 || target == 0 ? 900 : 1;
    private int stoppedIndex = -1;

    @Test
    void slowMemberIsDegradedUntilItRecovers() {
        assertThat(findDegradedAfter(5)).containsExactly(0);
        assertThat(findDegradedAfter(60)).containsExactly(0);

        getLatencyMillis = (source, target) -> 1;
        assertThat(findDegradedAfter(8)).isEmpty();
    }

    @Test
    void slowMemberServesAgainWhenAnotherStops() {
        assertThat(findDegradedAfter(5)).containsExactly(0);

        stoppedIndex = 1;
        assertThat(findDegradedAfter(2)).isEmpty();
    }

    @Test
    void bothEndsOfSlowLinkAreDegradedWhileThirdMemberServes() {
        getLatencyMillis = (source, target) -> source + target == 1 ? 300 : 1;
        assertThat(findDegradedAfter(5)).containsExactly(0, 1);
        assertThat(findDegradedAfter(60)).containsExactly(0, 1);

        stoppedIndex = 2;
        assertThat(findDegradedAfter(2)).isEmpty();
    }

    @Test
    void overloadDegradesNoMember() {
        getLatencyMillis = (source, target) -> source == target ? 1 : 900;
        assertThat(findDegradedAfter(20)).isEmpty();
    }

    @Test
    void twoSlowMembersOfFiveAreDegradedWhileOthersAreMajority() {
        members = Ensemble.parse("a:1,b:1,c:1,d:1,e:1", null).members();
        monitors = createMonitors();
        getLatencyMillis = (source, target) -> source < 2 || target < 2 ? 900 : 1;
        assertThat(findDegradedAfter(5)).containsExactly(0, 1);

        stoppedIndex = 2;
        assertThat(findDegradedAfter(2)).isEmpty();
    }

    @Test
    void majorityIsUnreachableForSilentMembersBeforeTheirTermEnds() {
        members = Ensemble.parse("a:1,b:1,c:1,d:1,e:1", null).members();
        monitors = createMonitors();
        getLatencyMillis = (source, target) -> 1;
        sampleFor(Duration.ofSeconds(1));
        assertThat(monitors).allMatch(MemberMonitor::isMajorityReachable);

        getLatencyMillis = (source, target) -> (source < 2) == (target < 2) ? 1 : 2_000;
        sampleFor(Duration.ofMillis(1_125));

        assertThat(monitors)
                .extracting(MemberMonitor::isMajorityReachable)
                .containsExactly(false, false, true, true, true);
    }

    private List<MemberMonitor> createMonitors() {
        return IntStream.range(0, members.size())
                .mapToObj(index -> new MemberMonitor(
                        members.get(index),
                        member -> requestReport(index, members.indexOf(member)),
                        simulation::getNanoTime))
                .toList();
    }

    private void sampleFor(Duration duration) {
        long endNanos = simulation.getNanoTime() + duration.toNanos();
        while (simulation.getNanoTime() < endNanos) {
            monitors.forEach(monitor -> monitor.sampleMembers(members));
            simulation.runFor(Duration.ofNanos(OutlierDetector.SAMPLE_INTERVAL_NANOS));
        }
    }

    private List<Integer> findDegradedAfter(int seconds) {
        sampleFor(Duration.ofSeconds(seconds));
        return IntStream.range(0, monitors.size())
                .filter(index -> monitors.get(index).isDegraded())
                .boxed()
                .toList();
    }

    private CompletableFuture<Optional<MemberReport>> requestReport(int sourceIndex, int targetIndex) {
        var response = new CompletableFuture<Optional<MemberReport>>();
        simulation.schedule(
                TimeUnit.MILLISECONDS.toNanos(getLatencyMillis.applyAsInt(sourceIndex, targetIndex)), () -> {
                    var report = new MemberReport(
                            members,
                            State.FOLLOWING,
                            null,
                            "",
                            NodeRelease.CURRENT,
                            1,
                            monitors.get(targetIndex).listSlowMembers(),
                            false);
                    response.complete(targetIndex == stoppedIndex ? Optional.empty() : Optional.of(report));
                });
        return response;
    }
}
