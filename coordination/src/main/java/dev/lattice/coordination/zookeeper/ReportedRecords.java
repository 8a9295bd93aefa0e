package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * What a watch has reported. Versions order the reads of one session only, because writes can be lost between two. It
 * compares encoded records, so that a reconnection decodes only those that have changed.
 */
final class ReportedRecords {
    private record Fingerprint(int version, long checksum) {}

    private record Report(int sessionNumber, Fingerprint fingerprint) {
        boolean isAfter(Report other) {
            return sessionNumber != other.sessionNumber
                    ? sessionNumber > other.sessionNumber
                    : fingerprint.version() > other.fingerprint.version();
        }
    }

    private final Map<String, Report> reports = new HashMap<>();

    /**
     * Returns the {@code records} that replace the reported ones, and counts them as reported. Passes {@code onReset} the
     * keys among them whose previous report came from an earlier session.
     */
    Map<String, Versioned<byte[]>> takeChanged(
            int sessionNumber, Map<String, Versioned<byte[]>> records, Consumer<String> onReset) {
        var changedRecords = new HashMap<String, Versioned<byte[]>>();
        records.forEach((key, record) -> {
            var report = new Report(sessionNumber, computeFingerprint(record));
            Report previous = reports.get(key);
            if (previous != null && !report.isAfter(previous)) {
                return;
            }
            reports.put(key, report);
            if (previous == null || !report.fingerprint().equals(previous.fingerprint())) {
                changedRecords.put(key, record);
                if (previous != null && previous.sessionNumber() != sessionNumber) {
                    onReset.accept(key);
                }
            }
        });
        return changedRecords;
    }

    /** Forgets and returns the keys that an earlier session has reported, and that are not among {@code existingKeys}. */
    List<String> removeAbsent(int sessionNumber, Set<String> existingKeys) {
        List<String> absentKeys = reports.entrySet().stream()
                .filter(entry ->
                        entry.getValue().sessionNumber() < sessionNumber && !existingKeys.contains(entry.getKey()))
                .map(Map.Entry::getKey)
                .toList();
        absentKeys.forEach(reports::remove);
        return absentKeys;
    }

    private static Fingerprint computeFingerprint(Versioned<byte[]> record) {
        var checksum = new CRC32C();
        checksum.update(record.value());
        return new Fingerprint(record.version(), checksum.getValue());
    }
}
