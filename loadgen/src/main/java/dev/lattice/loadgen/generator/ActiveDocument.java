package dev.lattice.loadgen.generator;

import dev.lattice.loadgen.check.ClientHistory;
import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.RunPlan.DocumentShare;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A document with typists in this process. Any loop may read it. */
final class ActiveDocument {
    private final DocumentShare share;
    private final Map<String, TypingRecord> typistsByUser = new LinkedHashMap<>();
    private final Map<String, String> sdkClassNamesByUser = new ConcurrentHashMap<>();

    ActiveDocument(DocumentShare share, Supplier<String> createUser) {
        this.share = share;
        for (int index = 0; index < share.typists(); index++) {
            String user = createUser.get();
            typistsByUser.put(user, new TypingRecord(user));
        }
    }

    DocumentShare getShare() {
        return share;
    }

    Collection<TypingRecord> getTypists() {
        return typistsByUser.values();
    }

    @Nullable
    TypingRecord findTypist(String user) {
        return typistsByUser.get(user);
    }

    void setClassName(String user, String className) {
        sdkClassNamesByUser.put(user, className);
    }

    /**
     * Records an infinite latency for each keystroke that was never saved, and for each that a client lacks although
     * it stayed open. Call it once the clients have closed.
     */
    void recordMissingDeliveries(List<ClientHistory> clients, Measurements measurements) {
        for (TypingRecord typist : getTypists()) {
            LatencyTimeline saves =
                    measurements.getTimeline(Measurements.buildSaveName(getClassName(typist.getUser())));
            typist.forEachKeystrokeAfter(
                    Long.MAX_VALUE, nanos -> saves.recordMissing(RunClock.convertToSecond(nanos), 1));
            for (ClientHistory client : clients) {
                if (client.stayedOpen() && !client.user().equals(typist.getUser())) {
                    LatencyTimeline deliveries = measurements.getTimeline(getClassName(client.user()));
                    typist.forEachKeystrokeAfter(
                            client.getLastSeq(), nanos -> deliveries.recordMissing(RunClock.convertToSecond(nanos), 1));
                }
            }
        }
    }

    private String getClassName(String user) {
        return sdkClassNamesByUser.getOrDefault(user, share.group().name());
    }
}
