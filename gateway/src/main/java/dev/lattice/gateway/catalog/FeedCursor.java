package dev.lattice.gateway.catalog;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.FeedPosition;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A {@link FeedPosition} for each shard. Its text holds the positions that differ from a <em>base</em>, which is at first
 * the initial positions. Once that text would not fit in a request, all positions become a {@link StoredBase}. A
 * cursor whose base has been replaced starts again, which repeats changes and misses none.
 */
final class FeedCursor {
    private static final int VERSION = 1;

    /** The text is a third longer, and must fit in a request line of 4 KiB. */
    private static final int MAX_INLINE_BYTES = 1_500;

    /** A position in a pass has a document ID. A base restarts any further passes, which only a forged cursor has in number. */
    private static final int MAX_STORED_PASS_COUNT = 256;

    private static final int PASS_FLAG = 1;
    private static final int RECOVERY_FLAG = 2;
    private static final int FLAG_BIT_COUNT = 2;

    private final OwnerRounds rounds;
    private final String prefix;
    private final List<FeedPosition> initialPositions;
    private final List<FeedPosition> positions;
    private List<FeedPosition> basePositions;
    private @Nullable StoredBase storedBase;

    private FeedCursor(OwnerRounds rounds, String prefix) {
        this.rounds = rounds;
        this.prefix = prefix;
        initialPositions = IntStream.range(0, rounds.getShardCount())
                .mapToObj(FeedPosition::createInitial)
                .toList();
        basePositions = initialPositions;
        positions = new ArrayList<>(initialPositions);
    }

    /** Decodes {@code text}, which is empty for the start of the feed. Throws or fails with a {@link RefusalException}. */
    static CompletableFuture<FeedCursor> load(OwnerRounds rounds, String prefix, String text) {
        var cursor = new FeedCursor(rounds, prefix);
        if (text.isEmpty()) {
            return CompletableFuture.completedFuture(cursor);
        }
        ByteReader reader = cursor.readHeader(text);
        if (cursor.storedBase == null) {
            cursor.readDifferences(reader);
            return CompletableFuture.completedFuture(cursor);
        }
        return cursor.storedBase.loadBytes(rounds).thenCompose(base -> {
            if (base.isEmpty()) {
                return requireNoRecovery(rounds, prefix).thenApply(done -> new FeedCursor(rounds, prefix));
            }
            cursor.readDifferences(new ByteReader(base.get()));
            cursor.basePositions = List.copyOf(cursor.positions);
            cursor.readDifferences(reader);
            return CompletableFuture.completedFuture(cursor);
        });
    }

    /**
     * Fails with {@code CURSOR_EXPIRED} if any shard has had a forced recovery, which the lost base may precede. Its consumer must then
     * learn that documents can be gone. An owner checks that for each position but the initial one.
     */
    private static CompletableFuture<Void> requireNoRecovery(OwnerRounds rounds, String prefix) {
        OwnerRounds.RequestFactory probe = (shards, maxCount) -> new CatalogRequest.ReadChanges(
                prefix,
                1,
                shards.stream()
                        .map(shard -> new FeedPosition(shard, 0, 1, "", 0))
                        .toList());
        return rounds.askOwners(1, probe).thenCompose(round -> {
            boolean lacksShards = round.lacksShards();
            for (DocumentResponse response : round.responses()) {
                lacksShards |= ((CatalogResponse.Changes) OwnerRounds.requireSuccess(response)).lacksShards();
            }
            return lacksShards
                    ? rounds.awaitOwners().thenCompose(done -> requireNoRecovery(rounds, prefix))
                    : CompletableFuture.completedFuture(null);
        });
    }

    FeedPosition getPosition(int shard) {
        return positions.get(shard);
    }

    void setPosition(FeedPosition position) {
        positions.set(position.shard(), position);
    }

    /** Returns the text, after storing a new base if it needs one. */
    CompletableFuture<String> save() {
        byte[] differences = encodeDifferences(basePositions);
        if (differences.length <= MAX_INLINE_BYTES) {
            return CompletableFuture.completedFuture(encodeText(storedBase, differences));
        }
        positions.stream()
                .filter(FeedPosition::isInPass)
                .skip(MAX_STORED_PASS_COUNT)
                .toList()
                .forEach(pass ->
                        setPosition(new FeedPosition(pass.shard(), pass.recoveryEpoch(), pass.startIndex(), "", 0)));
        return StoredBase.saveBytes(rounds, storedBase, encodeDifferences(initialPositions))
                .thenApply(base -> encodeText(base, new byte[0]));
    }

    private String encodeText(@Nullable StoredBase base, byte[] differences) {
        var body = new ByteWriter().writeByte(VERSION).writeInt64(rounds.getClusterId());
        StoredBase.writeBase(body, base);
        byte[] bytes = body.writeRaw(differences).toByteArray();
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(new ByteWriter()
                        .writeInt32(computeChecksum(bytes))
                        .writeRaw(bytes)
                        .toByteArray());
    }

    /** Covers the prefix, because a cursor would miss the documents that only another prefix selects. */
    private int computeChecksum(byte[] body) {
        var checksum = new CRC32C();
        checksum.update(new ByteWriter().writeString(prefix).writeRaw(body).toByteArray());
        return (int) checksum.getValue();
    }

    /** Sets {@link #storedBase}, and returns a reader of the differences. */
    private ByteReader readHeader(String text) {
        try {
            var outer = new ByteReader(Base64.getUrlDecoder().decode(text));
            int checksum = outer.readInt32();
            byte[] body = outer.readRaw(outer.getRemainingBytes());
            var reader = new ByteReader(body);
            if (checksum != computeChecksum(body) || reader.readByte() != VERSION) {
                throw createMalformed();
            }
            if (reader.readInt64() != rounds.getClusterId()) {
                throw new RefusalException(
                        ErrorCode.CURSOR_EXPIRED,
                        "The cursor comes from another cluster, as after a restore; start again without a cursor");
            }
            storedBase = StoredBase.readBase(reader);
            return reader;
        } catch (IllegalArgumentException | MalformedDataException exception) {
            throw createMalformed();
        }
    }

    /** Per changed shard: its distance from the previous one with the flags, and the increase of {@code startIndex}. */
    private byte[] encodeDifferences(List<FeedPosition> base) {
        var writer = new ByteWriter();
        int previousShard = 0;
        long recoveryEpoch = 0;
        for (FeedPosition position : positions) {
            FeedPosition basePosition = base.get(position.shard());
            if (position.equals(basePosition)) {
                continue;
            }
            boolean hasNewRecoveryEpoch = position.recoveryEpoch() != recoveryEpoch;
            writer.writeVarint((position.shard() - previousShard) << FLAG_BIT_COUNT
                            | (position.isInPass() ? PASS_FLAG : 0)
                            | (hasNewRecoveryEpoch ? RECOVERY_FLAG : 0))
                    .writeVarint(position.startIndex() - basePosition.startIndex());
            if (hasNewRecoveryEpoch) {
                writer.writeVarint(position.recoveryEpoch());
            }
            if (position.isInPass()) {
                writer.writeString(position.afterId()).writeVarint(position.nextStartIndex());
            }
            previousShard = position.shard();
            recoveryEpoch = position.recoveryEpoch();
        }
        return writer.toByteArray();
    }

    private void readDifferences(ByteReader reader) {
        long shard = 0;
        long recoveryEpoch = 0;
        try {
            while (reader.hasRemaining()) {
                int header = reader.readVarint32();
                shard += header >>> FLAG_BIT_COUNT;
                if (shard >= positions.size()) {
                    throw createMalformed();
                }
                long startIndex = basePositions.get((int) shard).startIndex() + reader.readVarint();
                recoveryEpoch = (header & RECOVERY_FLAG) != 0 ? reader.readVarint() : recoveryEpoch;
                boolean isInPass = (header & PASS_FLAG) != 0;
                String afterId = isInPass ? reader.readString() : "";
                long nextStartIndex = isInPass ? reader.readVarint() : 0;
                if (startIndex < 0
                        || (isInPass && (!Limits.isValidDocumentId(afterId) || nextStartIndex < startIndex))) {
                    throw createMalformed();
                }
                setPosition(new FeedPosition((int) shard, recoveryEpoch, startIndex, afterId, nextStartIndex));
            }
        } catch (MalformedDataException exception) {
            throw createMalformed();
        }
    }

    private static RefusalException createMalformed() {
        return new RefusalException(
                ErrorCode.MALFORMED_REQUEST, "Parameter cursor is not one that the feed returned for this prefix");
    }
}
