package dev.lattice.ot;

import dev.lattice.ot.InvalidDeltaException.Reason;
import dev.lattice.ot.KeptNewlines.Line;
import dev.lattice.ot.SuggestionMark.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

    private interface PieceVisitor {
        void visitPiece(int index, String text, Attributes attributes);
    }

    /** Returns an empty edit if {@code content} has none of the suggestions. */
    public Delta createEdit(Iterable<Component> content) {
        int length = 0;
        boolean hasCell = false;
        boolean deletesNewline = false;
        for (Component run : content) {
            length += run.length();
            hasCell |= !CellSeparator.getOriginalCell(run.attributes()).isEmpty();
            deletesNewline |= isDeleted(run.attributes()) && run.text().indexOf('\n') >= 0;
        }
        Map<Integer, Attributes> keptNewlines =
                hasCell && deletesNewline ? KeptNewlines.findNewlines(listLines(content), decision) : new HashMap<>();
        keptNewlines.putIfAbsent(length - 1, Attributes.NONE);
        DeltaBuilder edit = Delta.builder();
        visitPieces(content, attributes -> attributes.hasSuggestion(), (index, text, attributes) -> {
            Attributes keptChange = keptNewlines.get(index);
            if (keptChange == null && isDeleted(attributes)) {
                edit.delete(text.length());
            } else {
                Attributes resolved = resolveMarks(attributes, text);
                edit.retain(
                        text.length(),
                        attributes.computeChange(keptChange == null ? resolved : resolved.withAll(keptChange)));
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
        List<SuggestionMark> marks = selectMarks(SuggestionMark.listMarks(attributes));
        for (SuggestionMark mark : marks) {
            if (mark.kind() == Kind.FORMAT) {
                int kinds = text.chars()
                        .map(unit -> CharacterKinds.getKind((char) unit))
                        .reduce(0, (left, right) -> left | right);
                mark.changes().keySet().removeIf(key -> (kinds & ~AttributeScope.fromKey(key).allowedKinds) != 0);
            }
        }
        if (decision != Decision.ACCEPT) {
            return SuggestionMark.revertMarks(attributes, marks);
        }
        Attributes result = attributes;
        for (SuggestionMark mark : marks) {
            for (var entry : mark.changes().entrySet()) {
                result = result.withValue(entry.getKey(), entry.getValue().newValue());
            }
            result = result.without(mark.getKey());
        }
        return result;
    }

    /** If a suggester has two marks for one format, it can only withdraw all of its formats of that character. */
    private List<SuggestionMark> selectMarks(List<SuggestionMark> marks) {
        List<SuggestionMark> selected = marks.stream()
                .filter(mark -> isSelected.test(mark.getSuggestionId()))
                .toList();
        if (decision != Decision.WITHDRAW || selected.isEmpty()) {
            return selected;
        }
        List<SuggestionMark> formats = marks.stream()
                .filter(mark -> mark.kind() == Kind.FORMAT
                        && mark.author().equals(selected.get(0).author()))
                .toList();
        List<String> keys = formats.stream()
                .flatMap(mark -> mark.changes().keySet().stream())
                .toList();
        boolean selectsAll =
                Set.copyOf(keys).size() < keys.size() && selected.stream().anyMatch(formats::contains);
        return marks.stream()
                .filter(mark -> selected.contains(mark) || (selectsAll && formats.contains(mark)))
                .toList();
    }

    private List<Line> listLines(Iterable<Component> content) {
        List<Line> lines = new ArrayList<>();
        @Nullable String[] textInsertion = {null};
        visitPieces(content, attributes -> true, (index, text, attributes) -> {
            String insertion = decision == Decision.ACCEPT ? "" : attributes.getString(SuggestionMark.INSERTION_KEY);
            if (text.equals("\n")) {
                Schema.requireAtMost(Reason.DOCUMENT_TOO_LARGE, "lineCount", lines.size() + 1L, MAX_LINE_COUNT);
                String cell = CellSeparator.getOriginalCell(attributes);
                lines.add(new Line(index, cell, isDeleted(attributes), insertion, textInsertion[0]));
                textInsertion[0] = null;
            } else if (!isDeleted(attributes)) {
                textInsertion[0] = KeptNewlines.mergeInsertions(textInsertion[0], insertion);
            }
        });
        return lines;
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
