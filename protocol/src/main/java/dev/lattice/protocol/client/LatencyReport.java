package dev.lattice.protocol.client;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;

/**
 * A client's timing of one acknowledged edit. One follows every edit, so unlike a {@link ClientMessage} it is decoded into a
 * reused instance. See docs/integrators/protocol.md.
 */
public final class LatencyReport {
    public static final int TYPE = 15;
    public static final int MAX_KEYSTROKE_COUNT = 256;
    /** A longer wait is offline work, not latency. */
    public static final int MAX_MICROS = 60_000_000;

    private final int[] keystrokeMicros = new int[MAX_KEYSTROKE_COUNT];
    private int keystrokeCount;
    private long clientSeq;
    private int roundTripMicros;

    /** See the getters for the parameters. */
    public static void writeReport(ByteWriter writer, long clientSeq, int roundTripMicros, int... keystrokeMicros) {
        writer.writeByte(TYPE).writeDelimited(fields -> {
            fields.writeVarint(clientSeq).writeVarint(roundTripMicros).writeVarint(keystrokeMicros.length);
            for (int micros : keystrokeMicros) {
                fields.writeVarint(micros);
            }
        });
    }

    /** Reads the next message of {@code reader} and returns true if it is a report. Otherwise reads nothing. */
    public boolean tryReadFrom(ByteReader reader) {
        if (reader.getBuffer()[reader.getPosition()] != TYPE) {
            return false;
        }
        reader.readByte();
        int byteCount = reader.readVarint32();
        int start = reader.getPosition();
        clientSeq = reader.readVarint();
        roundTripMicros = readAtMost(reader, "roundTripMicros", MAX_MICROS);
        keystrokeCount = readAtMost(reader, "keystrokeCount", MAX_KEYSTROKE_COUNT);
        for (int index = 0; index < keystrokeCount; index++) {
            keystrokeMicros[index] = readAtMost(reader, "keystrokeMicros", MAX_MICROS);
        }
        if (reader.getPosition() - start > byteCount) {
            throw new MalformedDataException("LATENCY_REPORT is longer than its length=" + byteCount);
        }
        reader.skipBytes(byteCount - (reader.getPosition() - start));
        return true;
    }

    public long getClientSeq() {
        return clientSeq;
    }

    /** Returns the time from the edit's last transmission to its acknowledgement. */
    public int getRoundTripMicros() {
        return roundTripMicros;
    }

    /** Returns the number of local changes that were composed into the edit. */
    public int getKeystrokeCount() {
        return keystrokeCount;
    }

    /** Returns the time from one of those changes, oldest first, to the acknowledgement. */
    public int getKeystrokeMicros(int index) {
        return keystrokeMicros[index];
    }

    private static int readAtMost(ByteReader reader, String name, int maximum) {
        int value = reader.readVarint32();
        if (value > maximum) {
            throw new MalformedDataException(name + "=" + value + " exceeds " + maximum);
        }
        return value;
    }
}
