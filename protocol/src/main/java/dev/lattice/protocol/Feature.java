package dev.lattice.protocol;

/** A message, field or record that older nodes or clients would misread, and the {@link FeatureLevel} that enables it. */
public enum Feature {
    /** The continuation flag of a submitted edit. */
    CONTINUATIONS(2),
    /** Stored conflict records. */
    CONFLICTS(2),
    /** SUBMIT_PART, EDITS_PART and PONG. */
    TRANSFER_PARTS(2),
    /** The stored display names of a document's authors. */
    AUTHOR_NAMES(3),
    /** A write carries its author's display name, which the owner logs with it. */
    NAMED_WRITES(4),
    /** A gateway cancels a request to an owner. */
    CANCELLATION(2),
    /** A snapshot may be compressed. */
    COMPRESSED_SNAPSHOTS(3),
    /** LATENCY_REPORT. */
    LATENCY_REPORTS(3),
    /** A gateway announces that it stops, so one that does not has vanished. */
    GOODBYE(3),
    /** A redline names the user of each format. */
    FORMAT_USERS(3),
    /** A gateway probes only the sequencers of a few cells. Older nodes take a link without probes for dead. */
    CELL_PROBES(3),
    /** The owner checks original edits for conflicts, and sends the changes of its list of marks. */
    CONFLICT_CHECKS(3),
    /** The owner holds the list of participants, so clients neither repeat their selections nor answer newcomers. */
    PRESENCE_LISTS(3),
    /** The owner logs the outcome of a write under its {@link RequestKey}. */
    REQUEST_KEYS(4),
    /** An owner that has rebuilt a lost head logs that the document has a new generation. */
    NONCE_RESETS(4),
    /** The coordinators hold a key that also signs resume tokens. */
    RESUME_KEY(4),
    /** EDITS leaves the heartbeat interval as it is. */
    STABLE_HEARTBEAT_INTERVAL(3),
    /** A stored mark has the context of its deleted passage, and the readers of its wordings. */
    MARK_DETAILS(4),
    /** Every owner publishes each commit that a replica lacks, so a replica may count right after a crash. */
    WITNESSED_COMMITS(4),
    /** The owner logs the cost of replaying a large format, by which replicas schedule snapshots. */
    FORMAT_COSTS(4),
    /** An empty replica copies a damaged shard, and stores the ranges that its source cannot read. */
    COPY_GAPS(4),
    /** Every node answers repair requests, and a damaged replica marks each document whose records it cannot apply. */
    IN_PLACE_REPAIRS(4),
    /** A replica stores the index of the last entry that has changed each document. */
    CHANGE_INDEX(4),
    /** A sequencer stores a copy of the revocations and of the feature level. */
    LOCAL_METADATA(4),
    /** An edit may carry provisional originals. */
    PROVISIONAL_ORIGINALS(4),
    /** An edit carries a declaration, which is logged with it, and the owner stores disputes instead of marks. */
    DECLARATIONS(5);

    private final int level;

    Feature(int level) {
        this.level = level;
    }

    public boolean isEnabledAt(int featureLevel) {
        return featureLevel >= level;
    }
}
