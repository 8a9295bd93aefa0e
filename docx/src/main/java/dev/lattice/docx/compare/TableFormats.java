package dev.lattice.docx.compare;

import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.compare.Draft.CellPosition;
import dev.lattice.docx.xml.Element;
import dev.lattice.ot.Attributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The formats that a table's style gives its cells. An import does not apply them, and LibreOffice writes them into each cell. */
final class TableFormats {
    private static final Map<String, String> RUN_PROPERTIES =
            Map.of("bold", "b", "italic", "i", "underline", "u", "strike", "strike", "caps", "caps");
    private static final Map<String, String> ALIGNMENTS =
            Map.of("center", "center", "right", "right", "end", "right", "both", "justify");

    private final Draft draft;
    private final Map<String, Element> definitions = new HashMap<>();

    /** By the path of a cell, the styles and their conditional parts that apply to it. */
    private final Map<String, List<Element>> partsByCell = new HashMap<>();

    TableFormats(Draft draft) {
        this.draft = draft;
        draft.template
                .getPart("styles")
                .getChildren("style")
                .forEach(style -> definitions.put(style.getAttribute("styleId"), style));
        definitions.remove("");
    }

    /** @param value that of an {@code align}. The other formats have only one */
    boolean hasFormat(Attributes line, String key, String value) {
        String property = RUN_PROPERTIES.get(key);
        return partsByCell.computeIfAbsent(line.getString("cell"), this::listParts).stream()
                .anyMatch(part -> property != null
                        ? part.getChild("rPr").getChild(property).isOn()
                        : key.equals("align")
                                && value.equals(ALIGNMENTS.get(
                                        part.getChild("pPr").getChild("jc").getValue())));
    }

    private List<Element> listParts(String path) {
        CellPosition position = draft.cellPositions.get(path);
        List<Element> parts = new ArrayList<>();
        if (position == null) {
            return parts;
        }
        Element reference =
                draft.template.getEntry(position.styleId()).getChild("tblPr").getChild("tblStyle");
        Element style = definitions.get(reference.getValue());
        for (int depth = 0; style != null && depth < DocxFormat.MAX_NESTING_DEPTH; depth++) {
            parts.add(style);
            style.getChildren("tblStylePr").stream()
                    .filter(part -> mayApply(part.getAttribute("type"), position))
                    .forEach(parts::add);
            style = definitions.get(style.getChild("basedOn").getValue());
        }
        return parts;
    }

    private static boolean mayApply(String type, CellPosition cell) {
        return switch (type) {
            case "firstRow", "nwCell", "neCell" -> cell.rowIndex() == 0;
            case "lastRow", "swCell", "seCell" -> cell.isInLastRow();
            case "firstCol" -> cell.columnIndex() == 0;
            case "lastCol" -> cell.isInLastColumn();
            default -> true;
        };
    }
}
