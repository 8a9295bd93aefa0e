package dev.lattice.gateway.catalog;

import dev.lattice.protocol.Feature;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Names the base of a {@link FeedCursor} in the cluster. Each user has a fixed number of <em>slots</em>, so neither polling nor forged
 * cursors store more and more. A consumer draws a ring of slots, and each of its bases replaces the oldest one there. See
 * journal/cursor-slots.md.
 *
 * @param slot {@link #NO_SLOT} if the key is the digest, as it is below the level of {@link Feature#CURSOR_SLOTS}
 * @param digest of the base, which tells whether another one has replaced it
 */
record StoredBase(RequestKey key, int slot, RequestKey digest) {
    private static final int RING_COUNT = 512;
    private static final int RING_SIZE = 8;
    private static final int NO_SLOT = -1;

    private static final int TAG_NONE = 0;
    private static final int TAG_DIGEST = 1;
    private static final int TAG_SLOT = 2;

    /** Stores {@code bytes} as the successor of {@code previous}. */
    static CompletableFuture<StoredBase> saveBytes(OwnerRounds rounds, @Nullable StoredBase previous, byte[] bytes) {
        RequestKey digest = computeDigest(bytes);
        StoredBase base;
        if (rounds.isEnabled(Feature.CURSOR_SLOTS)) {
            int slot = previous == null || previous.slot == NO_SLOT
                    ? rounds.pickIndex(RING_COUNT) * RING_SIZE
                    : previous.slot - previous.slot % RING_SIZE + (previous.slot + 1) % RING_SIZE;
            byte[] name = new ByteWriter()
                    .writeString("cursor")
                    .writeString(rounds.getUser())
                    .writeVarint(slot)
                    .toByteArray();
            base = new StoredBase(computeDigest(name), slot, digest);
        } else {
            base = new StoredBase(digest, NO_SLOT, digest);
        }
        return rounds.askOwner(base.createDocumentId(), new CatalogRequest.SaveCursor(base.key, bytes))
                .thenApply(saved -> base);
    }

    /** Returns the base, or nothing if another one has replaced it. */
    CompletableFuture<Optional<byte[]>> loadBytes(OwnerRounds rounds) {
        return rounds.askOwner(createDocumentId(), new CatalogRequest.LoadCursor(key))
                .thenApply(stored -> Optional.of(((CatalogResponse.Cursor) stored).bytes())
                        .filter(bytes -> computeDigest(bytes).equals(digest)));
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

    /** Selects the shard that stores the base. No document is created. */
    private String createDocumentId() {
        return "cursor:" + HexFormat.of().formatHex(key.toBytes());
    }

    private static RequestKey computeDigest(byte[] bytes) {
        return RequestKey.readFrom(new ByteReader(Sha256.createDigest().digest(bytes)));
    }
}
