package dev.lattice.docx;

import dev.lattice.docx.model.Block;
import dev.lattice.docx.model.Inline;
import dev.lattice.docx.model.Inline.Run;
import dev.lattice.docx.model.ListLabel;
import dev.lattice.docx.model.ParagraphFormat;
import dev.lattice.docx.model.RunFormat;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.model.WordDocument;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the structures that the schema lacks into lines of text: tables, notes, text boxes and fields. */
final class LineFlattener {
    private static final RunFormat NOTE_MARK_FORMAT = new RunFormat(Set.of(Effect.SUPERSCRIPT), Set.of());
    private static final Set<String> REFERENCE_FIELDS =
            Set.of("REF", "PAGEREF", "NOTEREF", "STYLEREF", "TOC", "TOA", "INDEX");

    record FlatLine(ParagraphFormat format, @Nullable ListLabel label, List<Run> runs) {}

    private final WordDocument document;
    private final Omissions omissions;
    private final List<FlatLine> lines = new ArrayList<>();
    private final Set<Integer> literalListIds = new HashSet<>();

    LineFlattener(WordDocument document, Omissions omissions) {
        this.document = document;
        this.omissions = omissions;
        addBlocks(document.body());
        document.notes().forEach((mark, note) -> {
            omissions.addOmission(mark.isEndnote() ? Omission.ENDNOTES : Omission.FOOTNOTES);
            addBlocks(note.blocks());
        });
    }

    List<FlatLine> getLines() {
        return lines;
    }

    /** Returns the lists that have a label within a line. */
    Set<Integer> getLiteralListIds() {
        return literalListIds;
    }

    /** Returns the label and its separator as text. */
    static List<Run> createLabelRuns(ListLabel label) {
        String text = label.isBullet() && ListMapper.isPlainBullet(label) ? "•" : label.text();
        return List.of(new Run(text, label.format(), null), new Run(label.separator(), RunFormat.PLAIN, null));
    }

    private void addBlocks(List<Block> blocks) {
        for (Block block : blocks) {
            if (block instanceof Block.Paragraph paragraph) {
                List<Block> boxBlocks = new ArrayList<>();
                lines.add(new FlatLine(paragraph.format(), paragraph.label(), collectRuns(paragraph, boxBlocks)));
                addBlocks(boxBlocks);
            } else if (block instanceof Block.Table table) {
                omissions.addOmission(Omission.TABLES);
                table.rows().forEach(this::addRow);
            }
        }
    }

    private void addRow(List<Block.Cell> cells) {
        List<List<Block>> contents = cells.stream()
                .map(cell -> cell.blocks().stream()
                        .filter(block -> !isEmptyParagraph(block))
                        .toList())
                .toList();
        boolean fitsOneLine = cells.size() > 1
                && contents.stream()
                        .allMatch(blocks ->
                                blocks.isEmpty() || (blocks.size() == 1 && blocks.get(0) instanceof Block.Paragraph));
        if (!fitsOneLine) {
            contents.forEach(this::addBlocks);
            return;
        }
        List<Run> runs = new ArrayList<>();
        List<Block> boxBlocks = new ArrayList<>();
        int tabCount = 0;
        for (int index = 0; index < cells.size(); index++) {
            if (!contents.get(index).isEmpty() && contents.get(index).get(0) instanceof Block.Paragraph paragraph) {
                runs.add(new Run("\t".repeat(tabCount), RunFormat.PLAIN, null));
                tabCount = 0;
                ListLabel label = paragraph.label();
                if (label != null) {
                    omissions.addOmissions(Omission.NUMBERING, label.isBullet() ? 0 : 1);
                    literalListIds.add(label.listId());
                    runs.add(createLabelRuns(label).get(0));
                    runs.add(new Run(
                            paragraph.inlines().isEmpty() || label.separator().isEmpty() ? "" : " ",
                            RunFormat.PLAIN,
                            null));
                }
                runs.addAll(collectRuns(paragraph, boxBlocks));
            }
            tabCount += cells.get(index).columnSpan();
        }
        lines.add(new FlatLine(ParagraphFormat.PLAIN, null, runs));
        addBlocks(boxBlocks);
    }

    private static boolean isEmptyParagraph(Block block) {
        return block instanceof Block.Paragraph paragraph
                && paragraph.label() == null
                && paragraph.inlines().isEmpty();
    }

    /** Adds the content of the paragraph's text boxes to {@code boxBlocks}. */
    private List<Run> collectRuns(Block.Paragraph paragraph, List<Block> boxBlocks) {
        List<Run> runs = new ArrayList<>();
        boolean needsBreak = false;
        for (Inline inline : paragraph.inlines()) {
            Run run = inline instanceof Run text ? text : null;
            if (inline instanceof Inline.NoteMark mark) {
                WordDocument.Note note = document.notes().get(mark);
                run = new Run(note == null ? "" : note.label(), NOTE_MARK_FORMAT, null);
            } else if (inline instanceof Inline.FieldStart start) {
                reportField(start.field().type());
            } else if (inline instanceof Inline.TextBox box) {
                omissions.addOmission(Omission.TEXT_BOXES);
                boxBlocks.addAll(box.blocks());
            } else if (inline instanceof Inline.Image) {
                omissions.addOmission(Omission.IMAGES);
            } else if (inline instanceof Inline.PageBreak) {
                omissions.addOmission(Omission.PAGE_BREAKS);
                needsBreak = !runs.isEmpty();
            }
            if (run != null) {
                if (needsBreak) {
                    runs.add(new Run(Inline.LINE_BREAK, RunFormat.PLAIN, null));
                    needsBreak = false;
                }
                runs.add(run);
            }
        }
        return runs;
    }

    private void reportField(String type) {
        if (REFERENCE_FIELDS.contains(type)) {
            omissions.addOmission(Omission.REFERENCES);
        } else if (type.equals("SEQ") || type.equals("LISTNUM") || type.startsWith("AUTONUM")) {
            omissions.addOmission(Omission.NUMBERING);
        } else if (type.startsWith("FORM")) {
            omissions.addOmission(Omission.FORM_CONTROLS);
        } else if (!type.equals("HYPERLINK")) {
            omissions.addOmission(Omission.FIELDS);
        }
    }
}
