package dev.lattice.ot;

import dev.lattice.ot.InvalidDeltaException.Reason;
import dev.lattice.ot.KeptNewlines.Line;
import dev.lattice.ot.SuggestionMark.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds the edit that accepts or rejects suggestions. The SDK's resolution.ts implements the same, and both pass
 * test-vectors/suggestions.json.
 *
 * @param isSelected takes the result of {@link SuggestionMark#getSuggestionId}
 */
public record SuggestionResolver(Decision decision, Predicate<String> isSelected) {
    /** Removing a mark takes a few more bytes than the mark has. Only a result that exceeds a document's limit needs more. */
    private static final int MAX_FORMAT_BYTES = 2 * Schema.MAX_FORMAT_BYTES;

    /** What becomes of the suggestions. */
    public enum Decision {
        ACCEPT,
        REJECT,
        /** Rejects for a suggester, who cannot leave the newline of a cell behind. */
        WITHDRAW
    }

    /** What the decision does to the characters that have one set of attributes. */
    private final class Resolution {
        final Attributes attributes;
        final boolean isDeleted;
        final List<SuggestionMark> marks;
        final @Nullable Attributes[] changesByKinds = new Attributes[CharacterKinds.ALL + 1];

        Resolution(Attributes attributes) {
            this.attributes = attributes;
            isDeleted = isDeleted(attributes);
            marks = selectMarks(SuggestionMark.listMarks(attributes));
        }

        /** Sets no format that is invalid on one of the {@link CharacterKinds} in {@code kinds}. */
        Attributes getChange(int kinds) {
            Attributes change = changesByKinds[kinds];
            if (change == null) {
                change = attributes.computeChange(resolveMarks(
                        attributes,
                        marks.stream().map(mark -> mark.restrictToKinds(kinds)).toList()));
                changesByKinds[kinds] = change;
            }
            return change;
        }
    }

    /** Like the metered form, without a limit. */
    public Delta createEdit(Iterable<Component> content) {
        return createEdit(content, Meter.UNLIMITED);
    }

    /** Returns an empty edit if {@code content} has none of the suggestions. It only retains and deletes, and may exceed the limits of one edit. */
    public Delta createEdit(Iterable<Component> content, Meter meter) {
        var resolutions = new AttributesCache<>(meter, Resolution::new);
        var cells = new AttributesCache<>(meter, CellSeparator::getOriginalCell);
        int length = 0;
        boolean hasCell = false;
        boolean deletesNewline = false;
        for (Component run : content) {
            length += run.length();
            if (run.text().indexOf('\n') >= 0) {
                hasCell |= !cells.getResult(run.attributes()).isEmpty();
                deletesNewline |= resolutions.getResult(run.attributes()).isDeleted;
            }
        }
        NavigableMap<Integer, Attributes> keptNewlines = new TreeMap<>();
        if (hasCell && deletesNewline) {
            keptNewlines.putAll(KeptNewlines.findNewlines(listLines(content, resolutions, cells), decision));
        }
        keptNewlines.putIfAbsent(length - 1, Attributes.NONE);
        DeltaBuilder edit = Delta.builder();
        int index = 0;
        for (Component run : content) {
            Resolution resolution = resolutions.getResult(run.attributes());
            int start = 0;
            for (var kept : keptNewlines.subMap(index, index + run.length()).entrySet()) {
                appendRange(edit, resolution, run.text().substring(start, kept.getKey() - index), meter);
                Attributes resolved = run.attributes().applyChange(resolution.getChange(CharacterKinds.NEWLINE));
                edit.retain(1, run.attributes().computeChange(resolved.withAll(kept.getValue())));
                start = kept.getKey() - index + 1;
            }
            appendRange(edit, resolution, run.text().substring(start), meter);
            index += run.length();
        }
        return edit.build();
    }

    /** Each newline of {@code text}, and the text between two of them, keeps the formats that are valid on it. */
    private static void appendRange(DeltaBuilder edit, Resolution resolution, String text, Meter meter) {
        if (resolution.isDeleted) {
            edit.delete(text.length());
        } else if (resolution.marks.stream().allMatch(mark -> mark.changes().isEmpty())) {
            edit.retain(text.length(), resolution.getChange(0));
        } else {
            for (int start = 0, end; start < text.length(); start = end) {
                end = CharacterKinds.findPieceEnd(text, start);
                meter.addCost(Meter.RUN_COST);
                edit.retain(end - start, resolution.getChange(CharacterKinds.getKinds(text, start, end)));
                Schema.requireAtMost(Reason.DOCUMENT_TOO_LARGE, "formatBytes", edit.getFormatBytes(), MAX_FORMAT_BYTES);
            }
        }
    }

    private boolean isDeleted(Attributes attributes) {
        Kind deletedKind = decision == Decision.ACCEPT ? Kind.DELETION : Kind.INSERTION;
        return SuggestionMark.listMarks(attributes).stream()
                .anyMatch(mark -> mark.kind() == deletedKind && isSelected.test(mark.getSuggestionId()));
    }

    private Attributes resolveMarks(Attributes attributes, List<SuggestionMark> marks) {
        if (decision != Decision.ACCEPT || marks.isEmpty()) {
            return SuggestionMark.revertMarks(attributes, marks);
        }
        Attributes.Builder result = attributes.toBuilder();
        for (SuggestionMark mark : marks) {
            mark.changes().forEach((key, change) -> result.putValue(key, change.newValue()));
            result.putValue(mark.getKey(), null);
        }
        return result.build();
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
                new HashSet<>(keys).size() < keys.size() && selected.stream().anyMatch(formats::contains);
        return marks.stream()
                .filter(mark -> selected.contains(mark) || (selectsAll && formats.contains(mark)))
                .toList();
    }

    /**
     * Lists the first and the last line that end in each run. Those between them have the same attributes as the last, and a deleted run
     * keeps none of their text, so no decision keeps their newlines.
     */
    private List<Line> listLines(
            Iterable<Component> content, AttributesCache<Resolution> resolutions, AttributesCache<String> cells) {
        List<Line> lines = new ArrayList<>();
        String textInsertion = null;
        int index = 0;
        for (Component run : content) {
            boolean isDeleted = resolutions.getResult(run.attributes()).isDeleted;
            String insertion =
                    decision == Decision.ACCEPT ? "" : run.attributes().getString(SuggestionMark.INSERTION_KEY);
            int firstOffset = run.text().indexOf('\n');
            int lastOffset = run.text().lastIndexOf('\n');
            if (firstOffset != 0 && !isDeleted) {
                textInsertion = KeptNewlines.mergeInsertions(textInsertion, insertion);
            }
            if (firstOffset >= 0) {
                String cell = cells.getResult(run.attributes());
                lines.add(new Line(index + firstOffset, cell, isDeleted, insertion, textInsertion));
                if (lastOffset > firstOffset) {
                    lines.add(new Line(index + lastOffset, cell, isDeleted, insertion, null));
                }
                textInsertion = lastOffset < run.length() - 1 && !isDeleted ? insertion : null;
            }
            index += run.length();
        }
        return lines;
    }
}
