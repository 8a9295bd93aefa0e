package dev.lattice.docx;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.content.Block;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.ObjectKind;
import dev.lattice.protocol.content.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Writes what a content displays in the notation of test-vectors/README.md. */
record LayoutRenderer(Layout layout) {
    static List<String> renderBlocks(Delta content) {
        var renderer = new LayoutRenderer(new Layout(content.getComponents()));
        List<String> blocks = new ArrayList<>();
        renderer.layout.visitBody(block -> blocks.add(renderer.renderBlock(block)));
        renderer.layout
                .collectNoteBodies()
                .forEach((note, body) -> blocks.add("^" + note.label() + " " + renderer.joinBlocks(body)));
        return blocks;
    }

    private String joinBlocks(List<Block> blocks) {
        return blocks.stream().map(this::renderBlock).collect(Collectors.joining("/"));
    }

    private String renderBlock(Block block) {
        if (block instanceof Line line) {
            return (line.label() == null ? "" : "[" + line.getMarker() + "]")
                    + line.runs().stream().map(run -> renderRun(run, line)).collect(Collectors.joining());
        }
        return ((Table) block)
                .rows().stream()
                        .map(row -> row.stream().map(this::renderCell).collect(Collectors.joining("|")))
                        .collect(Collectors.joining(";", "<", ">"));
    }

    private String renderCell(Table.Cell cell) {
        boolean hasSpan = cell.getRowSpan() * cell.getColumnSpan() > 1;
        return cell.isCovered()
                ? "~"
                : (hasSpan ? cell.getRowSpan() + "x" + cell.getColumnSpan() + ":" : "") + joinBlocks(cell.getBlocks());
    }

    private String renderRun(Component run, Line line) {
        ObjectKind kind = ObjectKind.fromAttributes(run.attributes());
        return switch (kind) {
            case TEXT -> run.text();
            case IMAGE, BREAK -> ("{" + kind.getKey() + "}").repeat(run.length());
            default -> ("{" + layout.findObjectText(run.attributes(), line).orElse("?") + "}").repeat(run.length());
        };
    }
}
