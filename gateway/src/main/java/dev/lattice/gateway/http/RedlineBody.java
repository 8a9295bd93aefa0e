package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lattice.ot.Component;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.DeltaJson;
import dev.lattice.protocol.history.Passage;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the passages of a redline piece by piece. A passage has one set of formats, so the earlier version supplies the others. */
final class RedlineBody {
    private final Iterator<Component> earlierPieces;
    private @Nullable Component unreadPiece;

    /** The characters of the earlier version that precede the current passage, and have not been read. */
    private int skippedLength;

    /** {@code earlier} may be null unless {@link #needsEarlierVersion}. */
    RedlineBody(@Nullable ChunkedDelta earlier) {
        earlierPieces = earlier == null ? Collections.emptyIterator() : earlier.iterator();
    }

    static boolean needsEarlierVersion(ByteChunks encodedPassages) {
        for (Passage.Encoded passage : Passage.readEncoded(encodedPassages)) {
            if (passage.type() == Passage.Type.FORMATTED) {
                return true;
            }
        }
        return false;
    }

    void writePassages(JsonGenerator json, ByteChunks encodedPassages) throws IOException {
        json.writeArrayFieldStart("passages");
        for (Passage.Encoded passage : Passage.readEncoded(encodedPassages)) {
            json.writeStartObject();
            json.writeStringField("type", passage.type().name().toLowerCase(Locale.ROOT));
            if (passage.type() != Passage.Type.UNCHANGED) {
                json.writeStringField("user", passage.user());
            }
            if (!passage.formatUsers().isEmpty()) {
                json.writeObjectFieldStart("formatUsers");
                for (Map.Entry<String, String> entry : passage.formatUsers().entrySet()) {
                    json.writeStringField(entry.getKey(), entry.getValue());
                }
                json.writeEndObject();
            }
            json.writeFieldName("content");
            int length = DeltaJson.writePieces(json, passage.content()::forEach);
            if (passage.type() == Passage.Type.FORMATTED) {
                readEarlierPieces(skippedLength, piece -> {});
                skippedLength = 0;
                json.writeFieldName("previousContent");
                DeltaJson.writePieces(json, visitor -> readEarlierPieces(length, visitor));
            } else if (passage.type() != Passage.Type.INSERTED) {
                skippedLength += length;
            }
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private void readEarlierPieces(int length, Consumer<Component> visitor) {
        int remainingLength = length;
        while (remainingLength > 0) {
            Component piece = unreadPiece == null ? earlierPieces.next() : unreadPiece;
            int readLength = Math.min(remainingLength, piece.length());
            visitor.accept(Component.insert(piece.text().substring(0, readLength), piece.attributes()));
            unreadPiece = readLength == piece.length()
                    ? null
                    : Component.insert(piece.text().substring(readLength), piece.attributes());
            remainingLength -= readLength;
        }
    }
}
