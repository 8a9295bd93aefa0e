package dev.lattice.loadgen.workload;

import dev.lattice.protocol.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Documents that are edited alike. Each group is a latency class of the report.
 *
 * @param documentId a fixed ID for a group of one document; otherwise each run creates new documents
 * @param characters the median initial length
 * @param characterSigma the standard deviation of the logarithm of that length
 * @param typists the typists of the least busy document
 * @param maxTypists if above {@code typists}, the counts follow a Pareto distribution that is cut off here
 * @param paretoShape the shape of that distribution; smaller is more skewed
 * @param slowReaders clients per document of which half read 5% of the time, and half not until typing stops
 * @param agents how many of each document's typists stream {@link #AGENT_EDITS_PER_SECOND}, not {@code keysPerSecond}
 * @param pasteShare the share of keystrokes that paste
 * @param pasteCharacters the longest paste
 * @param sharedCharacters if positive, all typing is in clauses of this length, whose words anybody deletes and formats
 * @param suggests whether the typists of the Java client and the browser have the role suggester
 * @param structured whether the documents have tables and cross-references
 * @param comments threads of comments per document, which get two replies a second in all
 * @param gateways indexes of the gateways that the clients use, starting with the first; empty for all, at random
 * @param overloadStartSecond with {@code overloadEndSecond}, the only part of the measured period in which this group
 *     types, which the report declares as overload
 * @param scaleBy what {@code --scale} multiplies
 */
public record DocumentGroup(
        String name,
        int documents,
        @Nullable String documentId,
        int characters,
        double characterSigma,
        int typists,
        int maxTypists,
        double paretoShape,
        double readersPerTypist,
        int slowReaders,
        double keysPerSecond,
        int agents,
        double pasteShare,
        int pasteCharacters,
        int sharedCharacters,
        boolean suggests,
        boolean structured,
        int comments,
        List<Integer> gateways,
        int overloadStartSecond,
        int overloadEndSecond,
        LatencyBound latencyBound,
        ScaledQuantity scaleBy) {
    public static final int AGENT_EDITS_PER_SECOND = 60;

    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

    /** When the time bounds of the promises apply to a group. */
    public enum LatencyBound {
        STEADY_STATE,
        /** During faults too, for clients that the faults must not affect. */
        ALWAYS,
        /** For deliberately abusive clients. */
        NEVER
    }

    public enum ScaledQuantity {
        DOCUMENTS,
        CLIENTS,
        NOTHING
    }

    public DocumentGroup {
        if (!name.matches("[a-z][a-z0-9-]{0,31}")) {
            throw new IllegalArgumentException("Group name='" + name + "' must be 1 to 32 characters of a-z 0-9 -");
        }
        if (documentId != null && (documents != 1 || !Limits.isValidDocumentId(documentId))) {
            throw new IllegalArgumentException(
                    "documentId='%s' must be a valid ID, and documents=%d must be 1".formatted(documentId, documents));
        }
        Ranges.require("documents", documents, 1, 1e6);
        Ranges.require("characters", characters, 1, 1e7);
        Ranges.require("characterSigma", characterSigma, 0, 3);
        Ranges.require("typists", typists, 1, 1e5);
        Ranges.require("maxTypists", maxTypists, 0, 1e5);
        Ranges.require("paretoShape", paretoShape, 0.1, 100);
        Ranges.require("readersPerTypist", readersPerTypist, 0, 1e5);
        Ranges.require("slowReaders", slowReaders, 0, 1e5);
        Ranges.require("keysPerSecond", keysPerSecond, 0.001, 1e5);
        Ranges.require("agents", agents, 0, typists);
        Ranges.require("pasteShare", pasteShare, 0, 0.5);
        Ranges.require("pasteCharacters", pasteCharacters, 1, 2e6);
        boolean mayShareClauses = characterSigma == 0 && !suggests && !structured;
        Ranges.require("sharedCharacters", sharedCharacters, 0, mayShareClauses ? characters / 2 : 0);
        Ranges.require("comments", comments, 0, 5000);
        Ranges.require("overloadStartSecond", overloadStartSecond, 0, overloadEndSecond);
    }

    public boolean causesOverload() {
        return overloadEndSecond > overloadStartSecond;
    }

    /** Uses quantiles instead of random samples, so that the total load does not depend on the seed. */
    public int countTypists(int documentIndex) {
        double quantile = (documentIndex + 0.5) / documents;
        return (int) Math.min(Math.max(typists, maxTypists), typists * Math.pow(quantile, -1 / paretoShape));
    }

    int countClients() {
        return IntStream.range(0, documents)
                .map(index -> countTypists(index) + countReaders(index) + slowReaders)
                .sum();
    }

    double computeDeliveriesPerSecond() {
        return IntStream.range(0, documents)
                .mapToDouble(index -> ((countTypists(index) - agents) * keysPerSecond + agents * AGENT_EDITS_PER_SECOND)
                        * (countTypists(index) + countReaders(index)))
                .sum();
    }

    public int countAllTypists() {
        return IntStream.range(0, documents).map(this::countTypists).sum();
    }

    /** Rounds up for an even share of the documents, so that half a reader per typist leaves every second one alone. */
    public int countReaders(int documentIndex) {
        return (int) (countTypists(documentIndex) * readersPerTypist + (0.5 + documentIndex * GOLDEN_RATIO) % 1);
    }
}
