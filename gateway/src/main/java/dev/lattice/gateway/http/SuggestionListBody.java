package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.ot.Suggestion;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.ErrorCode;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Renders a list of suggestions. A character can be deleted by 64 of them, so the list can be 64 times as long as the content. The body
 * holds each long text once.
 */
final class SuggestionListBody {
    /** Of a {@link Suggestion}, with its ID and its lists. */
    static final int SUGGESTION_BYTES = 180;

    /** A shorter text is copied, because sending a body takes a pass over its chunks for each slice. */
    private static final int MIN_SHARED_LENGTH = 4096;

    /** Of the suggestions and the body. It exceeds the longest content, in three bytes per character, once inserted and once deleted. */
    private static final int MAX_HEAP_BYTES = 160 << 20;

    /** Keeps the size of a body within an int. */
    private static final int MAX_BODY_BYTES = 2_000_000_000;

    private final ResponseBuffer output;
    private final long maxHeapBytes;
    private final IdentityHashMap<String, byte[]> encodingsByText = new IdentityHashMap<>();

    private SuggestionListBody(ResponseBuffer output) {
        this.output = output;
        maxHeapBytes = output.getHeapBytes() + MAX_HEAP_BYTES;
    }

    /** @param names the display names of users */
    static void writeList(ResponseBuffer output, long seq, List<Suggestion> suggestions, Map<String, String> names) {
        var body = new SuggestionListBody(output);
        output.reserveBytes((long) SUGGESTION_BYTES * suggestions.size());
        Json.writeObject(
                json -> {
                    json.writeNumberField("seq", seq);
                    json.writeArrayFieldStart("suggestions");
                    for (Suggestion suggestion : suggestions) {
                        body.writeSuggestion(json, suggestion, names);
                    }
                    json.writeEndArray();
                },
                output);
    }

    private void writeSuggestion(JsonGenerator json, Suggestion suggestion, Map<String, String> names)
            throws IOException {
        json.writeStartObject();
        json.writeStringField("id", suggestion.id());
        json.writeStringField("author", suggestion.author());
        json.writeStringField("name", SuggestionMark.getAuthorName(suggestion.author(), names));
        json.writeNumberField("start", suggestion.start());
        json.writeNumberField("end", suggestion.end());
        writeTextField(json, "insertedText", suggestion.insertedParts());
        writeTextField(json, "deletedText", suggestion.deletedParts());
        json.writePOJOField("formats", suggestion.formats());
        json.writeEndObject();
        requireCapacity();
    }

    private void writeTextField(JsonGenerator json, String name, List<String> parts) throws IOException {
        json.writeFieldName(name);
        json.writeRawValue("\"");
        json.flush();
        for (String part : parts) {
            if (part.length() < MIN_SHARED_LENGTH) {
                byte[] encoding = JsonStringEncoder.getInstance().quoteAsUTF8(part);
                output.write(encoding, 0, encoding.length);
            } else {
                output.writeShared(encodingsByText.computeIfAbsent(part, this::encodeSharedText));
            }
            requireCapacity();
        }
        json.writeRaw('"');
    }

    private byte[] encodeSharedText(String text) {
        byte[] encoding = JsonStringEncoder.getInstance().quoteAsUTF8(text);
        output.reserveBytes(encoding.length);
        return encoding;
    }

    private void requireCapacity() {
        if (output.getHeapBytes() > maxHeapBytes || output.getBodySize() > MAX_BODY_BYTES) {
            throw new RefusalException(
                    ErrorCode.DOCUMENT_TOO_LARGE,
                    "The list of suggestions needs more of the gateway than one request may have: it exceeds bodyBytes=%d. The content has every suggestion"
                            .formatted(output.getBodySize()));
        }
    }
}
