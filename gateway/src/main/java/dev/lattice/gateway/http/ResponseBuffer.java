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
        job.growTo(heldBytes + body.size() + length);
        body.appendBytes(bytes, offset, length);
    }

    /** Reserves memory that the conversion holds until its end. */
    void reserveBytes(long byteCount) {
        job.requireActive();
        heldBytes += byteCount;
        job.growTo(heldBytes + body.size());
    }

    ByteChunks buildBody() {
        return body.build();
    }
}
