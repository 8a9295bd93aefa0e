package dev.lattice.gateway.export;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.Sha256;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.stream.Collectors;

/** The hash that a freeze returns. Signatures depend on its input, the canonical form, which must never change. */
public final class ContentDigest {
    private ContentDigest() {}

    /** Returns the SHA-256 of the UTF-8 canonical form, in lowercase hexadecimal. */
    public static String computeSha256(Delta content) {
        byte[] canonicalForm = createCanonicalForm(content).getBytes(StandardCharsets.UTF_8);
        return HexFormat.of().formatHex(Sha256.createDigest().digest(canonicalForm));
    }

    /** Returns the RFC 8785 serialization of {@code {"ops": [...]}}: keys sorted, no whitespace, minimal escapes. */
    static String createCanonicalForm(Delta content) {
        return content.getComponents().stream()
                .map(ContentDigest::formatInsert)
                .collect(Collectors.joining(",", "{\"ops\":[", "]}"));
    }

    private static String formatInsert(Component insert) {
        String attributes = insert.attributes().isEmpty()
                ? ""
                : insert.attributes().toMap().entrySet().stream()
                        .map(attribute -> quoteString(attribute.getKey()) + ":"
                                + (attribute.getValue() instanceof String text
                                        ? quoteString(text)
                                        : attribute.getValue()))
                        .collect(Collectors.joining(",", "\"attributes\":{", "},"));
        return "{" + attributes + "\"insert\":" + quoteString(insert.text()) + "}";
    }

    /** The schema admits no other character below U+0020. */
    private static String quoteString(String text) {
        return '"'
                + text.replace("\\", "\\\\")
                        .replace("\"", "\\\"")
                        .replace("\n", "\\n")
                        .replace("\t", "\\t")
                + '"';
    }
}
