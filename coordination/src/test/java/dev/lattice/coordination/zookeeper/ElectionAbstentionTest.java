package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionAbstentionTest {
    /** The last member has the highest server ID, so it wins any election in which it takes part. */
    @Test
    void memberThatCannotReachMajorityIsNotElected(@TempDir Path directory) throws Exception {
        var isReachable = new AtomicBoolean();
        List<EmbeddedZooKeeper> servers = new ArrayList<>();
        try (var ensemble = new TestEnsemble(directory, 3, null)) {
            try {
                servers.add(ensemble.startServer(
                        2, new ServerThreads(), new ElectionAbstention(isReachable::get, () -> 0)));
                servers.add(ensemble.startServer(1, new ServerThreads(), new ElectionAbstention(() -> true, () -> 0)));
                servers.add(ensemble.startServer(0, new ServerThreads(), new ElectionAbstention(() -> true, () -> 0)));
                TestEnsemble.waitUntil(
                        () -> servers.get(1).isServing() && servers.get(2).isServing(), "the other members serve");
                assertThat(servers.get(0).isSearchingForLeader()).isTrue();

                isReachable.set(true);

                TestEnsemble.waitUntil(servers.get(0)::isServing, "the member has joined");
            } finally {
                for (EmbeddedZooKeeper server : servers) {
                    server.stop();
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"true, false, 0", "true, true, 2", "false, false, 5", "false, true, 5"})
    void abstainsForLimitedTime(boolean isReachable, boolean hasResigned, long expectedSeconds) {
        var pollCount = new AtomicLong();
        // The first poll is at time 0, and each later one a second after the previous one.
        var abstention = new ElectionAbstention(
                () -> {
                    pollCount.incrementAndGet();
                    return isReachable;
                },
                () -> TimeUnit.SECONDS.toNanos(pollCount.get()));
        if (hasResigned) {
            abstention.recordResignation();
        }

        abstention.waitUntilEligible();

        assertThat(pollCount.get() - 1).isEqualTo(expectedSeconds);
    }
}
