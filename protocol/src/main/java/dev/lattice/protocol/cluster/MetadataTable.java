package dev.lattice.protocol.cluster;

/** A set of records of one type in the coordinators. Keys are node IDs, or shard numbers in decimal, unless the record type defines them. */
public record MetadataTable<T>(String name, Class<T> recordType) {
    public static final MetadataTable<ClusterConfig> CLUSTER = new MetadataTable<>("cluster", ClusterConfig.class);
    public static final MetadataTable<ShardRecord> SHARDS = new MetadataTable<>("shards", ShardRecord.class);
    public static final MetadataTable<ShardPlan> PLANS = new MetadataTable<>("plans", ShardPlan.class);
    public static final MetadataTable<NodeRecord> NODES = new MetadataTable<>("nodes", NodeRecord.class);
    public static final MetadataTable<NodeStatus> STATUSES = new MetadataTable<>("statuses", NodeStatus.class);
    public static final MetadataTable<WitnessRecord> WITNESSES = new MetadataTable<>("witnesses", WitnessRecord.class);
    public static final MetadataTable<NodeIntent> INTENTS = new MetadataTable<>("intents", NodeIntent.class);
    public static final MetadataTable<RevocationBucket> REVOCATIONS =
            new MetadataTable<>("revocations", RevocationBucket.class);
    public static final MetadataTable<RestoreRecord> RESTORES = new MetadataTable<>("restores", RestoreRecord.class);
    public static final MetadataTable<ArchiveStatus> ARCHIVES = new MetadataTable<>("archives", ArchiveStatus.class);
    public static final MetadataTable<ResumeKeyRecord> RESUME_KEYS =
            new MetadataTable<>("resume-keys", ResumeKeyRecord.class);
}
