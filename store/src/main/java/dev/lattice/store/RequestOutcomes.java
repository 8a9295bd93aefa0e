package dev.lattice.store;

import dev.lattice.log.EntryApplier;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The logged answers to one shard's keyed requests. A refusal may precede its document, so a key is outside all documents:
 * the shard's prefix, two zero bytes and the request's key.
 */
record RequestOutcomes(int shard) {
    private record Outcome(RequestKey requestKey, DocumentResponse response) {}

    /** Stores the outcome that {@code record} holds, if any. */
    void putOutcome(WriteBatch batch, LogRecord record) {
        Outcome outcome = extractOutcome(record);
        if (outcome != null) {
            batch.put(createKey(outcome.requestKey()), StoredFormat.encodeValue(outcome.response()));
        }
    }

    Optional<DocumentResponse> findResponse(KeyValueReader store, List<LogRecord> overlay, RequestKey requestKey) {
        // The base of a feed cursor replaces an earlier one, so the latest record counts.
        for (int index = overlay.size() - 1; index >= 0; index--) {
            Outcome outcome = extractOutcome(overlay.get(index));
            if (outcome != null && outcome.requestKey().equals(requestKey)) {
                return Optional.of(outcome.response());
            }
        }
        return Optional.ofNullable(store.get(createKey(requestKey)))
                .map(value -> DocumentResponse.readFrom(StoredFormat.openValue(value)));
    }

    private static @Nullable Outcome extractOutcome(LogRecord record) {
        if (record instanceof LogRecord.RequestRefusal refusal) {
            return new Outcome(refusal.requestKey(), refusal.response());
        }
        if (record instanceof LogRecord.Hold change && change.requestKey() != null) {
            return new Outcome(change.requestKey(), new DocumentResponse.Hold(change.hold()));
        }
        return record instanceof LogRecord.VersionName name && name.requestKey() != null
                ? new Outcome(name.requestKey(), new DocumentResponse.Committed(name.seq()))
                : null;
    }

    private byte[] createKey(RequestKey requestKey) {
        return new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(shard))
                .writeByte(0)
                .writeByte(0)
                .writeRaw(requestKey.toBytes())
                .toByteArray();
    }
}
