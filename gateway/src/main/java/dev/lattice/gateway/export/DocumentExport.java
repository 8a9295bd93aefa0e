package dev.lattice.gateway.export;

import dev.lattice.ot.Component;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.content.Line;
import java.io.OutputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Renders a document as plain text or as a standalone HTML page, with clause numbers. */
final class DocumentExport {
    /** Markup can be many times larger than the content, as for millions of empty clauses. */
    private static final int MAX_EXPORT_LENGTH = 32_000_000;

    private static final String TEXT_INDENT = "    ";
    /** By {@code data-whole-lines}, the editor tells a paste of the whole file from a phrase, which brings no line format. */
    private static final String PAGE_HEAD = """
            <!doctype html>
            <html data-whole-lines>
            <head>
            <meta charset="utf-8">
            <title>%s</title>
            <style>
            body { max-width: 46em; margin: 2em auto; font-family: Georgia, serif; line-height: 1.5; }
            body > * { overflow-wrap: break-word; }
            .marker { display: inline-block; min-width: 2em; }
            </style>
            </head>
            <body>
            """;

    private DocumentExport() {}

    static void writeText(ChunkedDelta content, OutputStream output) {
        var text = new ExportWriter(output, MAX_EXPORT_LENGTH);
        Line.visitLines(content, line -> {
            String prefix = TEXT_INDENT.repeat(line.indent()) + (line.marker().isEmpty() ? "" : line.marker() + " ");
            text.append(prefix);
            // The text after a soft break is aligned with the text before it.
            text.setSoftBreak("\n" + " ".repeat(prefix.length()));
            TextNotation.appendRuns(text, line.runs());
            text.append('\n');
        });
        text.flush();
    }

    static void writeHtml(String title, ChunkedDelta content, OutputStream output) {
        ExportWriter html = new ExportWriter(output, MAX_EXPORT_LENGTH).append(PAGE_HEAD.formatted(escapeHtml(title)));
        html.setSoftBreak("<br data-soft-break>");
        Line.visitLines(content, line -> appendHtmlLine(html, line));
        html.append("</body>\n</html>\n").flush();
    }

    private static void appendHtmlLine(ExportWriter html, Line line) {
        // The schema allows only fixed values for block, indent and align, so these need no escaping.
        String tag = switch (line.block()) {
            case "h1", "h2", "h3", "h4", "h5", "h6" -> line.block();
            case "quote" -> "blockquote";
            default -> "p";
        };
        // Inline, because Firefox copies no style sheet.
        String style =
                "white-space:pre-wrap;" + (line.indent() == 0 ? "" : "margin-inline-start:" + 2 * line.indent() + "em;")
                        + (line.align().isEmpty() ? "" : "text-align:" + line.align() + ";");
        // The editor reads the data attributes of pasted HTML, and drops the marker's text.
        html.append('<')
                .append(tag)
                .append(line.marker().isEmpty() ? "" : " data-block=\"" + line.block() + "\"")
                .append(line.indent() == 0 ? "" : " data-indent=\"" + line.indent() + "\"")
                .append(line.isRightToLeft() ? " dir=\"rtl\"" : "")
                .append(" style=\"")
                .append(style)
                .append("\">");
        if (!line.marker().isEmpty()) {
            html.append("<span class=\"marker\" data-clause-number>")
                    .append(line.marker())
                    .append(" </span>");
        }
        String endTags = "";
        Component previous = null;
        for (Component piece : line.runs()) {
            if (previous == null || !ChunkedDelta.continuesComponent(previous, piece)) {
                endTags = appendStartTags(html.append(endTags), piece);
            }
            html.append(escapeHtml(piece.text()));
            previous = piece;
        }
        html.append(endTags);
        // A browser displays no empty last row without a further break.
        boolean endsInEmptyRow = previous == null || previous.text().endsWith(ExportWriter.SOFT_BREAK);
        html.append(endsInEmptyRow ? "<br></" : "</").append(tag).append('>');
        html.append('\n');
    }

    /** Returns the matching end tags. */
    private static String appendStartTags(ExportWriter html, Component run) {
        String startTags = "";
        var endTags = new StringBuilder();
        for (Map.Entry<String, @Nullable Object> attribute :
                run.attributes().toMap().entrySet()) {
            String value = String.valueOf(attribute.getValue());
            String tag = switch (attribute.getKey()) {
                case "bold" -> "strong";
                case "italic" -> "em";
                case "underline" -> "u";
                case "strike" -> "s";
                case "script" -> value.equals("sub") ? "sub" : "sup";
                case "link" -> "a";
                default -> throw new IllegalStateException("No markup for inline attribute key=" + attribute.getKey());
            };
            // The schema restricts links to http:, https: and mailto:.
            String tagAttributes = tag.equals("a")
                    ? " href=\"" + escapeHtml(value).replace(ExportWriter.SOFT_BREAK, "&#x2028;") + "\""
                    : "";
            startTags = "<" + tag + tagAttributes + ">" + startTags;
            endTags.append("</").append(tag).append('>');
        }
        html.append(startTags);
        return endTags.toString();
    }

    private static String escapeHtml(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }
}
