package dev.lattice.protocol;

import dev.lattice.ot.Schema;

/** A message, field or record that older nodes or clients would misread, and the {@link FeatureLevel} that enables it. */
public enum Feature {
    /** The continuation flag of a submitted edit. */
    CONTINUATIONS(2),
    /** SUBMIT_PART, EDITS_PART and PONG. */
    TRANSFER_PARTS(2),
    /** A snapshot may be compressed. */
    COMPRESSED_SNAPSHOTS(3),
    /** LATENCY_REPORT. */
    LATENCY_REPORTS(3),
    /** The owner checks original edits for conflicts, and sends the changes of its list of marks. */
    CONFLICT_CHECKS(3),
    /** The owner holds the list of participants, so clients neither repeat their selections nor answer newcomers. */
    PRESENCE_LISTS(3),
    /** EDITS leaves the heartbeat interval as it is. */
    STABLE_HEARTBEAT_INTERVAL(3),
    /** The record of a legal hold, and the refusal of a deletion. */
    LEGAL_HOLDS(5),
    /** An owner checks the version that an edit or a deletion requires. */
    CONDITIONAL_WRITES(5),
    /** Listing and the change feed. A replica of a lower level does not store the log index of a change. */
    CATALOG(5),
    /** An owner lets other sequencers witness the commits that a replica lacks. */
    DELEGATED_WITNESSES(5),
    /** The source of a shard copy decides whether its gaps may be copied, so an empty receiver always accepts them. */
    SOURCE_GAP_CHECKS(5),
    /** An edit carries a declaration, which is logged with it, and the owner stores disputes instead of marks. */
    DECLARATIONS(5),
    /** The requests and the log records of comments. */
    COMMENTS(5),

    /** A creation or a restoration carries compressed values, which replicas store unchanged. */
    COMPRESSED_VALUES(5),
    /** The attributes of schema version 2: list definitions, cross-references, tables, notes, images and Word styles. */
    SCHEMA_2(5),
    /** The base of a feed cursor replaces an earlier one. An earlier release would not notice that, and miss changes. */
    CURSOR_SLOTS(6),
    /** An import encrypts the texts that a template has of deletable parts. An earlier release would export without them. */
    ENCRYPTED_TEMPLATE_ENTRIES(6);

    private final int level;

    Feature(int level) {
        this.level = level;
    }

    /** Returns the highest schema version that documents may use at {@code featureLevel}. */
    public static int getMaxSchemaVersion(int featureLevel) {
        return SCHEMA_2.isEnabledAt(featureLevel) ? Schema.VERSION : Schema.INITIAL_VERSION;
    }

    public boolean isEnabledAt(int featureLevel) {
        return featureLevel >= level;
    }
}
