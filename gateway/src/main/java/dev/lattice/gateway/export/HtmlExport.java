package dev.lattice.gateway.export;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.content.Block;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.ObjectKind;
import dev.lattice.protocol.content.Table;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Renders a document as a standalone HTML page, with clause numbers, and with its notes at the end. */
final class HtmlExport {
    private static final int TWIPS_PER_PIXEL = 15;
    private static final Pattern LINE_KEYS = Pattern.compile("list|note|bookmark:.*|ins|del:.*|format:.*");
    private static final Pattern INLINE_KEYS = Pattern.compile("highlight|caps|bookmark:.*|ins|del:.*|format:.*");
    private static final Pattern OBJECT_KEYS = Pattern.compile("ref.*|.*note|note.*|break");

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

    private final Layout layout;
    private final ExportWriter html;

    private final Map<String, String> authorNames;

    private HtmlExport(Layout layout, ExportWriter html, Map<String, String> authorNames) {
        this.authorNames = authorNames;
        this.layout = layout;
        this.html = html;
    }

    static void writeHtml(String title, Layout layout, Map<String, String> authorNames, OutputStream output) {
        ExportWriter html =
                new ExportWriter(output, ExportWriter.MAX_EXPORT_LENGTH).append(PAGE_HEAD.formatted(escapeHtml(title)));
        html.setSoftBreak("<br data-soft-break>");
        var export = new HtmlExport(layout, html, authorNames);
        layout.visitBody(export::appendBlock);
        layout.collectNoteBodies().forEach((note, blocks) -> {
            html.append("<aside id=\"note-" + note.id()
                            + "\" style=\"display:flex;gap:0.5em;align-items:baseline;font-size:smaller\">")
                    .append("<span data-clause-number>" + escapeHtml(note.label()) + "</span><div>\n");
            blocks.forEach(export::appendBlock);
            html.append("</div></aside>\n");
        });
        html.append("</body>\n</html>\n").flush();
    }

    private void appendBlock(Block block) {
        if (block instanceof Line line) {
            appendLine(line);
        } else if (block instanceof Table table) {
            appendTable(table);
        }
    }

    private void appendTable(Table table) {
        html.append("<table style=\"border-collapse:collapse;width:100%\">");
        long totalWidth =
                table.columnWidths().stream().mapToLong(width -> width).sum();
        if (!table.columnWidths().contains(0)) {
            table.columnWidths()
                    .forEach(width -> html.append("<col style=\"width:" + 100 * width / totalWidth + "%\">"));
        }
        for (List<Table.Cell> row : table.rows()) {
            html.append("\n<tr>");
            for (Table.Cell cell : row) {
                if (!cell.isCovered()) {
                    html.append("<td")
                            .append(cell.getRowSpan() > 1 ? " rowspan=\"" + cell.getRowSpan() + "\"" : "")
                            .append(cell.getColumnSpan() > 1 ? " colspan=\"" + cell.getColumnSpan() + "\"" : "")
                            .append(" style=\"border:1px solid #999;padding:0 0.5em;vertical-align:top\">");
                    cell.getBlocks().forEach(this::appendBlock);
                    html.append("</td>");
                }
            }
            html.append("</tr>");
        }
        html.append("</table>\n");
    }

    private void appendLine(Line line) {
        // The schema allows only fixed values for block, indent and align, so these need no escaping.
        String tag = switch (line.getBlock()) {
            case "h1", "h2", "h3", "h4", "h5", "h6" -> line.getBlock();
            case "quote" -> "blockquote";
            default -> "p";
        };
        // Inline, because Firefox copies no style sheet.
        String style = "white-space:pre-wrap;"
                + (line.getIndent() == 0 ? "" : "margin-inline-start:" + 2 * line.getIndent() + "em;")
                + (line.attributes().getString("align").isEmpty()
                        ? ""
                        : "text-align:" + line.attributes().getString("align") + ";");
        // The editor reads the data attributes of pasted HTML, and drops the marker's text.
        html.append('<')
                .append(tag)
                .append(line.label() == null ? "" : " data-block=\"" + line.getBlock() + "\"")
                .append(line.getNoteId().isEmpty() ? "" : formatAttribute("data-note", line.getNoteId()))
                .append(formatData(line.attributes(), LINE_KEYS))
                .append(line.getIndent() == 0 ? "" : " data-indent=\"" + line.getIndent() + "\"")
                .append(line.isRightToLeft() ? " dir=\"rtl\"" : "")
                .append(" style=\"")
                .append(style)
                .append("\">");
        if (!line.getMarker().isEmpty()) {
            html.append("<span class=\"marker\" data-clause-number>")
                    .append(escapeHtml(line.getMarker()))
                    .append(" </span>");
        }
        String endTags = "";
        Component previous = null;
        for (Component piece : line.runs()) {
            if (previous == null || !ChunkedDelta.continuesComponent(previous, piece)) {
                endTags = appendStartTags(html.append(endTags), piece.attributes());
            }
            appendPiece(piece, line);
            previous = piece;
        }
        html.append(endTags);
        for (SuggestionMark mark : SuggestionMark.listMarks(line.attributes())) {
            if (!Layout.changesOnlyBookmarks(mark)) {
                // The editor drops the text of such an element.
                html.append("<span data-line-end>" + formatStartTag(mark) + ExportWriter.PARAGRAPH_SIGN + "</"
                        + getTagName(mark) + "></span>");
            }
        }
        // A browser displays no empty last row without a further break.
        boolean endsInEmptyRow = previous == null || previous.text().endsWith(ExportWriter.SOFT_BREAK);
        html.append(endsInEmptyRow ? "<br></" : "</").append(tag).append('>');
        html.append('\n');
    }

    private void appendPiece(Component piece, Line line) {
        Attributes attributes = piece.attributes();
        ObjectKind kind = ObjectKind.fromAttributes(attributes);
        String data = kind == ObjectKind.TEXT ? "" : " data-object" + formatData(attributes, OBJECT_KEYS);
        String markup = switch (kind) {
            case FOOTNOTE, ENDNOTE ->
                "<sup" + data + "><a href=\"#note-" + attributes.getString(kind.getKey()) + "\">"
                        + escapeHtml(layout.getObjectText(attributes, line)) + "</a></sup>";
            case REFERENCE -> "<span" + data + ">" + escapeHtml(layout.getObjectText(attributes, line)) + "</span>";
            case IMAGE ->
                "<img" + formatAttribute("src", attributes.getString("image"))
                        + formatAttribute("alt", attributes.getString("alt")) + formatSize(attributes, "width")
                        + formatSize(attributes, "height") + ">";
            case BREAK ->
                "<span" + data + " style=\"display:block;break-after:" + attributes.getString("break") + "\"></span>";
            case TEXT -> escapeHtml(piece.text());
        };
        for (int count = kind == ObjectKind.TEXT ? 1 : piece.length(); count > 0; count--) {
            html.append(markup);
        }
    }

    private static String formatSize(Attributes attributes, String key) {
        return attributes.getValue(key) instanceof Integer twips
                ? formatAttribute(key, Integer.toString(Math.max(1, twips / TWIPS_PER_PIXEL)))
                : "";
    }

    /** Returns the matching end tags. */
    private String appendStartTags(ExportWriter html, Attributes attributes) {
        var startTags = new StringBuilder();
        var endTags = new StringBuilder();
        attributes.forEach((key, value) -> {
            String tag = switch (key) {
                case "bold" -> "strong";
                case "italic" -> "em";
                case "underline" -> "u";
                case "strike" -> "s";
                case "script" -> "sub".equals(value) ? "sub" : "sup";
                // The schema restricts links to http:, https: and mailto:.
                case "link" -> "a" + formatAttribute("href", String.valueOf(value));
                case "highlight" -> "mark" + formatAttribute("style", "background-color:" + value);
                case "caps" -> "span" + formatAttribute("style", "text-transform:uppercase");
                default -> "";
            };
            if (!tag.isEmpty()) {
                startTags.insert(0, "<" + tag + ">");
                endTags.append("</").append(tag.split(" ", 2)[0]).append('>');
            }
        });
        for (SuggestionMark mark : SuggestionMark.listMarks(attributes)) {
            if (!Layout.changesOnlyBookmarks(mark)) {
                startTags.insert(0, formatStartTag(mark));
                endTags.append("</").append(getTagName(mark)).append('>');
            }
        }
        String data = formatData(attributes, INLINE_KEYS);
        if (!data.isEmpty()) {
            startTags.insert(0, "<span" + data + ">");
            endTags.append("</span>");
        }
        html.append(startTags.toString());
        return endTags.toString();
    }

    private static String getTagName(SuggestionMark mark) {
        return switch (mark.kind()) {
            case INSERTION -> "ins";
            case DELETION -> "del";
            case FORMAT -> "span";
        };
    }

    private String formatStartTag(SuggestionMark mark) {
        String style = switch (mark.kind()) {
            case INSERTION -> "color:#1f7a5c";
            case DELETION -> "color:#b3261e";
            case FORMAT -> "border-bottom:2px dotted #7446b8";
        };
        return "<" + getTagName(mark) + " data-suggestion" + formatAttribute("style", style)
                + formatAttribute("title", "Suggested by " + SuggestionMark.getAuthorName(mark.author(), authorNames))
                + ">";
    }

    /** Returns those of {@code attributes} that no markup expresses, from which the editor restores them in a paste. */
    private static String formatData(Attributes attributes, Pattern keys) {
        ObjectNode data = JsonNodeFactory.instance.objectNode();
        attributes.forEach((key, value) -> {
            if (keys.matcher(key).matches()) {
                data.putPOJO(key, value);
            }
        });
        return data.isEmpty() ? "" : formatAttribute("data-attributes", data.toString());
    }

    private static String formatAttribute(String name, String value) {
        return " " + name + "=\"" + escapeHtml(value).replace(ExportWriter.SOFT_BREAK, "&#x2028;") + "\"";
    }

    private static String escapeHtml(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }
}
