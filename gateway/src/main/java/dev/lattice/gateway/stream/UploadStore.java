package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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

    private static final int USER_SHARE_DIVISOR = 4;
    private static final int RETRY_MILLIS = 1_000;

    record Key(String documentId, String user, String clientId) {}

    /** {@code delta} is the whole edit if the part ended it, and otherwise null. */
    record Progress(int byteCount, boolean hasAdvanced, byte @Nullable [] delta) {}

    private static final class Upload {
        final long id;
        final int totalBytes;
        byte[] bytes = {};
        int byteCount;
        long lastPartNanos;

        Upload(long id, int totalBytes) {
            this.id = id;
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

    private final long maxBytes;
    private final long maxUserBytes;
    private final Map<Key, Upload> uploads = new LinkedHashMap<>();
    private final Map<String, Long> reservedBytesByUser = new HashMap<>();
    private long reservedBytes;

    /** Both the store and a user's share of it hold at least one edit of the largest size. */
    public UploadStore(long maxBytes) {
        this.maxBytes = Math.max(maxBytes, 2L * Limits.MAX_EDIT_BYTES);
        this.maxUserBytes = Math.max(maxBytes / USER_SHARE_DIVISOR, Limits.MAX_EDIT_BYTES);
    }

    public synchronized void removeExpiredUploads(long nowNanos) {
        removeUploads(entry -> nowNanos - entry.getValue().lastPartNanos >= LIFETIME_NANOS, () -> false);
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
            addReservedBytes(key, -previous.totalBytes);
        }
        BooleanSupplier fitsShare =
                () -> reservedBytesByUser.getOrDefault(key.user(), 0L) + part.totalBytes() <= maxUserBytes;
        BooleanSupplier fitsStore = () -> reservedBytes + part.totalBytes() <= maxBytes;
        removeUploads(
                entry -> entry.getKey().user().equals(key.user()) && isEvictable(entry.getValue(), nowNanos),
                fitsShare);
        if (!fitsShare.getAsBoolean()) {
            throw new RefusalException(
                    ErrorCode.RATE_LIMITED, "The user's uploads would exceed " + maxUserBytes + " bytes", RETRY_MILLIS);
        }
        removeUploads(entry -> isEvictable(entry.getValue(), nowNanos), fitsStore);
        if (!fitsStore.getAsBoolean()) {
            throw new RefusalException(ErrorCode.OVERLOADED, "The gateway holds too many uploads", RETRY_MILLIS);
        }
        var upload = new Upload(part.uploadId(), part.totalBytes());
        uploads.put(key, upload);
        addReservedBytes(key, upload.totalBytes);
        return upload;
    }

    private static boolean isEvictable(Upload upload, long nowNanos) {
        return upload.byteCount == upload.totalBytes || nowNanos - upload.lastPartNanos >= STALL_NANOS;
    }

    /** Removes the uploads that match {@code filter}, oldest first, until {@code isDone}. */
    private void removeUploads(Predicate<Map.Entry<Key, Upload>> filter, BooleanSupplier isDone) {
        for (var iterator = uploads.entrySet().iterator(); iterator.hasNext() && !isDone.getAsBoolean(); ) {
            Map.Entry<Key, Upload> entry = iterator.next();
            if (filter.test(entry)) {
                addReservedBytes(entry.getKey(), -entry.getValue().totalBytes);
                iterator.remove();
            }
        }
    }

    private void addReservedBytes(Key key, long byteCount) {
        reservedBytes += byteCount;
        reservedBytesByUser.merge(key.user(), byteCount, (held, added) -> held + added == 0 ? null : held + added);
    }
}
