package dev.lattice.log.transfer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Runs a limited number of transfers at a time, in arrival order. It holds at most one transfer per shard. */
final class TransferQueue {
    private final int maxRunningCount;
    private final ArrayDeque<Transfer> waitingTransfers = new ArrayDeque<>();
    private final List<Transfer> runningTransfers = new ArrayList<>();

    TransferQueue(int maxRunningCount) {
        this.maxRunningCount = maxRunningCount;
    }

    void addTransfer(Transfer transfer) {
        waitingTransfers.addLast(transfer);
        startTransfers();
    }

    void removeTransfer(Transfer transfer) {
        waitingTransfers.remove(transfer);
        runningTransfers.remove(transfer);
        startTransfers();
    }

    private void startTransfers() {
        while (runningTransfers.size() < maxRunningCount && !waitingTransfers.isEmpty()) {
            Transfer transfer = waitingTransfers.removeFirst();
            runningTransfers.add(transfer);
            transfer.start();
        }
    }
}
