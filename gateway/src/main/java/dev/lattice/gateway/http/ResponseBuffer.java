package dev.lattice.gateway.http;

import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import java.io.OutputStream;

/**
 * Collects a response body in small chunks. A write throws a {@link BudgetException} once the job is cancelled or cannot
 * grow, which ends the conversion.
 */
final class ResponseBuffer extends OutputStream {
    private final Job job;
    /** Of the input, and of what the conversion has reserved. */
    private long heldBytes;

    /** Of the body, in chunks that it holds no copy of. */
    private long sharedBytes;

    private final ByteChunks.Builder body = new ByteChunks.Builder();

    ResponseBuffer(Job job, long inputBytes) {
        this.job = job;
        this.heldBytes = inputBytes;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        job.requireActive();
        job.growTo(getHeapBytes() + length);
        body.appendBytes(bytes, offset, length);
    }

    /** Appends {@code chunk} without a copy, however often it is written. The caller reserves it once. */
    void writeShared(byte[] chunk) {
        job.requireActive();
        sharedBytes += chunk.length;
        body.appendShared(chunk);
    }

    long getHeapBytes() {
        return heldBytes + body.size() - sharedBytes;
    }

    int getBodySize() {
        return body.size();
    }

    /** Reserves memory that the conversion holds until its end. */
    void reserveBytes(long byteCount) {
        job.requireActive();
        heldBytes += byteCount;
        job.growTo(getHeapBytes());
    }

    ByteChunks buildBody() {
        return body.build();
    }
}
