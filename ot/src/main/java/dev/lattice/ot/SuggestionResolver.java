package dev.lattice.ot;

import dev.lattice.ot.InvalidDeltaException.Reason;
import dev.lattice.ot.SuggestionMark.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Builds the edit that accepts or rejects suggestions. The SDK's resolution.ts implements the same, and both pass
 * test-vectors/suggestions.json.
 *
 * @param isSelected takes the result of {@link SuggestionMark#getSuggestionId}
 */
public record SuggestionResolver(Decision decision, Predicate<String> isSelected) {
    private static final int MAX_LINE_COUNT = 1_000_000;

    /** What becomes of the suggestions. */
    public enum Decision {
        ACCEPT,
        REJECT,
        /** Rejects for a suggester, who cannot leave the newline of a cell behind. */
        WITHDRAW
    }

    private record Line(int newlineIndex, String cell, boolean isDeleted, boolean keepsText) {}

    private interface PieceVisitor {
        void visitPiece(int index, String text, Attributes attributes);
    }

    /** Returns an empty edit if {@code content} has none of the suggestions. */
    public Delta createEdit(Iterable<Component> content) {
        int length = 0;
        boolean deletesCell = false;
        for (Component run : content) {
            length += run.length();
            deletesCell |= run.attributes().hasValue("cell") && isDeleted(run.attributes());
        }
        Map<Integer, String> keptNewlines =
                deletesCell && decision != Decision.WITHDRAW ? findKeptNewlines(content) : new HashMap<>();
        keptNewlines.putIfAbsent(length - 1, "");
        DeltaBuilder edit = Delta.builder();
        visitPieces(content, attributes -> attributes.hasSuggestion(), (index, text, attributes) -> {
            String removal = keptNewlines.get(index);
            if (removal == null && isDeleted(attributes)) {
                edit.delete(text.length());
            } else {
                Attributes resolved = resolveMarks(attributes, text);
                edit.retain(
                        text.length(),
                        attributes.computeChange(
                                removal == null || removal.isEmpty() ? resolved : resolved.with("removed", removal)));
            }
        });
        return edit.build();
    }

    private boolean isDeleted(Attributes attributes) {
        Kind deletedKind = decision == Decision.ACCEPT ? Kind.DELETION : Kind.INSERTION;
        return SuggestionMark.listMarks(attributes).stream()
                .anyMatch(mark -> mark.kind() == deletedKind && isSelected.test(mark.getSuggestionId()));
    }

    /** Sets no format that is invalid on {@code text}. */
    private Attributes resolveMarks(Attributes attributes, String text) {
        Attributes result = attributes;
        for (SuggestionMark mark : SuggestionMark.listMarks(attributes)) {
            if (!isSelected.test(mark.getSuggestionId())) {
                continue;
            }
            if (mark.kind() == Kind.FORMAT) {
                int kinds = text.chars()
                        .map(unit -> CharacterKinds.getKind((char) unit))
                        .reduce(0, (left, right) -> left | right);
                mark.changes().keySet().removeIf(key -> (kinds & ~AttributeScope.fromKey(key).allowedKinds) != 0);
            }
            if (decision == Decision.ACCEPT) {
                for (var entry : mark.changes().entrySet()) {
                    result = result.withValue(entry.getKey(), entry.getValue().newValue());
                }
            } else {
                result = mark.revertFormats(result);
            }
            result = result.without(mark.getKey());
        }
        return result;
    }

    /**
     * Returns, by index, the deleted newlines that must stay because other text would join the next cell, and the value of {@code removed}
     * that each gets, or an empty string. A whole table without such text is deleted.
     */
    private Map<Integer, String> findKeptNewlines(Iterable<Component> content) {
        List<Line> lines = listLines(content);
        Set<String> keptPaths = new HashSet<>();
        for (Line line : lines) {
            if (!line.isDeleted) {
                keptPaths.add(line.cell);
                keptPaths.add(getParentPath(line.cell));
            }
            if (!line.isDeleted || line.keepsText) {
                keptPaths.add(getParentPath(getParentPath(line.cell)));
            }
        }
        Map<Integer, String> keptNewlines = new HashMap<>();
        String nextCell = "";
        boolean isNextKept = false;
        for (int index = lines.size() - 1; index >= 0; index--) {
            Line line = lines.get(index);
            String row = getParentPath(line.cell);
            boolean removesCell =
                    !line.cell.isEmpty() && !keptPaths.contains(line.cell) && keptPaths.contains(getParentPath(row));
            boolean separatesText = line.keepsText && (isNextKept || !line.cell.isEmpty());
            boolean isKept = line.isDeleted && !line.cell.equals(nextCell) && (removesCell || separatesText);
            if (isKept) {
                keptNewlines.put(line.newlineIndex, !removesCell ? "" : keptPaths.contains(row) ? "column" : "row");
            }
            if (isKept || !line.isDeleted) {
                nextCell = line.cell;
                isNextKept = isKept;
            }
        }
        return keptNewlines;
    }

    private List<Line> listLines(Iterable<Component> content) {
        List<Line> lines = new ArrayList<>();
        boolean[] keepsText = {false};
        visitPieces(content, attributes -> true, (index, text, attributes) -> {
            boolean isNewline = text.equals("\n");
            if (isNewline) {
                Schema.requireAtMost(Reason.DOCUMENT_TOO_LARGE, "lineCount", lines.size() + 1L, MAX_LINE_COUNT);
                lines.add(new Line(index, attributes.getString("cell"), isDeleted(attributes), keepsText[0]));
            }
            keepsText[0] = !isNewline && (keepsText[0] || !isDeleted(attributes));
        });
        return lines;
    }

    private static String getParentPath(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    /** Visits the runs of {@code content}. In those that {@code isSplit} selects, each newline is a piece of its own. */
    private static void visitPieces(Iterable<Component> content, Predicate<Attributes> isSplit, PieceVisitor visitor) {
        int index = 0;
        for (Component run : content) {
            String text = run.text();
            for (int start = 0, end; start < text.length(); start = end) {
                int newlineIndex = isSplit.test(run.attributes()) ? text.indexOf('\n', start) : -1;
                end = newlineIndex < 0 ? text.length() : Math.max(newlineIndex, start + 1);
                visitor.visitPiece(index + start, text.substring(start, end), run.attributes());
            }
            index += text.length();
        }
    }
}
