package dev.lattice.gateway.export;

import dev.lattice.ot.Component;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.Sha256;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The hash that a freeze returns. Signatures depend on its input, the canonical form, which must never change. */
public final class ContentDigest {
    private ContentDigest() {}

    /** Returns the SHA-256 of the UTF-8 canonical form, in lowercase hexadecimal. */
    public static String computeSha256(ChunkedDelta content) {
        MessageDigest digest = Sha256.createDigest();
        writeCanonicalForm(content, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Writes the RFC 8785 serialization of {@code {"ops": [...]}}: keys sorted, no whitespace, minimal escapes. */
    static void writeCanonicalForm(ChunkedDelta content, OutputStream output) {
        ExportWriter json = new ExportWriter(output, Long.MAX_VALUE).append("{\"ops\":[");
        var last = new Object() {
            @Nullable
            Component piece;
        };
        content.forEach(piece -> {
            if (last.piece == null || !ChunkedDelta.continuesComponent(last.piece, piece)) {
                json.append(last.piece == null ? "" : "\"},").append(formatInsertStart(piece));
            }
            json.append(escapeText(piece.text()));
            last.piece = piece;
        });
        // A content has at least its final newline.
        json.append("\"}]}").flush();
    }

    private static String formatInsertStart(Component insert) {
        String attributes = insert.attributes().isEmpty()
                ? ""
                : insert.attributes().toMap().entrySet().stream()
                        .map(attribute -> quoteString(attribute.getKey()) + ":"
                                + (attribute.getValue() instanceof String text
                                        ? quoteString(text)
                                        : attribute.getValue()))
                        .collect(Collectors.joining(",", "\"attributes\":{", "},"));
        return "{" + attributes + "\"insert\":\"";
    }

    private static String quoteString(String text) {
        return '"' + escapeText(text) + '"';
    }

    /** The schema admits no other character below U+0020. */
    private static String escapeText(String text) {
        return text.replace("\\", "\\\\")
                .replace("\"", "\\\"")
                .replace("\n", "\\n")
                .replace("\t", "\\t");
    }
}
