package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes one reader's missed pages through its {@link EntryMask}: off the event loop and within its user's share, unless they are tiny. */
final class MaskedPages {
    /** In all pages of a reader together. Masking this much takes about as long as a handoff to another thread. */
    private static final int MAX_INLINE_BYTES = 4 << 10;

    /** A page, its decoded entries and its masked form. */
    private static final int WORKING_MEMORY_FACTOR = 4;

    private static final int RESERVATION_BYTES = 64 << 10;

    private final StreamContext context;
    private final ClientSession session;
    private final Runnable onProcessed;

    /** These two belong to the task while {@link #busy}. */
    private final EntryMask mask;

    private long reservedMaskBytes;

    private boolean scanning = true;
    private long lastSeq;
    private long processedBytes;
    private EntryCache.@Nullable Page maskedPage;
    private @Nullable Job job;
    private boolean busy;
    private boolean closed;

    /** {@code onProcessed} runs after each page that {@link #processPage} has left {@link #isBusy busy}. */
    MaskedPages(StreamContext context, ClientSession session, EntryMask mask, Runnable onProcessed) {
        this.context = context;
        this.session = session;
        this.mask = mask;
        this.onProcessed = onProcessed;
        lastSeq = mask.getLastSeq();
    }

    boolean isBusy() {
        return busy;
    }

    boolean isScanning() {
        return scanning;
    }

    /** Returns the last entry that has been scanned and precedes the token. */
    long getLastSeq() {
        return lastSeq;
    }

    boolean hasMaskedPage() {
        return maskedPage != null;
    }

    EntryCache.Page takeMaskedPage() {
        EntryCache.Page page = Objects.requireNonNull(maskedPage);
        maskedPage = null;
        return page;
    }

    /** Scans or masks {@code page}, or fails the session if its user's share has no room. */
    void processPage(EntryCache.Page page) {
        processedBytes += page.message().length;
        if (processedBytes <= MAX_INLINE_BYTES) {
            finishPage(applyMask(page, () -> {}));
            return;
        }
        long pageBytes = (long) WORKING_MEMORY_FACTOR * page.message().length;
        Job pageJob;
        try {
            job = job == null ? context.budget().startJob(session.getUser(), 0) : job;
            pageJob = job;
            pageJob.resize(reservedMaskBytes + pageBytes);
        } catch (BudgetException refusal) {
            session.fail(RefusalException.fromException(refusal));
            return;
        }
        busy = true;
        Runnable chargeJob = () -> {
            pageJob.requireActive();
            // All threads share the budget's lock, so the reservation grows in steps.
            if (mask.estimateBytes() > reservedMaskBytes) {
                reservedMaskBytes = mask.estimateBytes() + RESERVATION_BYTES;
                pageJob.resize(reservedMaskBytes + pageBytes);
            }
        };
        context.maskQueue()
                .addTask(
                        pageJob,
                        () -> applyMask(page, chargeJob),
                        result -> endTask(() -> {
                            finishPage(result);
                            onProcessed.run();
                        }),
                        exception -> endTask(() -> session.fail(RefusalException.fromException(exception))));
    }

    void close() {
        closed = true;
        if (job != null && busy) {
            job.cancel();
        } else if (job != null) {
            job.close();
        }
    }

    /** Returns {@code page} itself after a scan. */
    private EntryCache.Page applyMask(EntryCache.Page page, Runnable chargeJob) {
        if (!mask.isScanning()) {
            return mask.maskPage(page);
        }
        mask.scanPage(page, chargeJob);
        return page;
    }

    private void finishPage(EntryCache.Page result) {
        maskedPage = scanning ? null : result;
        scanning = mask.isScanning();
        lastSeq = mask.getLastSeq();
    }

    private void endTask(Runnable callback) {
        busy = false;
        if (closed) {
            close();
        } else {
            callback.run();
        }
    }
}
