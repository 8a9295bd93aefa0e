package dev.lattice.loadgen.noisy;

import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Runs one user at the limits of each endpoint, and measures what the other users notice. */
public final class NoisyNeighborBenchmark {
    private static final long MAX_KEY_P99_MILLIS = 200;
    private static final long MAX_OPEN_MILLIS = 1_000;

    /** A request may upload its body, and then wait 2 s on the gateway and 2 s on the owner.  */
    private static final long MAX_REFUSAL_MILLIS = 6_000;

    /** The first four components are the other users', and the rest the heavy user's. */
    public record Result(
            long keyP99Millis,
            long maxOpenMillis,
            long maxFirstKeyMillis,
            int unfinishedCount,
            long maxRefusalMillis,

            Map<String, Integer> outcomeCounts) {
        public boolean hasPassed() {
            return keyP99Millis < MAX_KEY_P99_MILLIS
                    && maxOpenMillis < MAX_OPEN_MILLIS
                    && maxFirstKeyMillis < MAX_OPEN_MILLIS
                    && unfinishedCount == 0
                    && maxRefusalMillis < MAX_REFUSAL_MILLIS
                    && !outcomeCounts.containsKey(HeavyUser.NO_RESPONSE)
                    && !outcomeCounts.containsKey("500");
        }
    }

    private final Target target;
    private final String prefix = "noisy-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    private final HeavyWorkloads workloads;

    public NoisyNeighborBenchmark(Target target) throws IOException {
        this.target = target;
        workloads = new HeavyWorkloads(new GatewayApi(target), prefix);
    }

    public List<String> listCaseNames() {
        return List.copyOf(workloads.listCases().keySet());
    }

    public void createDocuments() throws InterruptedException {
        workloads.createDocuments();
    }

    public Result runCase(String name, Duration duration) throws IOException, InterruptedException {
        Consumer<HeavyUser> startLoad =
                Objects.requireNonNull(workloads.listCases().get(name));
        try (var others = new OrdinaryUsers(target, prefix + "-" + name, duration);
                var heavyUser = new HeavyUser(target, prefix + "-" + name)) {
            startLoad.accept(heavyUser);
            OrdinaryUsers.Result latency = others.measureLatency();
            HeavyUser.Result answers = heavyUser.getResult();
            return new Result(
                    latency.keyP99Millis(),
                    latency.maxOpenMillis(),
                    latency.maxFirstKeyMillis(),
                    latency.unfinishedCount(),
                    answers.maxRefusalMillis(),
                    answers.outcomeCounts());
        }
    }
}
