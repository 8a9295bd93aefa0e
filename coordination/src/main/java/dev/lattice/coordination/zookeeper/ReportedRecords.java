package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** What a watch has reported. It compares encoded records, so that a reconnection decodes only those that have changed. */
final class ReportedRecords {
    private record Fingerprint(int version, long checksum) {}

    private final Map<String, Fingerprint> fingerprints = new HashMap<>();

    /** Returns the {@code records} whose versions exceed the reported ones, and counts them as reported. */
    Map<String, Versioned<byte[]>> takeNewer(Map<String, Versioned<byte[]>> records) {
        var newerRecords = new HashMap<String, Versioned<byte[]>>();
        records.forEach((key, record) -> {
            Fingerprint reported = fingerprints.get(key);
            if (reported == null || record.version() > reported.version()) {
                fingerprints.put(key, computeFingerprint(record));
                newerRecords.put(key, record);
            }
        });
        return newerRecords;
    }

    /** Forgets and returns the reported keys that are absent from {@code table}, or have another version or value there. */
    List<String> removeChanged(Map<String, Versioned<byte[]>> table) {
        List<String> changedKeys = fingerprints.keySet().stream()
                .filter(key -> {
                    Versioned<byte[]> record = table.get(key);
                    return record == null || !computeFingerprint(record).equals(fingerprints.get(key));
                })
                .toList();
        changedKeys.forEach(fingerprints::remove);
        return changedKeys;
    }

    private static Fingerprint computeFingerprint(Versioned<byte[]> record) {
        var checksum = new CRC32C();
        checksum.update(record.value());
        return new Fingerprint(record.version(), checksum.getValue());
    }
}
