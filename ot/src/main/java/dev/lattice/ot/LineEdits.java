package dev.lattice.ot;

import java.util.List;
import java.util.stream.Collectors;

/** A line's format is stored on its newline, which a concurrent split or join gives to other text. */
public final class LineEdits {
    private LineEdits() {}

    /** Returns whether one of two concurrent edits formats a line that the other may split or join. */
    public static boolean mayMisplaceFormat(Delta first, Delta second) {
        return (formatsLines(first) && maySplitOrJoin(second)) || (formatsLines(second) && maySplitOrJoin(first));
    }

    /** Returns whether two concurrent edits end with inserts at one index, of which one may land in a line of the other. */
    public static boolean mayDisplaceAppend(Delta first, Delta second) {
        if (sumBaseLength(first) != sumBaseLength(second)) {
            return false;
        }
        String firstText = getLastInsert(first);
        String secondText = getLastInsert(second);
        return displacesInsert(firstText, secondText)
                || displacesInsert(/* firstText= */ secondText, /* secondText= */ firstText);
    }

    /** Returns whether {@code secondText} ends up in a line of {@code firstText}, if both are inserted at one index in this order. */
    public static boolean displacesInsert(String firstText, String secondText) {
        return !secondText.isEmpty() && secondText.charAt(0) != '\n' && firstText.contains("\n");
    }

    /** Returns the text of the inserts with which {@code edit} ends. */
    public static String getLastInsert(Delta edit) {
        List<Component> components = edit.getComponents();
        int start = components.size();
        while (start > 0 && components.get(start - 1).isInsert()) {
            start--;
        }
        return components.subList(start, components.size()).stream()
                .map(Component::text)
                .collect(Collectors.joining());
    }

    private static int sumBaseLength(Delta edit) {
        int length = 0;
        for (int index = 0; index < edit.getComponentCount(); index++) {
            Component component = edit.getComponent(index);
            length += component.isInsert() ? 0 : component.length();
        }
        return length;
    }

    public static boolean formatsLines(Component component) {
        return component.isRetain() && component.attributes().hasLineAttribute();
    }

    private static boolean formatsLines(Delta edit) {
        return edit.getFormattedLength() > 0 && edit.getComponents().stream().anyMatch(LineEdits::formatsLines);
    }

    private static boolean maySplitOrJoin(Delta edit) {
        return edit.getComponents().stream()
                .anyMatch(component -> component.isDelete()
                        || (component.isInsert() && component.text().contains("\n")));
    }
}
