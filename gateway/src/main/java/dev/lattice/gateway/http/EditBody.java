package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.ot.SuggestionTracker;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.DeltaJson;
import dev.lattice.protocol.link.DocumentRequest;
import java.io.IOException;
import java.util.Base64;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The body of a request that submits an edit. */
final class EditBody {
    /** No delta has this encoding, so the owner rejects it. */
    private static final byte[] INVALID_ENCODING = {};

    private String clientId = "";
    private long clientSeq;
    private long baseSeq;
    private long conflictId;
    private boolean isSuggested;
    private byte @Nullable [] delta;
    private @Nullable Delta parsedDelta;
    private byte[] originals = {};
    private byte[] resumeToken = {};
    private @Nullable RefusalException deltaRefusal;

    private EditBody() {}

    static EditBody parse(ByteChunks body) {
        var edit = new EditBody();
        Json.readObject(body, edit::readField);
        if (edit.clientSeq == 0 || edit.baseSeq == 0 || edit.delta == null) {
            throw Json.createMalformed("The body needs the fields clientId, clientSeq, baseSeq and delta");
        }
        if (!Limits.isValidClientId(edit.clientId)) {
            throw Json.createMalformed("Field clientId must be 1 to 64 characters of A-Z a-z 0-9 _ . : -");
        }
        if (Limits.isReservedClientId(edit.clientId)) {
            throw Json.createMalformed("clientId=" + edit.clientId + " is reserved for restores and repairs");
        }
        if (edit.parsedDelta != null) {
            edit.originals = Originals.encodeEdit(edit.clientSeq, edit.baseSeq, edit.parsedDelta);
            edit.parsedDelta = edit.isSuggested ? edit.parsedDelta : null;
        }
        return edit;
    }

    /** With the field {@code suggest}, replaces the delta by the one that suggests it. */
    CompletableFuture<EditBody> trackIfSuggested(ApiCall call) {
        Delta plainEdit = parsedDelta;
        if (plainEdit == null) {
            return CompletableFuture.completedFuture(this);
        }
        String user = call.getGrant().user();
        String id = SuggestionRoutes.deriveSuggestionId(
                user,
                new ByteWriter().writeString(clientId).writeVarint(clientSeq).toByteArray());
        var tracker = new SuggestionTracker(id, user);
        return call.getVersions()
                .deriveEdit(
                        baseSeq,
                        plainEdit,
                        base -> call.convert(base.size() + (long) Objects.requireNonNull(delta).length, () -> {
                            Document content = SuggestionRoutes.decodeDocument(base);
                            Schema.validateBounds(plainEdit, content.getLength());
                            Delta tracked = tracker.trackEdit(plainEdit, content, call.getCancellationMeter());
                            Schema.validateEdit(tracked);
                            delta = DeltaCodec.encode(tracked);
                            originals = Originals.encodeEdit(clientSeq, baseSeq, tracked);
                            return tracked;
                        }))
                .thenApply(tracked -> this);
    }

    /**
     * An edit whose delta the gateway found invalid still goes to the owner, which alone can close the client ID or
     * recognize a duplicate. Such a delta may have no binary form, so a placeholder stands for it.
     */
    DocumentRequest.SubmitEdit toRequest(ApiCall call) {
        return new DocumentRequest.SubmitEdit(
                call.getGrant().user(),
                clientId,
                clientSeq,
                baseSeq,
                Objects.requireNonNull(delta),
                call.createOriginals(originals, resumeToken),
                call.getAuthorName(),
                // A suggestion decides nothing, since it may be rejected.
                isSuggested ? 0 : conflictId,
                call.isSuggester());
    }

    /** Replaces the owner's rejection of the placeholder with the real cause. */
    RefusalException explainRefusal(RefusalException refusal) {
        if (deltaRefusal == null) {
            return refusal.getCode() == ErrorCode.FORBIDDEN && !isSuggested
                    ? new RefusalException(
                            ErrorCode.FORBIDDEN,
                            refusal.getMessage() + ". Send it with suggest=true and a new clientId")
                    : refusal;
        }
        return switch (refusal.getCode()) {
            case INVALID_DELTA -> deltaRefusal;
            case CLIENT_CLOSED ->
                new RefusalException(
                        ErrorCode.CLIENT_CLOSED,
                        refusal.getMessage() + ". The delta of this request is invalid: " + deltaRefusal.getMessage());
            default -> refusal;
        };
    }

    private void readField(String name, JsonParser parser) throws IOException {
        switch (name) {
            case "clientId" -> clientId = Json.readString(name, parser);
            case "clientSeq" -> clientSeq = Json.readPositiveLong(name, parser);
            case "baseSeq" -> baseSeq = Json.readPositiveLong(name, parser);
            case "conflictId" -> conflictId = ApiCall.parseNumber(name, Json.readString(name, parser), 1);
            case "resumeToken" -> resumeToken = readResumeToken(name, parser);
            case "suggest" -> isSuggested = Json.readBoolean(name, parser);
            case "delta" -> readDelta(parser);
            default -> throw Json.createMalformed("Unknown field " + name);
        }
    }

    private static byte[] readResumeToken(String name, JsonParser parser) throws IOException {
        try {
            return Base64.getUrlDecoder().decode(Json.readString(name, parser));
        } catch (IllegalArgumentException exception) {
            throw Json.createMalformed("Field resumeToken must be the value of a Lattice-Resume-Token header");
        }
    }

    private void readDelta(JsonParser parser) throws IOException {
        JsonStreamContext bodyContext = parser.currentToken().isStructStart()
                ? parser.getParsingContext().getParent()
                : parser.getParsingContext();
        try {
            Delta parsed = DeltaJson.readDelta(parser);
            Schema.validateEdit(parsed);
            delta = DeltaCodec.encode(parsed);
            parsedDelta = parsed;
        } catch (InvalidDeltaException exception) {
            deltaRefusal = RefusalException.fromInvalidDelta(exception);
            delta = INVALID_ENCODING;
            // Duplicate detection would keep every field name of the skipped objects in memory.
            parser.disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
            while (parser.getParsingContext() != bodyContext) {
                parser.nextToken();
            }
        }
    }
}
