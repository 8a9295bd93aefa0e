package dev.lattice.protocol.cluster;

/** Names the backup that is being restored into this cluster, so that only that restore may continue. */
public record RestoreRecord(String backupId) {
    /** The only key of {@link MetadataTable#RESTORES}. */
    public static final String KEY = "restore";
}
