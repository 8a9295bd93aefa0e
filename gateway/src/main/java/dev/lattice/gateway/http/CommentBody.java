package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.comment.CommentThread;
import java.io.IOException;

/** The bodies of the requests that write a comment, and the JSON of a thread. */
final class CommentBody {
    private long seq;
    private int start = -1;
    private int end = -1;
    private String text = "";
    private boolean isPrivate;

    private CommentBody() {}

    static CommentChange.Addition parseAddition(ByteChunks body) {
        var fields = new CommentBody();
        Json.readObject(body, fields::readField);
        if (fields.seq == 0 || fields.start < 0 || fields.end <= fields.start) {
            throw Json.createMalformed("The body needs the fields seq, start, end and text, with start below end");
        }
        return new CommentChange.Addition(
                fields.seq, fields.start, fields.end, requireText(fields.text), fields.isPrivate);
    }

    static String parseText(ByteChunks body) {
        var text = new StringBuilder();
        Json.readObject(body, (name, parser) -> {
            if (!name.equals("text")) {
                throw Json.createMalformed("Unknown field " + name);
            }
            text.append(Json.readString(name, parser));
        });
        return requireText(text.toString());
    }

    static void writeThreadFields(JsonGenerator json, CommentThread thread) throws IOException {
        if (thread.isDeleted()) {
            json.writeStringField("id", Long.toString(thread.id()));
            json.writeBooleanField("deleted", true);
        } else {
            writeCommentFields(json, thread.comments().get(0));
            json.writeNumberField("start", thread.start());
            json.writeNumberField("end", thread.end());
            json.writeBooleanField("private", thread.isPrivate());
            json.writeBooleanField("resolved", thread.isResolved());
            json.writeArrayFieldStart("replies");
            for (Comment reply : thread.comments().subList(1, thread.comments().size())) {
                json.writeStartObject();
                writeCommentFields(json, reply);
                json.writeEndObject();
            }
            json.writeEndArray();
        }
        json.writeNumberField("revision", thread.revision());
    }

    private static void writeCommentFields(JsonGenerator json, Comment comment) throws IOException {
        json.writeStringField("id", Long.toString(comment.id()));
        json.writeStringField("user", comment.user());
        json.writeStringField("name", comment.name());
        json.writeNumberField("time", comment.timeMillis());
        json.writeStringField("text", comment.text());
        json.writeBooleanField("edited", comment.isEdited());
    }

    private static String requireText(String input) {
        String text = input.replace("\r\n", "\n").replace('\r', '\n');
        if (text.isBlank()
                || !Limits.isValidName(text.replace('\n', ' ').replace('\t', ' '), Comment.MAX_TEXT_LENGTH)) {
            throw Json.createMalformed(
                    "Field text has length=%d, but must be 1 to %d characters, not blank, without control characters other than tabs and newlines"
                            .formatted(text.length(), Comment.MAX_TEXT_LENGTH));
        }
        return text;
    }

    private void readField(String name, JsonParser parser) throws IOException {
        switch (name) {
            case "seq" -> seq = Json.readPositiveLong(name, parser);
            case "start" -> start = ConflictBody.readIndex(name, parser);
            case "end" -> end = ConflictBody.readIndex(name, parser);
            case "text" -> text = Json.readString(name, parser);
            case "private" -> {
                if (!parser.currentToken().isBoolean()) {
                    throw Json.createMalformed("Field private must be true or false");
                }
                isPrivate = parser.getBooleanValue();
            }
            default -> throw Json.createMalformed("Unknown field " + name);
        }
    }
}
