package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.PlainText;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The body of a request that creates a document. */
final class CreateBody {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private @Nullable Delta content;

    private CreateBody() {}

    /** Returns the encoded initial content. */
    static byte[] parseContent(byte[] body) {
        var parsed = new CreateBody();
        try {
            if (body.length > 0) {
                Json.readObject(body, parsed::readField);
            }
            Delta content = parsed.content == null ? Delta.insertAt(0, "\n") : parsed.content;
            // The owner validates too, but encoding would hide a lone surrogate from it.
            Schema.validateContent(content);
            return DeltaCodec.encode(content);
        } catch (InvalidDeltaException exception) {
            throw RefusalException.fromInvalidDelta(exception);
        }
    }

    private void readField(String name, JsonParser parser) throws IOException {
        if (content == null && name.equals("content")) {
            content = DeltaJson.readContent(parser);
        } else if (content == null && name.equals("text")) {
            String rawText = Json.readString(name, parser);
            String text = PlainText.normalizeText(rawText.startsWith(BYTE_ORDER_MARK) ? rawText.substring(1) : rawText);
            content = Delta.insertAt(0, text.endsWith("\n") ? text : text + "\n");
        } else {
            throw Json.createMalformed("Unexpected field " + name + ": the body may have one field, content or text");
        }
    }
}
