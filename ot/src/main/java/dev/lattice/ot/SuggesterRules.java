package dev.lattice.ot;

import dev.lattice.ot.InvalidDeltaException.Reason;
import dev.lattice.ot.SuggestionMark.Kind;
import java.util.List;

/**
 * What a user with the role {@code suggester} may do: any edit after which rejecting that user's suggestions gives the same content as
 * before it, with all suggestions of other authors.
 */
public final class SuggesterRules {
    private SuggesterRules() {}

    /**
     * @param edit must be within the bounds of {@code base}
     * @throws InvalidDeltaException with {@link Reason#FORBIDDEN} on a violation
     */
    public static void validateEdit(Delta edit, ContentReader base, String user) {
        int index = 0;
        for (int componentIndex = 0; componentIndex < edit.getComponentCount(); componentIndex++) {
            Component component = edit.getComponent(componentIndex);
            if (component.isInsert()) {
                require(
                        isOwnInsert(component.attributes(), user),
                        "inserts text that is not this user's suggestion",
                        index);
                continue;
            }
            if (!component.isPlainRetain()) {
                for (Component run :
                        base.getSlice(index, index + component.length()).getComponents()) {
                    if (component.isDelete()) {
                        require(
                                SuggestionMark.isInsertedBy(run.attributes(), user),
                                "deletes text that this user has not suggested",
                                index);
                    } else {
                        require(
                                isOwnFormat(
                                        run.attributes(),
                                        run.attributes().compose(component.attributes(), false),
                                        user),
                                "changes attributes that are not this user's suggestion",
                                index);
                    }
                }
            }
            index += component.length();
        }
        Delta separators = CellSeparator.createSeparators(edit, base, user);
        require(separators.isEmpty(), "moves existing text into a new cell", separators.getStartIndex());
    }

    private static boolean isOwnInsert(Attributes attributes, String user) {
        if (!SuggestionMark.isInsertedBy(attributes, user) || attributes.hasValue("template")) {
            return false;
        }
        return attributes.size() == 1
                || SuggestionMark.listMarks(attributes).stream()
                        .allMatch(mark ->
                                mark.kind() != Kind.FORMAT && mark.author().equals(user));
    }

    /** A format of the user's own insertion needs a mark too: an editor may accept an earlier version of that insertion. */
    private static boolean isOwnFormat(Attributes before, Attributes after, String user) {
        List<SuggestionMark> oldMarks = SuggestionMark.listMarks(before);
        List<SuggestionMark> newMarks = SuggestionMark.listMarks(after);
        for (SuggestionMark mark : newMarks) {
            if (mark.kind() == Kind.FORMAT && !oldMarks.contains(mark) && sharesAddedKey(mark, oldMarks, newMarks)) {
                return false;
            }
        }
        Attributes change = rejectMarks(before, oldMarks, user).computeChange(rejectMarks(after, newMarks, user));
        return change.isEmpty();
    }

    /** With two marks for one key, the result of rejecting both would depend on their order. */
    private static boolean sharesAddedKey(
            SuggestionMark mark, List<SuggestionMark> oldMarks, List<SuggestionMark> newMarks) {
        return mark.changes().keySet().stream()
                .filter(key -> oldMarks.stream()
                        .noneMatch(old ->
                                old.id().equals(mark.id()) && old.changes().containsKey(key)))
                .anyMatch(key -> newMarks.stream()
                                .filter(other -> other.changes().containsKey(key))
                                .count()
                        > 1);
    }

    /** Rejects the deletions and formats that {@code user} has suggested. */
    private static Attributes rejectMarks(Attributes attributes, List<SuggestionMark> marks, String user) {
        return SuggestionMark.revertMarks(
                attributes,
                marks.stream()
                        .filter(mark ->
                                mark.kind() != Kind.INSERTION && mark.author().equals(user))
                        .toList());
    }

    private static void require(boolean isPermitted, String violation, int index) {
        if (!isPermitted) {
            throw new InvalidDeltaException(
                    Reason.FORBIDDEN,
                    "The role suggester can only suggest, but the edit " + violation + " at index=" + index);
        }
    }
}
