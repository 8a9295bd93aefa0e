package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ContentEncoder;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The body of a request that creates a document. */
final class CreateBody {

    private @Nullable ByteChunks content;

    private CreateBody() {}

    /** Returns the encoded initial content. */
    static ByteChunks parseContent(ByteChunks body) {
        var parsed = new CreateBody();
        try {
            if (body.size() > 0) {
                Json.readObject(body, parsed::readField);
            }
            return parsed.content == null ? new PlainTextEncoder().buildContent() : parsed.content;
        } catch (InvalidDeltaException exception) {
            throw RefusalException.fromInvalidDelta(exception);
        }
    }

    private static ByteChunks encodeContent(Delta content) {
        // The owner validates too, but encoding would hide a lone surrogate from it.
        Schema.validateContent(content);
        var encoder = new ContentEncoder();
        content.getComponents().forEach(run -> encoder.appendText(run.text(), 0, run.length(), run.attributes()));
        return encoder.build();
    }

    private void readField(String name, JsonParser parser) throws IOException {
        if (content == null && name.equals("content")) {
            content = encodeContent(DeltaJson.readContent(parser));
        } else if (content == null && name.equals("text")) {
            Json.requireString(name, parser);
            var encoder = new PlainTextEncoder();
            parser.getText(encoder);
            content = encoder.buildContent();
        } else {
            throw Json.createMalformed("Unexpected field " + name + ": the body may have one field, content or text");
        }
    }
}
