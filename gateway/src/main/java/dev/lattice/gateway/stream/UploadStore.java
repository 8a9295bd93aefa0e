package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.MemoryBudget;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Each client's latest large edit, complete or not. It outlives the connection and the submission, so that neither a
 * reconnect nor a resend transfers its bytes again. All event loops of a gateway share one store.
 *
 * <p>An upload reserves its whole size with its first part. Otherwise several could each hold a share that lets none
 * finish.
 */
public final class UploadStore {
    /** An upload that has received no part for this long is removed. */
    public static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Longer than a client waits for progress, so an upload that is this idle has no sender. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

    record Key(String documentId, String user, String clientId) {}

    /** {@code delta} is the whole edit if the part ended it, and otherwise null. */
    record Progress(int byteCount, boolean hasAdvanced, byte @Nullable [] delta) {}

    private static final class Upload {
        final long id;
        final int totalBytes;
        final Job job;
        byte[] bytes = {};
        int byteCount;
        long lastPartNanos;

        Upload(long id, int totalBytes, Job job) {
            this.id = id;
            this.job = job;
            this.totalBytes = totalBytes;
        }

        /** Appends what is new in {@code part}. A complete array is never written again, so it may be shared. */
        void appendPart(int offset, byte[] part) {
            int endOffset = offset + part.length;
            if (endOffset > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.min(totalBytes, Math.max(endOffset, 2 * bytes.length)));
            }
            if (endOffset > byteCount) {
                System.arraycopy(part, byteCount - offset, bytes, byteCount, endOffset - byteCount);
                byteCount = endOffset;
            }
        }
    }

    private final MemoryBudget budget;
    private final Map<Key, Upload> uploads = new LinkedHashMap<>();

    public UploadStore(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Also removes uploads without a sender while other work may need their memory. */
    public synchronized void removeExpiredUploads(long nowNanos) {
        removeUploads(entry -> {
            long idleNanos = nowNanos - entry.getValue().lastPartNanos;
            return idleNanos >= LIFETIME_NANOS || (idleNanos >= STALL_NANOS && !budget.hasSpareCapacity(0));
        });
    }

    /** Throws a {@link RefusalException} if there is no room, or if the bytes before {@code part} are missing. */
    synchronized Progress addPart(Key key, ClientMessage.SubmitPart part, long nowNanos) {
        byte[] bytes = part.submit().delta();
        long endOffset = (long) part.offset() + bytes.length;
        if (endOffset > part.totalBytes() || part.totalBytes() <= Limits.PART_BYTES) {
            throw new MalformedDataException("totalBytes=%d must exceed %d and cover the part's endOffset=%d"
                    .formatted(part.totalBytes(), Limits.PART_BYTES, endOffset));
        }
        Upload upload = uploads.get(key);
        if (upload == null || upload.id != part.uploadId() || upload.totalBytes != part.totalBytes()) {
            upload = part.offset() == 0 ? startUpload(key, part, nowNanos) : null;
        }
        if (upload == null || part.offset() > upload.byteCount) {
            throw new RefusalException(
                    ErrorCode.UNAVAILABLE, "The gateway does not hold the upload up to offset=" + part.offset());
        }
        boolean hasAdvanced = endOffset > upload.byteCount;
        upload.lastPartNanos = nowNanos;
        upload.appendPart(part.offset(), bytes);
        return new Progress(upload.byteCount, hasAdvanced, endOffset == upload.totalBytes ? upload.bytes : null);
    }

    private Upload startUpload(Key key, ClientMessage.SubmitPart part, long nowNanos) {
        Upload previous = uploads.remove(key);
        if (previous != null) {
            previous.job.close();
        }
        Job job;
        try {
            job = budget.startJob(key.user(), part.totalBytes());
        } catch (BudgetException refusal) {
            boolean isOverShare = refusal.toFailure().code() == ErrorCode.RATE_LIMITED;
            removeUploads(entry -> (!isOverShare || entry.getKey().user().equals(key.user()))
                    && isEvictable(entry.getValue(), nowNanos));
            job = reserveUpload(key.user(), part.totalBytes());
        }
        var upload = new Upload(part.uploadId(), part.totalBytes(), job);
        uploads.put(key, upload);
        return upload;
    }

    private Job reserveUpload(String user, int byteCount) {
        try {
            return budget.startJob(user, byteCount);
        } catch (BudgetException refusal) {
            throw RefusalException.fromException(refusal);
        }
    }

    private static boolean isEvictable(Upload upload, long nowNanos) {
        return upload.byteCount == upload.totalBytes || nowNanos - upload.lastPartNanos >= STALL_NANOS;
    }

    private void removeUploads(Predicate<Map.Entry<Key, Upload>> filter) {
        for (var iterator = uploads.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<Key, Upload> entry = iterator.next();
            if (filter.test(entry)) {
                entry.getValue().job.close();
                iterator.remove();
            }
        }
    }
}
