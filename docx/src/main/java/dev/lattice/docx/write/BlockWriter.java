package dev.lattice.docx.write;

import dev.lattice.docx.write.ParagraphStyles.ParagraphStyle;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.content.Block;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Writes the paragraphs and tables of one part. */
final class BlockWriter {
    private final ExportContext context;
    private final XmlWriter xml;
    private final Predicate<String> isHeaderId;
    private final ParagraphStyles styles;
    private final RunWriter runs;

    BlockWriter(ExportContext context, XmlWriter xml, RunWriter runs, Predicate<String> isHeaderId) {
        this.context = context;
        this.xml = xml;
        this.runs = runs;
        this.isHeaderId = isHeaderId;
        styles = new ParagraphStyles(context);
    }

    void writeDocument(Element lastSection) {
        xml.appendMarkup("<w:document" + Namespaces.DECLARATIONS + "><w:body>");
        var body = new Flow(true, false);
        context.layout.visitBody(body::writeBlock);
        body.finish();
        ElementWriter.writeElement(xml, lastSection, "", isHeaderId);
        xml.appendMarkup("</w:body></w:document>");
    }

    /** @param markContent the children of the run that shows the note's number */
    void writeNote(List<Block> blocks, Attributes mark, String markContent) {
        boolean startsWithLine = !blocks.isEmpty() && blocks.get(0) instanceof Line;
        Line first = startsWithLine ? (Line) blocks.get(0) : new Line(-1, List.of(), Attributes.NONE, null);
        ParagraphStyle style = startParagraph(first);
        String endTags = context.revisions.startRuns(xml, mark);
        xml.appendMarkup("<w:r>" + runs.formatProperties(first, style, mark, false) + markContent + "</w:r>");
        if (first.runs().isEmpty() || !first.runs().get(0).text().startsWith("\t")) {
            String tag = SuggestionMark.isDeleted(mark) ? "w:delText" : "w:t";
            xml.appendMarkup("<w:r><" + tag + " xml:space=\"preserve\"> </" + tag + "></w:r>");
        }
        xml.appendMarkup(endTags);
        runs.writeRuns(first, style);
        var note = new Flow(false, false);
        note.isParagraphOpen = true;
        note.writeAll(blocks.subList(startsWithLine ? 1 : 0, blocks.size()));
    }

    private ParagraphStyle startParagraph(Line line) {
        ParagraphStyle style = styles.resolveStyle(line);
        Element properties = context.revisions.addParagraphChanges(
                line,
                style.properties(),
                previous -> styles.resolveStyle(previous).properties());
        ElementWriter.writeElement(xml.appendMarkup("<w:p>"), properties, "", isHeaderId);
        return style;
    }

    /**
     * The blocks of the body, a note, a cell or a text box. A paragraph stays open until the next block is known, because it
     * anchors the text boxes that follow it, and ends the field of a table of contents if it is its last entry.
     */
    private final class Flow {
        private final boolean isBody;
        private final boolean isInBox;
        private final List<Block> boxBlocks = new ArrayList<>();
        private String boxId = "";
        private String contentsInstruction = "";
        private boolean isParagraphOpen;

        Flow(boolean isBody, boolean isInBox) {
            this.isBody = isBody;
            this.isInBox = isInBox;
        }

        void writeAll(List<Block> blocks) {
            blocks.forEach(this::writeBlock);
            finish();
        }

        void writeBlock(Block block) {
            String blockBoxId = isInBox ? "" : context.boxes.findBoxId(block);
            if (!blockBoxId.equals(boxId)) {
                writeBox();
                boxId = blockBoxId;
            }
            if (!boxId.isEmpty()) {
                boxBlocks.add(block);
                return;
            }
            String instruction = isBody && block instanceof Line line ? styles.getContentsInstruction(line) : "";
            boolean continuesField = instruction.equals(contentsInstruction);
            closeParagraph(continuesField);
            contentsInstruction = instruction;
            if (block instanceof Line line) {
                ParagraphStyle style = startParagraph(line);
                isParagraphOpen = true;
                if (instruction.isEmpty()) {
                    runs.writeRuns(line, style);
                    return;
                }
                if (!continuesField) {
                    runs.startField(instruction, "");
                }
                runs.writeContentsEntry(line, style);
            } else if (block instanceof Table table) {
                new TableWriter(context, xml, blocks -> new Flow(false, isInBox).writeAll(blocks)).writeTable(table);
            }
        }

        /** As Word requires, the last block is a paragraph. */
        void finish() {
            writeBox();
            openParagraph();
            closeParagraph(false);
        }

        private void writeBox() {
            if (!boxBlocks.isEmpty()) {
                openParagraph();
                TextBoxes.Frame frame = context.boxes.getFrame(boxId);
                xml.appendMarkup(frame.start());
                new Flow(false, true).writeAll(boxBlocks);
                xml.appendMarkup(frame.end());
                boxBlocks.clear();
            }
        }

        private void openParagraph() {
            xml.appendMarkup(isParagraphOpen ? "" : "<w:p>");
            isParagraphOpen = true;
        }

        private void closeParagraph(boolean continuesField) {
            if (!contentsInstruction.isEmpty() && !continuesField) {
                runs.writeFieldCharacter("end", "");
            }
            xml.appendMarkup(isParagraphOpen ? "</w:p>" : "");
            isParagraphOpen = false;
        }
    }
}
