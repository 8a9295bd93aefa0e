package dev.lattice.conflict;

import dev.lattice.conflict.ConflictDetector.SegmentStart;

/** Creates detectors with small limits. */
final class Detectors {
    private Detectors() {}

    /** Returns a detector at version {@code seq}, which must be that of {@code checkpoint} if it has a present run. */
    static ConflictDetector createDetector(
            EditLog log, Checkpoint checkpoint, long seq, int maxReplayCount, int replayMarginCount) {
        DetectorLimits defaults = DetectorLimits.DEFAULT;
        var limits = new DetectorLimits(
                maxReplayCount,
                replayMarginCount,
                defaults.maxReplayBytes(),
                defaults.minSegmentLength(),
                defaults.maxSegmentLength());
        var detector =
                new ConflictDetector(SegmentStart.fromCheckpoint(checkpoint).skipEntries(seq), limits);
        detector.advanceTo(log, seq);
        return detector;
    }

    /** Ends the segment, and returns the checkpoint of the detector's version. */
    static byte[] exportCheckpoint(ConflictDetector detector) {
        detector.endSegment();
        return detector.getSegmentStart().checkpoint();
    }
}
