package dev.lattice.docx.compare;

import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.read.Styles;
import dev.lattice.docx.read.Styles.Style;
import dev.lattice.docx.xml.Element;
import dev.lattice.ot.Attributes;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the differences of formats that arise when a program saves a file again, and that display nothing new. */
final class FormatEquivalence {
    private static final Map<String, Effect> IMPLIED_EFFECTS =
            Map.of("bold", Effect.BOLD, "italic", Effect.ITALIC, "underline", Effect.UNDERLINE);
    private static final Pattern WEB_ADDRESS = Pattern.compile("(https?://[^/?#]*)/?(.*)", Pattern.DOTALL);

    private final Draft sent;
    private final Draft returned;
    private final TableFormats tableFormats;
    private final MemoryMeter meter;
    private final Map<Draft, Styles> styles = new HashMap<>();

    FormatEquivalence(Draft sent, Draft returned, MemoryMeter meter) {
        this.sent = sent;
        this.returned = returned;
        this.meter = meter;
        tableFormats = new TableFormats(sent);
    }

    /** Returns whether the different values of {@code key} on the two matched characters are no change. */
    boolean isEquivalent(String key, int sentIndex, int index, boolean isTracked) {
        Attributes current = sent.attributes[sentIndex];
        Attributes expected = returned.attributes[index];
        Effect effect = IMPLIED_EFFECTS.get(key);
        // A program may drop a format that a style repeats.
        if (effect != null && effect.isImplied(returned.getLine(index).getString("block"), expected.hasValue("link"))) {
            return true;
        }
        // Whether a numbered line is a heading depends on its text.
        if (key.equals("block") && current.hasValue("list") && expected.hasValue("list")) {
            return !List.of(current.getString(key), expected.getString(key)).contains("bullet");
        }
        if (isTracked) {
            return false;
        }
        if (key.equals("link")) {
            return normalizeLink(current.getString(key)).equals(normalizeLink(expected.getString(key)));
        }
        return isInvisible(sentIndex, index)
                || isInContents(sentIndex)
                || (key.equals("block") && (hasLevel(returned, expected, current) || hasLevel(sent, current, expected)))
                || (!current.hasValue(key)
                        && tableFormats.hasFormat(sent.getLine(sentIndex), key, expected.getString(key)));
    }

    /** An image has no text formats, and a line without content or label has no line formats. */
    private boolean isInvisible(int sentIndex, int index) {
        return sent.isNewline(sentIndex)
                ? sent.isBlankLine(sentIndex) && returned.isBlankLine(index)
                : sent.attributes[sentIndex].hasValue("image") || sent.attributes[sentIndex].hasValue("break");
    }

    /** Each program gives a table of contents its own styles. */
    private boolean isInContents(int sentIndex) {
        return !sent.getStyleEntry(sent.getLine(sentIndex))
                .getAttribute("contents")
                .isEmpty();
    }

    /** Returns whether {@code line} has the outline level of {@code heading}, and is no heading only because of its text. */
    private boolean hasLevel(Draft draft, Attributes line, Attributes heading) {
        Element entry = draft.getStyleEntry(line);
        if (line.hasValue("block")
                || !entry.isPresent()
                || !entry.getAttribute("block").isEmpty()) {
            return false;
        }
        Element direct = entry.getChild("pPr");
        Style style = styles.computeIfAbsent(draft, key -> new Styles(draft.template.getPart("styles"), meter))
                .getParagraphStyle(direct.getChild("pStyle").getValue());
        return heading.getString("block").equals("h" + (style.findOutlineLevel(style.resolveParagraph(direct)) + 1));
    }

    /** Programs add the slash after a host, and encode different characters. */
    private static String normalizeLink(String link) {
        Matcher address = WEB_ADDRESS.matcher(link);
        String normalized =
                address.matches() ? address.group(1).toLowerCase(Locale.ROOT) + "/" + address.group(2) : link;
        return URLDecoder.decode(
                normalized.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
