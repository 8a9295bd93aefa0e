package dev.lattice.docx.write;

import dev.lattice.docx.write.ParagraphStyles.ParagraphStyle;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.Attributes;
import dev.lattice.protocol.content.Block;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.Table;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes the paragraphs and tables of one part. */
final class BlockWriter {
    private final ExportContext context;
    private final XmlWriter xml;
    private final Predicate<String> isHeaderId;
    private final ParagraphStyles styles;
    private final RunWriter runs;
    /** The last entry of a table of contents ends its field, so an entry waits for the next block. */
    private @Nullable Line pendingEntry;

    private boolean endsInParagraph;

    BlockWriter(ExportContext context, XmlWriter xml, RunWriter runs, Predicate<String> isHeaderId) {
        this.context = context;
        this.xml = xml;
        this.runs = runs;
        this.isHeaderId = isHeaderId;
        styles = new ParagraphStyles(context);
    }

    void writeDocument(Element lastSection) {
        xml.appendMarkup("<w:document" + Namespaces.DECLARATIONS + "><w:body>");
        context.layout.visitBody(this::writeBodyBlock);
        if (pendingEntry != null) {
            finishParagraph(true);
        }
        xml.appendMarkup(endsInParagraph ? "" : "<w:p/>");
        ElementWriter.writeElement(xml, lastSection, "", isHeaderId);
        xml.appendMarkup("</w:body></w:document>");
    }

    /** Writes a cell or a note. As Word requires, it ends in a paragraph. */
    void writeBlocks(List<Block> blocks) {
        blocks.forEach(this::writeBlock);
        xml.appendMarkup(!blocks.isEmpty() && blocks.get(blocks.size() - 1) instanceof Line ? "" : "<w:p/>");
    }

    /** @param markContent the children of the run that shows the note's number */
    void writeNote(List<Block> blocks, Attributes mark, String markContent) {
        boolean startsWithLine = !blocks.isEmpty() && blocks.get(0) instanceof Line;
        Line first = startsWithLine ? (Line) blocks.get(0) : new Line(-1, List.of(), Attributes.NONE, null);
        ParagraphStyle style = startParagraph(first);
        xml.appendMarkup("<w:r>" + runs.formatProperties(first, style, mark, false) + markContent + "</w:r>");
        if (first.runs().isEmpty() || !first.runs().get(0).text().startsWith("\t")) {
            xml.appendMarkup("<w:r><w:t xml:space=\"preserve\"> </w:t></w:r>");
        }
        runs.writeRuns(first, style);
        finishParagraph(false);
        List<Block> rest = blocks.subList(startsWithLine ? 1 : 0, blocks.size());
        if (!rest.isEmpty()) {
            writeBlocks(rest);
        }
    }

    private void writeBodyBlock(Block block) {
        String instruction = block instanceof Line line ? styles.getContentsInstruction(line) : "";
        boolean continuesField = pendingEntry != null
                && styles.getContentsInstruction(pendingEntry).equals(instruction);
        if (pendingEntry != null) {
            finishParagraph(!continuesField);
            pendingEntry = null;
        }
        if (block instanceof Line line && !instruction.isEmpty()) {
            ParagraphStyle style = startParagraph(line);
            if (!continuesField) {
                runs.startField(instruction, "");
            }
            runs.writeContentsEntry(line, style);
            pendingEntry = line;
        } else {
            writeBlock(block);
        }
        endsInParagraph = block instanceof Line;
    }

    private void writeBlock(Block block) {
        if (block instanceof Line line) {
            runs.writeRuns(line, startParagraph(line));
            finishParagraph(false);
        } else if (block instanceof Table table) {
            new TableWriter(context.template, xml, this::writeBlocks).writeTable(table);
        }
    }

    private ParagraphStyle startParagraph(Line line) {
        ParagraphStyle style = styles.resolveStyle(line);
        ElementWriter.writeElement(xml.appendMarkup("<w:p>"), style.properties(), "", isHeaderId);
        return style;
    }

    private void finishParagraph(boolean endsField) {
        if (endsField) {
            runs.writeFieldCharacter("end", "");
        }
        xml.appendMarkup("</w:p>");
    }
}
