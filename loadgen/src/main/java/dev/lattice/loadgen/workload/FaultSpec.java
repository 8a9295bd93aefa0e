package dev.lattice.loadgen.workload;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Locale;

/**
 * A fault to inject into a local cluster.
 *
 * @param targets node IDs, or {@code owner}, {@code replica}, {@code owner-zone}, {@code coordinator-leader} or
 *     {@code all}; the owner and the replica are those of the first group's first document. For a fault of
 *     links: a zone, {@code owner-zone}, {@code replica-zone} or {@code clients} for all its links, or {@code A>B} for
 *     one direction between two of those
 * @param atSecond the start, in the measured period; a fault waits for the previous one to end
 * @param downSeconds the time until the nodes are restarted or resumed
 * @param repeatSeconds the period with which the fault repeats; 0 for once
 * @param stallMillis how long a stalling node is paused in each {@code periodMillis}
 * @param delayMillis what a delayed link adds in each affected direction
 */
public record FaultSpec(
        Action action,
        List<String> targets,
        int atSecond,
        double downSeconds,
        int repeatSeconds,
        int stallMillis,
        int periodMillis,
        int delayMillis) {
    public enum Action {
        /** SIGKILL, then a restart. */
        KILL,
        /** SIGSTOP, then SIGCONT. */
        PAUSE,
        /** SIGSTOP for 900 ms of every 930. The bounds of steady state apply from 5 s after the start. */
        STARVE,
        /** SIGSTOP for {@code stallMillis} of every {@code periodMillis}. Those bounds apply from 15 s. */
        STALL,
        /** SIGTERM, then a restart. */
        STOP,
        /** SIGKILL, then a restart without the node's data. */
        EMPTY_DISK,
        /** Copies the data during one restart, and restores that copy during a second one. */
        OLD_DISK,
        /** SIGTERM and a restart of one target after the other. No latency is left out. */
        ROLLING_RESTART,
        /** Links between sites deliver nothing, and report no error. The nodes keep running. */
        CUT,
        /** Links between sites take {@code delayMillis} longer. */
        DELAY
    }

    public FaultSpec {
        Ranges.require("targets.length", targets.size(), 1, 100);
        Ranges.require("downSeconds", downSeconds, 0, 3600);
        Ranges.require("delayMillis", delayMillis, 1, 60_000);
        Ranges.require("repeatSeconds", repeatSeconds, 0, 14_400);
        Ranges.require("stallMillis", stallMillis, 1, periodMillis - 1);
    }

    public boolean affectsLinks() {
        return action == Action.CUT || action == Action.DELAY;
    }

    @JsonIgnore
    public String getLabel() {
        String label = action.name().toLowerCase(Locale.ROOT).replace('_', '-') + " " + String.join("+", targets);
        if (action == Action.DELAY) {
            return label + " by " + delayMillis + " ms";
        }
        return action == Action.STALL ? label + " for " + stallMillis + " ms of every " + periodMillis : label;
    }
}
