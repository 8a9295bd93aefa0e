package dev.lattice.protocol.cluster;

/** Names the backup that is being restored into this cluster, so that only that restore may continue.
 *
 * @param incomplete whether no run has reached the end of the backup yet
 */
public record RestoreRecord(String backupId, boolean incomplete) {
    /** The key of a cluster's restore in {@link MetadataTable#RESTORES}. Other keys name single documents. */
    public static final String KEY = "restore";
}
