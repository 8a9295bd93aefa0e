package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteChunks;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The body of a request that marks a passage. */
final class ConflictBody {
    private final Set<String> users = new LinkedHashSet<>();
    private long seq;
    private int start = -1;
    private int end = -1;

    private ConflictBody() {}

    static Conflict parse(long conflictId, String caller, ByteChunks body) {
        var fields = new ConflictBody();
        fields.users.add(caller);
        Json.readObject(body, fields::readField);
        if (fields.seq == 0 || fields.start < 0 || fields.end < fields.start) {
            throw Json.createMalformed("The body needs the fields seq, start and end, with start at most end");
        }
        return new Conflict(conflictId, fields.seq, fields.start, fields.end, List.copyOf(fields.users), List.of());
    }

    private void readField(String name, JsonParser parser) throws IOException {
        switch (name) {
            case "seq" -> seq = Json.readPositiveLong(name, parser);
            case "start" -> start = readIndex(name, parser);
            case "end" -> end = readIndex(name, parser);
            case "users" -> readUsers(name, parser);
            default -> throw Json.createMalformed("Unknown field " + name);
        }
    }

    static int readIndex(String name, JsonParser parser) throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                || parser.getLongValue() < 0
                || parser.getLongValue() > Schema.MAX_DOCUMENT_LENGTH) {
            throw Json.createMalformed("Field " + name + " must be an integer from 0 to " + Schema.MAX_DOCUMENT_LENGTH);
        }
        return parser.getIntValue();
    }

    private void readUsers(String name, JsonParser parser) throws IOException {
        if (!parser.isExpectedStartArrayToken()) {
            throw Json.createMalformed("Field users must be an array");
        }
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            addUser(Json.readString(name, parser));
        }
    }

    private void addUser(String user) {
        users.add(user);
        if (!Limits.isValidName(user, Limits.MAX_USER_LENGTH) || users.size() > Conflict.MAX_USER_COUNT) {
            throw Json.createMalformed(
                    "A mark must name at most " + (Conflict.MAX_USER_COUNT - 1) + " valid IDs of other users");
        }
    }
}
