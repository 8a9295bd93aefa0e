package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The body of a request that stores a conflict. */
final class ConflictBody {
    private static final int MAX_WORDING_COUNT = 64;

    private long seq;
    private int start = -1;
    private int end = -1;
    private final List<Conflict.Wording> wordings = new ArrayList<>();

    private ConflictBody() {}

    static Conflict parse(long conflictId, ByteChunks body) {
        var fields = new ConflictBody();
        Json.readObject(body, fields::readField);
        if (fields.seq == 0 || fields.start < 0 || fields.end < fields.start) {
            throw Json.createMalformed("The body needs the fields seq, start and end, with start at most end");
        }
        if (fields.wordings.size() < 2 || fields.wordings.size() > MAX_WORDING_COUNT) {
            throw Json.createMalformed("Field wordings must have 2 to " + MAX_WORDING_COUNT + " elements");
        }
        return new Conflict(conflictId, fields.seq, fields.start, fields.end, fields.wordings);
    }

    private void readField(String name, JsonParser parser) throws IOException {
        switch (name) {
            case "seq" -> seq = Json.readPositiveLong(name, parser);
            case "start" -> start = readIndex(name, parser);
            case "end" -> end = readIndex(name, parser);
            case "wordings" -> {
                if (!parser.isExpectedStartArrayToken()) {
                    throw Json.createMalformed("Field wordings must be an array");
                }
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    wordings.add(readWording(parser));
                }
            }
            default -> throw Json.createMalformed("Unknown field " + name);
        }
    }

    private static int readIndex(String name, JsonParser parser) throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                || parser.getLongValue() < 0
                || parser.getLongValue() > Schema.MAX_DOCUMENT_LENGTH) {
            throw Json.createMalformed("Field " + name + " must be an integer from 0 to " + Schema.MAX_DOCUMENT_LENGTH);
        }
        return parser.getIntValue();
    }

    private static Conflict.Wording readWording(JsonParser parser) throws IOException {
        if (!parser.isExpectedStartObjectToken()) {
            throw Json.createMalformed("Each element of wordings must be an object");
        }
        String user = "";
        byte[] content = null;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            switch (name) {
                case "user" -> user = Json.readString(name, parser);
                case "content" -> content = readContent(parser);
                default -> throw Json.createMalformed("Unknown field " + name + " in wordings");
            }
        }
        if (content == null || !Limits.isValidName(user, Limits.MAX_USER_LENGTH)) {
            throw Json.createMalformed("Each element of wordings needs the fields user and content");
        }
        return new Conflict.Wording(user, content);
    }

    private static byte[] readContent(JsonParser parser) throws IOException {
        try {
            Delta content = DeltaJson.readDelta(parser);
            Schema.validateEdit(content);
            if (content.getBaseLength() > 0) {
                throw Json.createMalformed("Field content must have only inserts");
            }
            return DeltaCodec.encode(content);
        } catch (InvalidDeltaException exception) {
            throw RefusalException.fromInvalidDelta(exception);
        }
    }
}
