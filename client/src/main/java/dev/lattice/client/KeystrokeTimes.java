package dev.lattice.client;

import dev.lattice.protocol.client.LatencyReport;
import dev.lattice.protocol.codec.Encodable;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** When the local changes of one pending edit were made, for its {@link LatencyReport}. */
final class KeystrokeTimes {
    private long[] timesNanos = new long[1];
    private int count;

    void addKeystroke(long nowNanos) {
        if (count < LatencyReport.MAX_KEYSTROKE_COUNT) {
            if (count == timesNanos.length) {
                timesNanos = Arrays.copyOf(timesNanos, 2 * count);
            }
            timesNanos[count++] = nowNanos;
        }
    }

    /** Returns the report of the edit that is acknowledged at {@code nowNanos}, which is empty if it waited as long as offline work. */
    Encodable encodeReport(long clientSeq, long lastSentNanos, long nowNanos) {
        if (count == 0 || TimeUnit.NANOSECONDS.toMicros(nowNanos - timesNanos[0]) > LatencyReport.MAX_MICROS) {
            return writer -> {};
        }
        int[] keystrokeMicros = new int[count];
        for (int index = 0; index < count; index++) {
            keystrokeMicros[index] = (int) TimeUnit.NANOSECONDS.toMicros(nowNanos - timesNanos[index]);
        }
        long roundTripMicros = Math.min(keystrokeMicros[0], TimeUnit.NANOSECONDS.toMicros(nowNanos - lastSentNanos));
        return writer -> LatencyReport.writeReport(writer, clientSeq, (int) roundTripMicros, keystrokeMicros);
    }
}
