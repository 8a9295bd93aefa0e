package dev.lattice.client;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Follows the client's own selection through edits, and announces it at the rate that the protocol allows. */
final class SelectionPublisher {
    /** Sends a selection in the coordinates of the last applied entry. */
    interface Sender {
        void sendSelection(int anchor, int head);
    }

    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final PendingEdits pendingEdits;
    private final Sender sender;
    private final DeadlineTimer timer;
    private long earliestSendNanos;
    private int anchor = -1;
    private int head = -1;

    /** Whether others will misplace the selection once the pending edits are logged. */
    private boolean isReportApproximate;

    SelectionPublisher(EventLoop loop, PendingEdits pendingEdits, Sender sender) {
        this.loop = loop;
        this.pendingEdits = pendingEdits;
        this.sender = sender;
        this.timer = new DeadlineTimer(loop, this::publishSelection);
    }

    void setSelection(int newAnchor, int newHead) {
        if (newAnchor != anchor || newHead != head) {
            anchor = newAnchor;
            head = newHead;
            schedulePublication();
        }
    }

    void handleLocalChange(Delta change) {
        transformSelection(change, false);
        int cursor = ParticipantTracker.findAuthorCursor(change);
        isReportApproximate |= cursor != ParticipantTracker.UNMOVED && (cursor != anchor || cursor != head);
    }

    void handleEntry(ReceivedEntry entry) {
        transformSelection(entry.getChange(), true);
        if (isReportApproximate && pendingEdits.isEmpty()) {
            schedulePublication();
        }
    }

    void schedulePublication() {
        timer.scheduleBy(earliestSendNanos);
    }

    void close() {
        timer.cancel();
    }

    /** The selection moves after the client's own insert, and stays before a remote one. */
    private void transformSelection(Delta change, boolean isRemote) {
        anchor = change.transformPosition(anchor, isRemote);
        head = change.transformPosition(head, isRemote);
    }

    private void publishSelection() {
        long nowNanos = loop.getNanoTime();
        earliestSendNanos = nowNanos + MIN_INTERVAL_NANOS;
        isReportApproximate = !pendingEdits.isEmpty();
        sender.sendSelection(getConfirmedIndex(anchor), getConfirmedIndex(head));
    }

    private int getConfirmedIndex(int localIndex) {
        int index = localIndex;
        for (int editIndex = pendingEdits.size() - 1; editIndex >= 0; editIndex--) {
            index = getIndexBeforeEdit(index, pendingEdits.get(editIndex).delta);
        }
        return index;
    }

    private static int getIndexBeforeEdit(int index, Delta edit) {
        int baseIndex = 0;
        int remainingLength = index;
        for (Component component : edit.getComponents()) {
            if (remainingLength == 0) {
                break;
            }
            int length = component.isDelete() ? component.length() : Math.min(component.length(), remainingLength);
            baseIndex += component.isInsert() ? 0 : length;
            remainingLength -= component.isDelete() ? 0 : length;
        }
        return baseIndex + remainingLength;
    }
}
