package dev.lattice.gateway.catalog;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Names the base of a {@link FeedCursor} in the cluster. Each user has a fixed number of <em>slots</em>, so neither polling nor forged
 * cursors store more and more. A consumer draws a ring of slots, and each of its bases replaces the oldest one there. A slot has
 * copies in several shards, so that the feed continues while some lack an owner. See
 * journal/cursor-slots.md.
 *
 * @param slot {@link #NO_SLOT} if the key is the digest, as it is below the level of {@link Feature#CURSOR_SLOTS}
 * @param digest of the base, which tells whether another one has replaced it
 */
record StoredBase(RequestKey key, int slot, RequestKey digest) {
    private static final int RING_COUNT = 512;
    private static final int RING_SIZE = 8;
    private static final int COPY_COUNT = 8;
    private static final int NO_SLOT = -1;

    private static final int TAG_NONE = 0;
    private static final int TAG_DIGEST = 1;
    private static final int TAG_SLOT = 2;

    /** Stores {@code bytes} as the successor of {@code previous}. */
    static CompletableFuture<StoredBase> saveBytes(OwnerRounds rounds, @Nullable StoredBase previous, byte[] bytes) {
        RequestKey digest = computeDigest(bytes);
        var base = new StoredBase(digest, NO_SLOT, digest);
        if (rounds.isEnabled(Feature.CURSOR_SLOTS)) {
            int slot = previous == null || previous.slot == NO_SLOT
                    ? drawSlot(rounds)
                    : previous.slot - previous.slot % RING_SIZE + (previous.slot + 1) % RING_SIZE;
            base = createInSlot(rounds, slot, digest);
            if (base.listDocumentIds().stream().noneMatch(rounds::isServed)) {
                base = createInSlot(rounds, drawSlot(rounds), digest);
            }
        }
        return base.saveCopies(rounds, bytes);
    }

    private static int drawSlot(OwnerRounds rounds) {
        return rounds.pickIndex(RING_COUNT) * RING_SIZE;
    }

    private static StoredBase createInSlot(OwnerRounds rounds, int slot, RequestKey digest) {
        byte[] name = new ByteWriter()
                .writeString("cursor")
                .writeString(rounds.getUser())
                .writeVarint(slot)
                .toByteArray();
        return new StoredBase(computeDigest(name), slot, digest);
    }

    /** Completes with the first copy that is saved, and fails once all have failed. */
    private CompletableFuture<StoredBase> saveCopies(OwnerRounds rounds, byte[] bytes) {
        var result = new CompletableFuture<StoredBase>();
        CompletableFuture.allOf(listDocumentIds().stream()
                        .map(id -> rounds.askOwner(id, new CatalogRequest.SaveCursor(key, bytes))
                                .thenRun(() -> result.complete(this)))
                        .toArray(CompletableFuture<?>[]::new))
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
        return result;
    }

    /** Returns the base, or nothing if no copy has it any more. */
    CompletableFuture<Optional<byte[]>> loadBytes(OwnerRounds rounds) {
        List<String> documentIds = new ArrayList<>(listDocumentIds());
        documentIds.sort(Comparator.comparing(id -> !rounds.isServed(id)));
        return loadCopy(rounds, documentIds, null);
    }

    /** @param earlierFailure of a copy that may have the base, and could not be read */
    private CompletableFuture<Optional<byte[]>> loadCopy(
            OwnerRounds rounds, List<String> documentIds, @Nullable Throwable earlierFailure) {
        if (documentIds.isEmpty() || (earlierFailure != null && !rounds.isServed(documentIds.get(0)))) {
            return earlierFailure == null
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(earlierFailure);
        }
        List<String> laterIds = documentIds.subList(1, documentIds.size());
        return rounds.askOwner(documentIds.get(0), new CatalogRequest.LoadCursor(key))
                .handle((stored, failure) -> {
                    if (stored instanceof CatalogResponse.Cursor copy
                            && computeDigest(copy.bytes()).equals(digest)) {
                        return CompletableFuture.completedFuture(Optional.of(copy.bytes()));
                    }
                    return loadCopy(rounds, laterIds, failure == null || isAbsence(failure) ? earlierFailure : failure);
                })
                .thenCompose(result -> result);
    }

    /** A shard that had no owner during the save lacks its copy. */
    private boolean isAbsence(Throwable failure) {
        return slot != NO_SLOT
                && failure.getCause() instanceof RefusalException refusal
                && refusal.getCode() == ErrorCode.CURSOR_EXPIRED;
    }

    static void writeBase(ByteWriter writer, @Nullable StoredBase base) {
        if (base == null) {
            writer.writeByte(TAG_NONE);
        } else if (base.slot == NO_SLOT) {
            base.key.writeTo(writer.writeByte(TAG_DIGEST));
        } else {
            base.key.writeTo(writer.writeByte(TAG_SLOT).writeVarint(base.slot));
            base.digest.writeTo(writer);
        }
    }

    static @Nullable StoredBase readBase(ByteReader reader) {
        int tag = reader.readByte();
        if (tag == TAG_NONE) {
            return null;
        }
        if (tag == TAG_DIGEST) {
            RequestKey digest = RequestKey.readFrom(reader);
            return new StoredBase(digest, NO_SLOT, digest);
        }
        int slot = reader.readVarint32();
        if (tag != TAG_SLOT || slot < 0 || slot >= RING_COUNT * RING_SIZE) {
            throw new MalformedDataException("A cursor has no base with tag=" + tag + " and slot=" + slot);
        }
        return new StoredBase(RequestKey.readFrom(reader), slot, RequestKey.readFrom(reader));
    }

    /** Each ID selects a shard that stores a copy. No document is created. */
    private List<String> listDocumentIds() {
        String id = "cursor:" + HexFormat.of().formatHex(key.toBytes());
        return slot == NO_SLOT
                ? List.of(id)
                : IntStream.range(0, COPY_COUNT)
                        .mapToObj(copy -> id + ":" + copy)
                        .toList();
    }

    private static RequestKey computeDigest(byte[] bytes) {
        return RequestKey.readFrom(new ByteReader(Sha256.createDigest().digest(bytes)));
    }
}
