package dev.lattice.gateway.http;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@code ETag} of a document's version. It names the generation too, because a restore can reuse a {@code seq}. */
record EntityTag(long generation, long seq) {
    /** A proxy that compresses a response makes its tag weak, and the version stays the same. */
    private static final Pattern FORMAT = Pattern.compile("(?:W/)?\"([1-9][0-9]{0,17})-([1-9][0-9]{0,17})\"");

    /** Returns the tags of a header's list that have this format. */
    static List<EntityTag> parseList(String header) {
        return Arrays.stream(header.split(",", -1))
                .map(element -> FORMAT.matcher(element.strip()))
                .filter(Matcher::matches)
                .map(tag -> new EntityTag(Long.parseLong(tag.group(1)), Long.parseLong(tag.group(2))))
                .toList();
    }

    /** Returns the version that an {@code If-Match} header requires. It is absent for {@code *}, which any document matches. */
    static Optional<EntityTag> parseIfMatch(@Nullable String header) {
        if (header == null || header.strip().equals("*")) {
            return Optional.empty();
        }
        List<EntityTag> tags = parseList(header);
        if (tags.size() > 1) {
            throw Json.createMalformed("Header If-Match must name one version");
        }
        return Optional.of(tags.stream().findFirst().orElseThrow(EntityTag::createMismatch));
    }

    static RefusalException createMismatch() {
        return new RefusalException(
                ErrorCode.PRECONDITION_FAILED, "Header If-Match is not the ETag of the document; read it again");
    }

    String toHeader() {
        return "\"" + generation + "-" + seq + "\"";
    }
}
