package dev.lattice.log.witness;

import dev.lattice.log.storage.LogPrefix;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/** The highest prefix of each shard's log that an owner may have committed without one of the replicas. */
final class WitnessedCommits {
    private final Map<Integer, LogPrefix> prefixesByShard = new TreeMap<>();

    LogPrefix getCommit(int shard) {
        return prefixesByShard.getOrDefault(shard, LogPrefix.EMPTY);
    }

    void addCommit(int shard, LogPrefix prefix) {
        if (prefix.position().isAfter(getCommit(shard).position())) {
            prefixesByShard.put(shard, prefix);
        }
    }

    /** Adds the result of {@link #encodeCommits}. */
    void addCommits(String encodedCommits) {
        var reader = new ByteReader(Base64.getDecoder().decode(encodedCommits));
        while (reader.hasRemaining()) {
            addCommit(reader.readVarint32(), LogPrefix.readFrom(reader));
        }
    }

    void removeCommitsBefore(WitnessedCommits other) {
        prefixesByShard
                .entrySet()
                .removeIf(entry -> other.getCommit(entry.getKey())
                        .position()
                        .isAfter(entry.getValue().position()));
    }

    String encodeCommits() {
        var writer = new ByteWriter();
        prefixesByShard.forEach((shard, prefix) -> prefix.writeTo(writer.writeVarint(shard)));
        return Base64.getEncoder().encodeToString(writer.toByteArray());
    }
}
