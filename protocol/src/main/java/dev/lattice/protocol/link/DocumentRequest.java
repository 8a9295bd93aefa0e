package dev.lattice.protocol.link;

import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.TypedMessage;
import dev.lattice.protocol.comment.Commenter;
import dev.lattice.protocol.history.Author;
import java.util.List;

/** A request to a document's owner, in a {@link RequestFrame}. Any request may be answered by {@link DocumentResponse.Failure}. */
public sealed interface DocumentRequest extends TypedMessage {
    /** An earlier release omits this field. */
    private static long readFirstSeq(ByteReader fields) {
        return fields.hasRemaining() ? fields.readVarint() : 1;
    }

    /** Reads one message. */
    static DocumentRequest readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case Create.TYPE ->
                new Create(
                        fields.readString(), fields.readBytes(), fields.readVarint(), Author.readAppendedName(fields));
            case StagePart.TYPE -> new StagePart(fields.readInt64(), fields.readVarint32(), fields.readBytes());
            case CreateFromParts.TYPE ->
                new CreateFromParts(
                        fields.readString(),
                        StagedContent.readFrom(fields),
                        fields.readVarint(),
                        Author.readAppendedName(fields));
            case ReadContent.TYPE ->
                new ReadContent(fields.readVarint(), fields.hasRemaining() && fields.readBoolean());
            case ReadEntries.TYPE -> new ReadEntries(fields.readVarint(), fields.readVarint32());
            case SubmitEdit.TYPE ->
                new SubmitEdit(
                        fields.readString(),
                        fields.readString(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readBytes(),
                        Originals.readAppended(fields),
                        Author.readAppendedName(fields),
                        fields.hasRemaining() ? fields.readVarint() : 0,
                        fields.hasRemaining() && fields.readBoolean());
            case ReadPlacement.TYPE -> new ReadPlacement();
            case Catalog.TYPE -> new Catalog(CatalogRequest.readFrom(fields));
            case SetHold.TYPE -> new SetHold(fields.readString(), fields.readBoolean());
            case ReadHold.TYPE -> new ReadHold();
            case FindVersion.TYPE -> new FindVersion(fields.readVarint());
            case ListVersions.TYPE ->
                new ListVersions(
                        fields.readVarint(), fields.readVarint32(), fields.readBoolean(), readFirstSeq(fields));
            case NameVersion.TYPE -> new NameVersion(fields.readVarint(), fields.readString());
            case ListAuthors.TYPE -> new ListAuthors(fields.readString(), readFirstSeq(fields));
            case ReadRedline.TYPE -> new ReadRedline(fields.readVarint(), fields.readVarint(), readFirstSeq(fields));
            case ReadRestoringEdit.TYPE -> new ReadRestoringEdit(fields.readVarint(), fields.readVarint());
            case Freeze.TYPE ->
                new Freeze(
                        fields.readString(),
                        fields.readVarint(),
                        fields.readBoolean(),
                        Author.readAppendedName(fields),
                        fields.hasRemaining() ? fields.readList(ByteReader::readVarint) : List.of(),
                        fields.hasRemaining() && fields.readBoolean());
            case ReadFreeze.TYPE -> new ReadFreeze();
            case StoreConflict.TYPE ->
                new StoreConflict(Conflict.readFrom(fields).readUsers(fields));
            case ResolveConflict.TYPE ->
                new ResolveConflict(
                        fields.readVarint(), fields.readBoolean(), fields.hasRemaining() ? fields.readVarint() : 0);
            case ListConflicts.TYPE -> new ListConflicts(fields.readString(), readFirstSeq(fields));
            case Delete.TYPE ->
                fields.hasRemaining() ? new Delete(fields.readString(), fields.readVarint()) : new Delete();
            case Revoke.TYPE ->
                new Revoke(
                        Revocation.readFrom(fields),
                        fields.readString(),
                        fields.readList(ByteReader::readInt64),
                        fields.hasRemaining() && fields.readBoolean());
            case IfGeneration.TYPE ->
                new IfGeneration(
                        fields.readVarint(), fields.readBytes(), fields.hasRemaining() ? fields.readVarint() : 0);
            case Keyed.TYPE -> new Keyed(RequestKey.readFrom(fields), fields.readBytes());
            case ListComments.TYPE ->
                new ListComments(
                        fields.readString(), readFirstSeq(fields), fields.hasRemaining() ? fields.readString() : "");
            case ChangeComments.TYPE ->
                new ChangeComments(
                        Commenter.readFrom(fields), fields.readVarint(), fields.readBytes(), readFirstSeq(fields));
            case Cancel.TYPE -> new Cancel();
            default -> throw new MalformedDataException("Unknown message type=" + type);
        };
    }

    /**
     * Creates the document from an encoded delta. Answered by {@code Committed}.
     *
     * @param creationId a random number below 2^32. A repetition of the request that created the document is then answered
     *     like the original
     */
    record Create(String user, byte[] content, long creationId, String authorName) implements DocumentRequest {
        /** Lets the owner choose the nonce, so a repetition is not recognized. */
        public static final long NO_CREATION_ID = 0;

        public static final int TYPE = 1;

        public Create(String user, byte[] content, long creationId) {
            this(user, content, creationId, "");
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(user).writeBytes(content).writeVarint(creationId);
            Author.writeAppendedName(writer, authorName);
        }
    }

    /** Stores one part of the content of a document that does not exist yet. Answered by {@code Committed} with {@code seq} 0. */
    record StagePart(long uploadId, int index, byte[] bytes) implements DocumentRequest {
        public static final int TYPE = 32;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeInt64(uploadId).writeVarint(index).writeBytes(bytes);
        }
    }

    /** Like {@link Create}, for content whose parts have all been committed. */
    record CreateFromParts(String user, StagedContent content, long creationId, String authorName)
            implements DocumentRequest {
        public static final int TYPE = 33;

        public CreateFromParts(String user, StagedContent content, long creationId) {
            this(user, content, creationId, "");
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            content.writeTo(writer.writeString(user));
            writer.writeVarint(creationId);
            Author.writeAppendedName(writer, authorName);
        }
    }

    /**
     * Reads version {@code seq}, or the latest one linearizably if it is 0. Answered by {@code Content}.
     *
     * @param acceptsCompression whether the answer may be compressed. An older owner ignores it
     */
    record ReadContent(long seq, boolean acceptsCompression) implements DocumentRequest {
        public static final int TYPE = 2;

        public ReadContent(long seq) {
            this(seq, false);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq);
            if (acceptsCompression) {
                writer.writeBoolean(true);
            }
        }
    }

    /** Reads committed entries linearizably, without loading a snapshot. Answered by {@code Entries}, with at most about 1 MiB but at least one entry. */
    record ReadEntries(long afterSeq, int maxCount) implements DocumentRequest {
        /** Reads no entry; see {@code Entries.findHeadSeq}. */
        public static final ReadEntries HEAD = new ReadEntries(1L << 52, 1);

        public static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(afterSeq).writeVarint(maxCount);
        }
    }

    /** An edit that is not pipelined. Answered by {@code Committed}, with the original number for a duplicate.
     *
     * @param conflictId the conflict of which this edit chooses a wording, or 0
     */
    record SubmitEdit(
            String user,
            String clientId,
            long clientSeq,
            long baseSeq,
            byte[] delta,
            Originals originals,
            String authorName,
            long conflictId,
            boolean isSuggester)
            implements DocumentRequest {
        public static final int TYPE = 4;

        public SubmitEdit(
                String user,
                String clientId,
                long clientSeq,
                long baseSeq,
                byte[] delta,
                Originals originals,
                String authorName) {
            this(user, clientId, clientSeq, baseSeq, delta, originals, authorName, 0, false);
        }

        public SubmitEdit(String user, String clientId, long clientSeq, long baseSeq, byte[] delta) {
            this(user, clientId, clientSeq, baseSeq, delta, Originals.NONE);
        }

        public SubmitEdit(
                String user, String clientId, long clientSeq, long baseSeq, byte[] delta, Originals originals) {
            this(user, clientId, clientSeq, baseSeq, delta, originals, "");
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(user)
                    .writeString(clientId)
                    .writeVarint(clientSeq)
                    .writeVarint(baseSeq)
                    .writeBytes(delta);
            if (isSuggester) {
                originals
                        .writeField(writer)
                        .writeString(authorName)
                        .writeVarint(conflictId)
                        .writeBoolean(true);
            } else if (conflictId != 0) {
                originals.writeField(writer).writeString(authorName).writeVarint(conflictId);
            } else if (authorName.isEmpty()) {
                originals.writeAppended(writer);
            } else {
                (originals.isEmpty() ? Originals.NONE : originals)
                        .writeField(writer)
                        .writeString(authorName);
            }
        }
    }

    /** Answered by {@code Catalog}. */
    record Catalog(CatalogRequest request) implements DocumentRequest {
        public static final int TYPE = 80;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            request.writeTo(writer);
        }
    }

    /** Places or lifts the legal hold. Answered by {@code Hold}. */
    record SetHold(String user, boolean isActive) implements DocumentRequest {
        public static final int TYPE = 81;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(user).writeBoolean(isActive);
        }
    }

    /** Answered by {@code Hold}. */
    record ReadHold() implements DocumentRequest {
        public static final int TYPE = 82;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /** Answered by {@code Placement}. */
    record ReadPlacement() implements DocumentRequest {
        public static final int TYPE = 5;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /** Finds the version before the first entry that is stamped after {@code timeMillis}. Answered by {@code Committed}. */
    record FindVersion(long timeMillis) implements DocumentRequest {
        public static final int TYPE = 16;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(timeMillis);
        }
    }

    /** Lists the latest versions from {@code firstSeq} and below {@code beforeSeq}. Answered by {@code Versions}. */
    record ListVersions(long beforeSeq, int maxCount, boolean namedOnly, long firstSeq) implements DocumentRequest {
        public static final int TYPE = 17;

        public ListVersions(long beforeSeq, int maxCount, boolean namedOnly) {
            this(beforeSeq, maxCount, namedOnly, 1);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(beforeSeq)
                    .writeVarint(maxCount)
                    .writeBoolean(namedOnly)
                    .writeVarint(firstSeq);
        }
    }

    /** Names version {@code seq}; an empty name removes its name. Answered by {@code Committed}. */
    record NameVersion(long seq, String name) implements DocumentRequest {
        public static final int TYPE = 18;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq).writeString(name);
        }
    }

    /** Lists the authors after {@code afterUser}, which may be empty, of the entries after {@code firstSeq}, or of all if that is 1. Answered by {@code Authors}. */
    record ListAuthors(String afterUser, long firstSeq) implements DocumentRequest {
        public static final int TYPE = 25;

        public ListAuthors(String afterUser) {
            this(afterUser, 1);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(afterUser).writeVarint(firstSeq);
        }
    }

    /** Compares two versions without the entries through {@code firstSeq}, unless that is 1; {@code toSeq} 0 is the latest. Answered by {@code Redline}. */
    record ReadRedline(long fromSeq, long toSeq, long firstSeq) implements DocumentRequest {
        public static final int TYPE = 19;

        public ReadRedline(long fromSeq, long toSeq) {
            this(fromSeq, toSeq, 1);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(fromSeq).writeVarint(toSeq).writeVarint(firstSeq);
        }
    }

    /** Computes the edit that turns version {@code baseSeq} into version {@code seq}. Answered by {@code Edit}. */
    record ReadRestoringEdit(long seq, long baseSeq) implements DocumentRequest {
        public static final int TYPE = 20;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq).writeVarint(baseSeq);
        }
    }

    /**
     * Freezes the document if its latest version is {@code seq}. Answered by {@code Frozen}.
     *
     * @param refusesConflicts whether an open conflict prevents it
     * @param acceptedConflictIds the conflicts that are exempt from {@code refusesConflicts}
     */
    record Freeze(
            String user,
            long seq,
            boolean refusesConflicts,
            String authorName,
            List<Long> acceptedConflictIds,
            boolean ignoresSuggestions)
            implements DocumentRequest {
        public static final int TYPE = 21;

        public Freeze(String user, long seq) {
            this(user, seq, true);
        }

        public Freeze(String user, long seq, boolean refusesConflicts) {
            this(user, seq, refusesConflicts, "");
        }

        public Freeze(String user, long seq, boolean refusesConflicts, String authorName) {
            this(user, seq, refusesConflicts, authorName, List.of(), false);
        }

        public Freeze withSeq(long newSeq) {
            return new Freeze(user, newSeq, refusesConflicts, authorName, acceptedConflictIds, ignoresSuggestions);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(user).writeVarint(seq).writeBoolean(refusesConflicts);
            if (ignoresSuggestions) {
                writer.writeString(authorName)
                        .writeList(acceptedConflictIds, ByteWriter::writeVarint)
                        .writeBoolean(true);
            } else if (acceptedConflictIds.isEmpty()) {
                Author.writeAppendedName(writer, authorName);
            } else {
                writer.writeString(authorName).writeList(acceptedConflictIds, ByteWriter::writeVarint);
            }
        }
    }

    /** Answered by {@code Frozen}, or by the failure {@code NOT_FOUND} if the document is not frozen. */
    record ReadFreeze() implements DocumentRequest {
        public static final int TYPE = 22;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /**
     * Deletes the document. Answered by {@code Committed} with {@code seq} 0, also if it was already deleted.
     *
     * @param frozenSeq the version at which the document is frozen, or 0 if it is not. Release 0.4.0 omits both fields
     */
    record Delete(String user, long frozenSeq) implements DocumentRequest {
        public static final int TYPE = 23;

        public Delete() {
            this("", 0);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(user).writeVarint(frozenSeq);
        }
    }

    /**
     * Stores a revocation in the coordinators. The frame's document only selects a sequencer. Answered by {@code Committed},
     * whose {@code seq} is the {@code issuedBeforeMillis} in force.
     *
     * @param requester as in {@link StoredRevocation}
     * @param requestIds likewise
     */
    record Revoke(Revocation revocation, String requester, List<Long> requestIds, boolean isStored)
            implements DocumentRequest {
        public static final int TYPE = 6;

        public Revoke(Revocation revocation, String requester, List<Long> requestIds) {
            this(revocation, requester, requestIds, false);
        }

        /** Returns the request that makes a sequencer enforce what the coordinators have stored with {@code issuedBeforeMillis}. */
        public Revoke asStored(long issuedBeforeMillis) {
            return new Revoke(
                    new Revocation(revocation.user(), revocation.documentId(), issuedBeforeMillis),
                    requester,
                    requestIds,
                    true);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            revocation.writeTo(writer);
            writer.writeString(requester).writeList(requestIds, ByteWriter::writeInt64);
            if (isStored) {
                writer.writeBoolean(true);
            }
        }
    }

    /**
     * Answered like the encoded {@code request} if the document has {@code generation}, else by {@code GENERATION_MISMATCH}.
     *
     * @param requiredSeq unless 0, an edit or a deletion of another version is answered by {@code PRECONDITION_FAILED}
     */
    record IfGeneration(long generation, byte[] request, long requiredSeq) implements DocumentRequest {
        public static final int TYPE = 7;

        public IfGeneration(long generation, byte[] request) {
            this(generation, request, 0);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(generation).writeBytes(request).writeVarint(requiredSeq);
        }
    }

    /** Answered like the encoded {@code request}, or with the logged outcome of another attempt. */
    record Keyed(RequestKey key, byte[] request) implements DocumentRequest {
        public static final int TYPE = 8;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            key.writeTo(writer);
            writer.writeBytes(request);
        }
    }

    /** Stores a conflict without wordings, unless its ID was used. Answered by {@code Committed} with {@code seq} 0. */
    record StoreConflict(Conflict conflict) implements DocumentRequest {
        public static final int TYPE = 48;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            conflict.writeTo(writer);
            conflict.writeUsers(writer);
        }
    }

    /**
     * Dismisses a conflict. Answered by {@code Committed} with {@code seq} 0.
     *
     * @param isReverted matters only to an owner of release 0.4.0
     * @param marksSeq the version in which the caller saw the conflict, or 0
     */
    record ResolveConflict(long conflictId, boolean isReverted, long marksSeq) implements DocumentRequest {
        public static final int TYPE = 49;

        public ResolveConflict(long conflictId) {
            this(conflictId, false, 0);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(conflictId).writeBoolean(isReverted).writeVarint(marksSeq);
        }
    }

    /**
     * Lists the open conflicts, with the wordings that {@code user} may read, or all if that is empty. They name no other author of the
     * entries through {@code firstSeq}, unless that is 1. Answered by {@code Conflicts}.
     */
    record ListConflicts(String user, long firstSeq) implements DocumentRequest {
        public static final int TYPE = 50;

        public ListConflicts(String user) {
            this(user, 1);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(user).writeVarint(firstSeq);
        }
    }

    /**
     * Lists the shared threads and those of {@code side}, linearizably. Answered by {@code Comments}.
     *
     * @param firstSeq unless 1, a shared thread is omitted if its text was deleted by that version, unless it was commented on or shared since
     * @param user gets the threads that this user has commented on or shared, whatever {@code firstSeq} is
     */
    record ListComments(String side, long firstSeq, String user) implements DocumentRequest {
        public static final int TYPE = 64;

        public ListComments(String side) {
            this(side, 1, "");
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(side).writeVarint(firstSeq).writeString(user);
        }
    }

    /**
     * Applies an encoded {@code CommentChange}, once for each {@code changeId}. Answered by {@code Comments}, with the changed threads.
     *
     * @param firstSeq as in {@link ListComments}
     */
    record ChangeComments(Commenter commenter, long changeId, byte[] change, long firstSeq) implements DocumentRequest {
        public static final int TYPE = 65;

        public ChangeComments(Commenter commenter, long changeId, byte[] change) {
            this(commenter, changeId, change, 1);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            commenter.writeTo(writer);
            writer.writeVarint(changeId).writeBytes(change);
            // A request's key is a hash of these bytes, and must stay the same through an upgrade.
            if (firstSeq != 1) {
                writer.writeVarint(firstSeq);
            }
        }
    }

    /** Stops the earlier request with this frame's {@code requestId}, which may then get no answer. */
    record Cancel() implements DocumentRequest {
        public static final int TYPE = 56;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }
}
