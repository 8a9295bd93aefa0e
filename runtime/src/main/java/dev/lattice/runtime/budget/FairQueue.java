package dev.lattice.runtime.budget;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Grants a bounded number of permits to users in turn, and fewer to each one. A ticket that was requested beyond its user's
 * share is refused after waiting 2 s. Thread-safe.
 */
public final class FairQueue {
    private static final long SHARE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final int maxPermits;
    private final int maxUserPermits;
    private final Map<String, UserQueue> queuesByUser = new HashMap<>();

    /** The users who have a waiting ticket and less than their share, in the order of their turns. */
    private final ArrayDeque<UserQueue> readyQueues = new ArrayDeque<>();

    private int permitCount;
    private int waitingCount;

    public FairQueue(int maxPermits, int maxUserPermits) {
        this.maxPermits = maxPermits;
        this.maxUserPermits = maxUserPermits;
    }

    /** Returns whether at least half of the permits are free. */
    public synchronized boolean hasSpareCapacity() {
        return permitCount < maxPermits / 2;
    }

    public synchronized int getWaitingCount() {
        return waitingCount;
    }

    /**
     * Requests a permit, and calls at most one of the callbacks.
     *
     * @param onGranted runs before this method returns, or on the thread that releases another ticket
     * @param onRefused runs on {@code loop}
     */
    public Ticket requestPermit(
            EventLoop loop, String user, Consumer<Ticket> onGranted, Consumer<BudgetException> onRefused) {
        Ticket ticket;
        synchronized (this) {
            UserQueue queue = queuesByUser.computeIfAbsent(user, UserQueue::new);
            ticket = new Ticket(queue, onGranted);
            queue.waitingTickets.add(ticket);
            waitingCount++;
            if (queue.permitCount + queue.waitingTickets.size() > queue.maxCount) {
                ticket.scheduleRefusal(loop, onRefused);
            }
            updateQueue(queue);
        }
        grantNextPermit();
        return ticket;
    }

    private void grantNextPermit() {
        Ticket ticket = pollTicket();
        if (ticket != null) {
            ticket.onGranted.accept(ticket);
        }
    }

    private synchronized @Nullable Ticket pollTicket() {
        while (permitCount < maxPermits && !readyQueues.isEmpty()) {
            UserQueue queue = readyQueues.remove();
            queue.isReady = false;
            if (!queue.waitingTickets.isEmpty()) {
                Ticket ticket = queue.waitingTickets.iterator().next();
                ticket.stopWaiting();
                ticket.hasPermit = true;
                queue.permitCount++;
                permitCount++;
                updateQueue(queue);
                return ticket;
            }
            updateQueue(queue);
        }
        return null;
    }

    private void updateQueue(UserQueue queue) {
        if (queue.waitingTickets.isEmpty()) {
            if (queue.permitCount == 0 && !queue.isReady) {
                queuesByUser.remove(queue.user, queue);
            }
        } else if (!queue.isReady && queue.permitCount < queue.maxCount) {
            queue.isReady = true;
            readyQueues.add(queue);
        }
    }

    private final class UserQueue {
        final String user;
        final int maxCount;
        final Set<Ticket> waitingTickets = new LinkedHashSet<>(2);
        int permitCount;
        boolean isReady;

        UserQueue(String user) {
            this.user = user;
            this.maxCount = user.equals(Job.NO_USER) ? Integer.MAX_VALUE : maxUserPermits;
        }
    }

    /** A request for a permit, and then the permit. */
    public final class Ticket {
        private final UserQueue queue;
        private final Consumer<Ticket> onGranted;
        private EventLoop.@Nullable Timer refusalTimer;
        private boolean hasPermit;

        private Ticket(UserQueue queue, Consumer<Ticket> onGranted) {
            this.queue = queue;
            this.onGranted = onGranted;
        }

        /** Returns the permit, or withdraws the request. Further calls do nothing. */
        public void release() {
            synchronized (FairQueue.this) {
                stopWaiting();
                if (hasPermit) {
                    hasPermit = false;
                    queue.permitCount--;
                    permitCount--;
                }
                updateQueue(queue);
            }
            grantNextPermit();
        }

        private void stopWaiting() {
            if (queue.waitingTickets.remove(this)) {
                waitingCount--;
                if (refusalTimer != null) {
                    refusalTimer.cancel();
                }
            }
        }

        private void scheduleRefusal(EventLoop loop, Consumer<BudgetException> onRefused) {
            refusalTimer = loop.schedule(SHARE_TIMEOUT_NANOS, () -> {
                synchronized (FairQueue.this) {
                    if (!queue.waitingTickets.contains(this)) {
                        return;
                    }
                    stopWaiting();
                    updateQueue(queue);
                }
                onRefused.accept(new BudgetException(
                        ErrorCode.RATE_LIMITED, "The request waited 2 s behind the same user's other requests"));
            });
        }
    }
}
