package dev.lattice.store;

import dev.lattice.ot.Schema;
import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The identity, last log number and status of a document: the state that every replica derives identically from its records.
 *
 * @param freeze null unless the document is frozen at {@code seq}
 * @param deleted whether this head is a tombstone, which is kept forever so that the ID cannot be created again
 * @param schemaVersion the highest that any entry has needed
 * @param stopped whether this replica cannot interpret the next record. Only this differs between releases
 * @param hasComments whether any side has ever had a thread. No client may learn this
 */
public record DocumentHead(
        long nonce,
        long seq,
        @Nullable FreezeStamp freeze,
        boolean deleted,
        ConflictState conflicts,
        int schemaVersion,
        boolean stopped,
        boolean hasComments,
        LegalHold hold)
        implements Encodable {
    /** The head of a document that was never created. */
    public static final DocumentHead ABSENT = new DocumentHead(
            0, 0, null, false, ConflictState.INITIAL, Schema.INITIAL_VERSION, false, false, LegalHold.NONE);

    /** The nonce of a head that this replica has rebuilt; see {@link LostMetadata}. Other replicas may have the original. */
    static final long LOST_NONCE = 0;

    /** The nonce on every replica after a {@link LogRecord.NonceReset}. It gives the same generation as a lost one. */
    private static final long RESET_NONCE = Long.MIN_VALUE;

    private static final long MAX_GENERATION = (1L << 53) - 1;
    private static final int DELETED_FLAG = 1;
    private static final int CONFLICTS_FLAG = 2;
    private static final int SCHEMA_VERSION_FLAG = 4;
    private static final int STOPPED_FLAG = 8;
    private static final int CHECKS_FLAG = 16;
    private static final int HOLD_FLAG = 32;
    private static final int COMMENTS_FLAG = 64;

    static DocumentHead readFrom(ByteReader reader) {
        long nonce = reader.readInt64();
        long seq = reader.readVarint();
        FreezeStamp freeze = reader.readBoolean() ? FreezeStamp.readFrom(reader) : null;
        int flags = reader.readByte();
        boolean hasChecks = (flags & CHECKS_FLAG) != 0;
        return new DocumentHead(
                nonce,
                seq,
                freeze,
                (flags & DELETED_FLAG) != 0,
                new ConflictState(
                        (flags & CONFLICTS_FLAG) != 0,
                        hasChecks ? reader.readVarint() : 0,
                        hasChecks ? reader.readVarint() : 0),
                (flags & SCHEMA_VERSION_FLAG) != 0 ? reader.readVarint32() : Schema.INITIAL_VERSION,
                (flags & STOPPED_FLAG) != 0,
                (flags & COMMENTS_FLAG) != 0,
                (flags & HOLD_FLAG) != 0 ? LegalHold.readFrom(reader) : LegalHold.NONE);
    }

    public boolean exists() {
        return seq > 0;
    }

    /** Returns whether this is a document or a tombstone that lacks its original nonce. */
    public boolean isNonceUnknown() {
        return (exists() || deleted) && (nonce == LOST_NONCE || nonce == RESET_NONCE);
    }

    /** Returns whether other replicas may compute another generation. */
    public boolean needsNonceReset() {
        return exists() && nonce == LOST_NONCE;
    }

    /** Returns the part of this head that is the same after a rebuild. */
    DocumentHead keepRebuiltFields() {
        return new DocumentHead(
                RESET_NONCE,
                deleted ? 1 : seq,
                freeze,
                deleted,
                ConflictState.INITIAL,
                schemaVersion,
                stopped,
                false,
                hold);
    }

    /** Returns a number from 1 to 2^53 - 1 that changes when the document is re-created, restored into a new cluster, or continued by a forced recovery of its shard. */
    public long computeGeneration(long clusterId, long recoveryEpoch) {
        long originHash = (clusterId + recoveryEpoch) * 0x9E3779B97F4A7C15L;
        return Math.floorMod((isNonceUnknown() ? RESET_NONCE : nonce) ^ originHash, MAX_GENERATION) + 1;
    }

    /** Returns the head after {@code record}. A record that this head already reflects changes nothing. */
    public DocumentHead applyRecord(LogRecord record) {
        if (record instanceof LogRecord.Deletion) {
            return new DocumentHead(
                    nonce,
                    seq,
                    null,
                    true,
                    ConflictState.INITIAL,
                    Schema.INITIAL_VERSION,
                    false,
                    false,
                    LegalHold.NONE);
        }
        if (stopped || record instanceof LogRecord.Uninterpretable) {
            return withStopped(!deleted);
        }
        if (record instanceof LogRecord.NonceReset) {
            return new DocumentHead(
                    RESET_NONCE, seq, freeze, deleted, conflicts, schemaVersion, false, hasComments, hold);
        }
        if (record instanceof LogRecord.Freeze freezeRecord && !deleted) {
            return new DocumentHead(
                    nonce, seq, freezeRecord.stamp(), false, conflicts, schemaVersion, false, hasComments, hold);
        }
        if ((ConflictState.storesConflicts(record) || record instanceof LogRecord.CheckCompletion) && !deleted) {
            return new DocumentHead(
                    nonce, seq, freeze, false, conflicts.applyRecord(record), schemaVersion, false, hasComments, hold);
        }
        if (record instanceof LogRecord.Hold change && !deleted) {
            return new DocumentHead(
                    nonce,
                    seq,
                    freeze,
                    false,
                    conflicts,
                    schemaVersion,
                    false,
                    hasComments,
                    hold.selectLater(change.hold()));
        }
        if (record instanceof LogRecord.CommentThreads && !deleted) {
            return new DocumentHead(nonce, seq, freeze, false, conflicts, schemaVersion, false, true, hold);
        }
        if (!(record instanceof LogRecord.Numbered numbered) || numbered.seq() <= seq) {
            return this;
        }
        if (numbered.seq() != seq + 1) {
            throw new MalformedDataException("Document %s has a gap: seq=%d follows headSeq=%d"
                    .formatted(record.documentId(), numbered.seq(), seq));
        }
        return new DocumentHead(
                record instanceof LogRecord.Creation creation ? creation.nonce() : nonce,
                numbered.seq(),
                freeze,
                deleted,
                conflicts.applyRecord(record),
                Math.max(schemaVersion, numbered.schemaVersion()),
                false,
                hasComments,
                hold);
    }

    DocumentHead withStopped(boolean isStopped) {
        return new DocumentHead(nonce, seq, freeze, deleted, conflicts, schemaVersion, isStopped, hasComments, hold);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeInt64(nonce).writeVarint(seq).writeBoolean(freeze != null);
        if (freeze != null) {
            freeze.writeTo(writer);
        }
        boolean hasSchemaVersion = schemaVersion != Schema.INITIAL_VERSION;
        writer.writeByte((deleted ? DELETED_FLAG : 0)
                | (conflicts.hasHadConflicts() ? CONFLICTS_FLAG : 0)
                | (conflicts.reportedSeq() > 0 ? CHECKS_FLAG : 0)
                | (hasSchemaVersion ? SCHEMA_VERSION_FLAG : 0)
                | (stopped ? STOPPED_FLAG : 0)
                | (hold.revision() > 0 ? HOLD_FLAG : 0)
                | (hasComments ? COMMENTS_FLAG : 0));
        if (conflicts.reportedSeq() > 0) {
            writer.writeVarint(conflicts.reportedSeq()).writeVarint(conflicts.checkedSeq());
        }
        if (hasSchemaVersion) {
            writer.writeVarint(schemaVersion);
        }
        if (hold.revision() > 0) {
            hold.writeTo(writer);
        }
    }
}
