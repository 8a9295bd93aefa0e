package dev.lattice.simulation.fault;

/** Faults of a sequencer's disk. Each method injects one, and returns the action that ends it. */
final class DiskFaults {
    private DiskFaults() {}

    static Runnable stallDisk(FaultTarget target) {
        target.sequencer().getDisk().setStalled(true);
        return () -> target.sequencer().getDisk().setStalled(false);
    }

    static Runnable fillDisk(FaultTarget target) {
        target.sequencer().getDisk().setFull(true);
        return () -> target.sequencer().getDisk().setFull(false);
    }

    static Runnable eraseDisk(FaultTarget target) {
        target.sequencer().eraseDisk();
        return restartMachine(target);
    }

    static Runnable restoreOldDisk(FaultTarget target) {
        target.sequencer().restoreBackup();
        return restartMachine(target);
    }

    static Runnable corruptJournal(FaultTarget target) {
        target.sequencer().kill();
        target.sequencer().getDisk().corruptJournal();
        return restartMachine(target);
    }

    static Runnable corruptStore(FaultTarget target) {
        for (int count = target.getRandom().nextInt(1, 10); count > 0; count--) {
            target.sequencer().getDisk().corruptStore();
        }
        return () -> {};
    }

    /** Half of the restarts lose the crash marker, which would otherwise expose the disk as old. */
    private static Runnable restartMachine(FaultTarget target) {
        if (target.getRandom().nextBoolean()) {
            target.sequencer().cutPower();
        }
        return target.sequencer()::start;
    }
}
