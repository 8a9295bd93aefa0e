package dev.lattice.loadgen.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What all generators of one run have in common. Each derives its share from this alone.
 *
 * @param runId distinguishes the documents and users of this run from those of others on the same cluster
 */
public record RunPlan(Workload workload, long seed, String runId, int generatorCount) {
    /**
     * A document spans generators only as far as each gets this many of its typists. Latency is measured within one
     * process, so each needs both senders and receivers.
     */
    private static final int MIN_TYPISTS_PER_GENERATOR = 10;

    /** Keeps an event loop under half busy. */
    private static final double DELIVERIES_PER_THREAD_SECOND = 1_000_000;

    /**
     * The clients that one generator runs on one document.
     *
     * @param agents how many of the {@code typists} are agents
     * @param shared whether other generators have typists on the document
     */
    public record DocumentShare(
            String documentId,
            DocumentGroup group,
            int typists,
            int agents,
            int readers,
            int slowReaders,
            boolean shared) {
        public double getKeysPerSecond(int typistIndex) {
            return typistIndex < agents ? DocumentGroup.AGENT_EDITS_PER_SECOND : group.keysPerSecond();
        }

        public int countClients() {
            return typists + readers + slowReaders;
        }
    }

    public RunPlan {
        Ranges.require("generatorCount", generatorCount, 1, 10_000);
        if (!runId.matches("[a-z0-9]{1,16}")) {
            throw new IllegalArgumentException("runId='" + runId + "' must be 1 to 16 characters of a-z 0-9");
        }
    }

    public static String buildRunId(long epochMillis) {
        return Long.toString(epochMillis, Character.MAX_RADIX);
    }

    public String getDocumentId(DocumentGroup group, int documentIndex) {
        return group.documentId() != null ? group.documentId() : group.name() + "-" + runId + "-" + documentIndex;
    }

    /** Returns the prefix of the name of every user of this run. */
    public String buildUserPrefix() {
        return runId + "-";
    }

    public List<DocumentShare> listDocumentShares(int generatorIndex) {
        Ranges.require("generatorIndex", generatorIndex, 0, generatorCount - 1);
        var shares = new ArrayList<DocumentShare>();
        int firstGenerator = 0;
        for (DocumentGroup group : workload.groups()) {
            for (int documentIndex = 0; documentIndex < group.documents(); documentIndex++) {
                int typists = group.countTypists(documentIndex);
                int span = Math.max(1, Math.min(generatorCount, typists / MIN_TYPISTS_PER_GENERATOR));
                int part = Math.floorMod(generatorIndex - firstGenerator, generatorCount);
                firstGenerator = (firstGenerator + span) % generatorCount;
                if (part < span) {
                    shares.add(new DocumentShare(
                            getDocumentId(group, documentIndex),
                            group,
                            divideCount(typists, part, span),
                            divideCount(group.agents(), part, span),
                            divideCount(group.countReaders(documentIndex), part, span),
                            divideCount(group.slowReaders(), part, span),
                            span > 1));
                }
            }
        }
        return shares;
    }

    /** Returns the event loops for a generator's deliveries: at least {@code minCount}, but at most {@code coreCount}. */
    public int computeThreadCount(int minCount, int coreCount) {
        double deliveriesPerSecond = workload.groups().stream()
                .mapToDouble(DocumentGroup::computeDeliveriesPerSecond)
                .sum();
        return (int) Math.min(
                Math.max(minCount, deliveriesPerSecond / generatorCount / DELIVERIES_PER_THREAD_SECOND), coreCount);
    }

    public int countIdleConnections(int generatorIndex) {
        return divideCount(workload.idle().connections(), generatorIndex, generatorCount);
    }

    /** Returns a random stream that depends only on the seed and {@code generatorIndex}. */
    public SplittableRandom createRandom(int generatorIndex) {
        return new SplittableRandom(new SplittableRandom(seed).nextLong() + generatorIndex).split();
    }

    private static int divideCount(int total, int part, int partCount) {
        return total / partCount + (part < total % partCount ? 1 : 0);
    }
}
