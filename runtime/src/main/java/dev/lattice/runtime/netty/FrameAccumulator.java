package dev.lattice.runtime.netty;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames that each start with a varint length. Its buffer grows only as bytes arrive. */
final class FrameAccumulator {
    private static final int INITIAL_CAPACITY = 4096;
    private static final int MAX_IDLE_CAPACITY = 1 << 20;
    private static final int MAX_LENGTH_BYTES = 5;
    private static final int MAX_GROWTH_FACTOR = 16;
    /** Room for the rest of the read that completes a large frame. */
    private static final int PADDING_BYTES = 128 << 10;

    private byte[] buffer = new byte[INITIAL_CAPACITY];
    private int start;
    private int end;
    private int lastFrameBytes;

    /** Consumes {@code bytes}, and invalidates the frames returned so far. */
    void appendBytes(ByteBuf bytes) {
        int byteCount = bytes.readableBytes();
        int pendingBytes = end - start;
        if (pendingBytes == 0 && buffer.length > MAX_IDLE_CAPACITY) {
            moveToBuffer(new byte[Math.max(INITIAL_CAPACITY, byteCount)]);
        } else if (pendingBytes + byteCount > buffer.length) {
            moveToBuffer(new byte[Math.max(pendingBytes + byteCount, getNextCapacity())]);
        } else if (pendingBytes == 0 || end + byteCount > buffer.length) {
            moveToBuffer(buffer);
        }
        bytes.readBytes(buffer, end, byteCount);
        end += byteCount;
    }

    /** Returns the next frame, or null if it is incomplete. */
    @Nullable
    ByteReader pollFrame(int maxFrameBytes) {
        if (!hasCompleteLength()) {
            return null;
        }
        var reader = new ByteReader(buffer, start, end - start);
        int frameBytes = reader.readVarint32();
        if (frameBytes > maxFrameBytes) {
            throw new MalformedDataException("frameBytes=" + frameBytes + " exceeds maxFrameBytes=" + maxFrameBytes);
        }
        lastFrameBytes = frameBytes;
        if (reader.getRemainingBytes() < frameBytes) {
            return null;
        }
        start = reader.getPosition() + frameBytes;
        return new ByteReader(buffer, reader.getPosition(), frameBytes);
    }

    /** Doubling would allocate up to four times a large frame's size in total. */
    private int getNextCapacity() {
        return lastFrameBytes > Math.max(MAX_IDLE_CAPACITY, buffer.length)
                ? (int) Math.min((long) lastFrameBytes + PADDING_BYTES, (long) buffer.length * MAX_GROWTH_FACTOR)
                : buffer.length * 2;
    }

    private boolean hasCompleteLength() {
        for (int offset = start; offset < end; offset++) {
            if (buffer[offset] >= 0) {
                return true;
            }
        }
        return end - start >= MAX_LENGTH_BYTES;
    }

    private void moveToBuffer(byte[] target) {
        System.arraycopy(buffer, start, target, 0, end - start);
        buffer = target;
        end -= start;
        start = 0;
    }
}
