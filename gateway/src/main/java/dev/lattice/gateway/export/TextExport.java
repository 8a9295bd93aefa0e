package dev.lattice.gateway.export;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.protocol.content.Block;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.ObjectKind;
import dev.lattice.protocol.content.Table;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Renders a document as plain text, with clause numbers, and with its notes at the end. */
final class TextExport {
    private static final String INDENT = "    ";

    private final Layout layout;
    private final ExportWriter text;

    /** Millions of lines can share one set of 64 marks. */
    private Attributes lastLineAttributes = Attributes.NONE;

    private boolean isLineEndSuggested;

    private TextExport(Layout layout, ExportWriter text) {
        this.layout = layout;
        this.text = text;
    }

    static void writeText(Layout layout, OutputStream output) {
        var text = new ExportWriter(output, ExportWriter.MAX_EXPORT_LENGTH);
        var export = new TextExport(layout, text);
        layout.visitBody(export::appendBlock);
        layout.collectNoteBodies().forEach((note, blocks) -> {
            text.append("[" + note.label() + "] ");
            blocks.forEach(export::appendBlock);
            text.append(blocks.isEmpty() ? "\n" : "");
        });
        text.flush();
    }

    private void appendBlock(Block block) {
        if (block instanceof Line line) {
            appendLine(line, INDENT.repeat(line.getIndent()));
            text.append('\n');
        } else if (block instanceof Table table) {
            table.rows().forEach(this::appendRow);
        }
    }

    /** A row is one line with tabs between its cells. If a cell has several paragraphs, the cells follow each other. */
    private void appendRow(List<Table.Cell> cells) {
        boolean fitsOneLine = cells.stream()
                .map(Table.Cell::getBlocks)
                .allMatch(blocks -> blocks.isEmpty() || (blocks.size() == 1 && blocks.get(0) instanceof Line));
        for (int index = 0; index < cells.size(); index++) {
            List<Block> blocks = cells.get(index).getBlocks();
            if (fitsOneLine) {
                text.append(index == 0 ? "" : "\t");
                blocks.forEach(block -> block.visitLines(line -> appendLine(line, "")));
            } else {
                blocks.forEach(this::appendBlock);
            }
        }
        text.append(fitsOneLine ? "\n" : "");
    }

    private void appendLine(Line line, String indent) {
        boolean hasSeparator = line.label() != null
                && !line.getMarker().isEmpty()
                && !line.label().getSeparator().isEmpty();
        String prefix = indent + line.getMarker() + (hasSeparator ? " " : "");
        text.setSoftBreak(" ");
        text.append(prefix);
        // The text after a soft break is aligned with the text before it.
        text.setSoftBreak("\n" + " ".repeat(prefix.length()));
        List<Component> runs = new ArrayList<>();
        long length = 0;
        for (int index = 0; index < line.runs().size(); index++) {
            Component run = line.runs().get(index);
            ObjectKind kind = ObjectKind.fromAttributes(run.attributes());
            String displayed = getDisplayedText(line, index, kind);
            int count = kind == ObjectKind.TEXT ? 1 : run.length();
            length += (long) count * displayed.length();
            text.requireCapacity(length);
            if (!displayed.isEmpty()) {
                runs.add(Component.insert(displayed.repeat(count), run.attributes()));
            }
        }
        var lineEnd = Component.insert(ExportWriter.PARAGRAPH_SIGN, line.attributes());
        if (!line.attributes().equals(lastLineAttributes)) {
            lastLineAttributes = line.attributes();
            isLineEndSuggested = !TextNotation.describeSuggestion(lineEnd).isEmpty();
        }
        if (isLineEndSuggested) {
            runs.add(lineEnd);
        }
        TextNotation.appendRuns(text, runs);
    }

    private String getDisplayedText(Line line, int runIndex, ObjectKind kind) {
        Component run = line.runs().get(runIndex);
        Attributes attributes = run.attributes();
        String displayed = switch (kind) {
            case FOOTNOTE, ENDNOTE -> "[" + layout.getObjectText(attributes, line) + "]";
            case REFERENCE -> layout.getObjectText(attributes, line);
            case IMAGE -> attributes.hasValue("alt") ? "[image: " + attributes.getString("alt") + "]" : "[image]";
            case BREAK -> runIndex > 0 && runIndex < line.runs().size() - 1 ? ExportWriter.SOFT_BREAK : "";
            case TEXT -> run.text();
        };
        return attributes.hasValue("caps") ? displayed.toUpperCase(Locale.ROOT) : displayed;
    }
}
