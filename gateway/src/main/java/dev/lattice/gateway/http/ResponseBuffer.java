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
    private final long inputBytes;
    private final ByteChunks.Builder body = new ByteChunks.Builder();

    ResponseBuffer(Job job, long inputBytes) {
        this.job = job;
        this.inputBytes = inputBytes;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        job.requireActive();
        job.growTo(inputBytes + body.size() + length);
        body.appendBytes(bytes, offset, length);
    }

    ByteChunks buildBody() {
        return body.build();
    }
}
