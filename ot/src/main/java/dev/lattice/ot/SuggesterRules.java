package dev.lattice.ot;

import dev.lattice.ot.InvalidDeltaException.Reason;
import dev.lattice.ot.SuggestionMark.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a user with the role {@code suggester} may do: any edit after which rejecting that user's suggestions gives the same content as
 * before it, with all suggestions of other authors.
 */
public final class SuggesterRules {
    /**
     * What the rules compare of a run before and after an edit.
     *
     * @param rejected its attributes after a rejection of the user's deletions and formats
     * @param sharedKeys the formats that several marks have changed, once for each of those marks
     */
    private record Summary(Attributes rejected, Set<MarkedKey> sharedKeys) {}

    private record MarkedKey(String markId, String key) implements Comparable<MarkedKey> {
        /** A hash table needs an order to stay fast if IDs are chosen to collide. */
        @Override
        public int compareTo(MarkedKey other) {
            return markId.equals(other.markId) ? key.compareTo(other.key) : markId.compareTo(other.markId);
        }
    }

    private final String user;
    private final RunFormatter formatter;
    private final AttributesCache<Summary> summariesBefore;
    private final AttributesCache<Summary> summariesAfter;

    private SuggesterRules(String user, Meter meter) {
        this.user = user;
        formatter = new RunFormatter(Schema.MAX_FORMAT_BYTES, meter);
        summariesBefore = new AttributesCache<>(meter, this::summarizeRun);
        summariesAfter = new AttributesCache<>(meter, this::summarizeRun);
    }

    /** Like the metered form, without a limit. */
    public static void validateEdit(Delta edit, ContentReader base, String user) {
        validateEdit(edit, base, user, Meter.UNLIMITED);
    }

    /**
     * @param edit must be within the bounds of {@code base}
     * @throws InvalidDeltaException with {@link Reason#FORBIDDEN} on a violation. It may also find that the result has too much formatting
     */
    public static void validateEdit(Delta edit, ContentReader base, String user, Meter meter) {
        SuggesterRules rules = null;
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
                rules = rules == null ? new SuggesterRules(user, meter) : rules;
                rules.validateRange(component, index, base, meter);
            }
            index += component.length();
        }
        int splitIndex = CellSeparator.findFirstSeparator(edit, base, meter);
        require(splitIndex < 0, "moves existing text into a new cell", splitIndex);
    }

    private void validateRange(Component component, int index, ContentReader base, Meter meter) {
        base.visitRuns(index, index + component.length(), meter, run -> {
            if (component.isDelete()) {
                require(
                        SuggestionMark.isInsertedBy(run.attributes(), user),
                        "deletes text that this user has not suggested",
                        index);
            } else {
                require(
                        isOwnFormat(run.attributes(), component.attributes(), meter),
                        "changes attributes that are not this user's suggestion",
                        index);
            }
        });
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
    private boolean isOwnFormat(Attributes attributes, Attributes change, Meter meter) {
        Summary before = summariesBefore.getResult(attributes);
        Summary after = summariesAfter.getResult(formatter.applyChange(attributes, change));
        meter.addCost(after.sharedKeys.size());
        // With two marks for one key, the result of rejecting both would depend on their order, so an edit may add no
        // such mark.
        return before.rejected.equals(after.rejected) && before.sharedKeys.containsAll(after.sharedKeys);
    }

    private Summary summarizeRun(Attributes attributes) {
        List<SuggestionMark> marks = SuggestionMark.listMarks(attributes);
        Map<String, String> firstIdsByKey = new HashMap<>();
        Set<MarkedKey> sharedKeys = new HashSet<>();
        List<SuggestionMark> ownMarks = new ArrayList<>();
        for (SuggestionMark mark : marks) {
            for (String key : mark.changes().keySet()) {
                String firstId = firstIdsByKey.putIfAbsent(key, mark.id());
                if (firstId != null) {
                    sharedKeys.add(new MarkedKey(firstId, key));
                    sharedKeys.add(new MarkedKey(mark.id(), key));
                }
            }
            if (mark.kind() != Kind.INSERTION && mark.author().equals(user)) {
                ownMarks.add(mark);
            }
        }
        return new Summary(SuggestionMark.revertMarks(attributes, ownMarks), sharedKeys);
    }

    private static void require(boolean isPermitted, String violation, int index) {
        if (!isPermitted) {
            throw new InvalidDeltaException(
                    Reason.FORBIDDEN,
                    "The role suggester can only suggest, but the edit " + violation + " at index=" + index);
        }
    }
}
