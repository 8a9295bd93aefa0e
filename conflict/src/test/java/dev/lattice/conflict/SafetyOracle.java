package dev.lattice.conflict;

import dev.lattice.conflict.TaggedFragments.Fragment;
import dev.lattice.conflict.TaggedFragments.FragmentKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Knows nothing of hunks, addresses or declarations. It finds, in any version:
 *
 * <ul>
 *   <li>a word or a triple that no user produced from characters which that user had seen, unless it only separates the words of two
 *       users who typed while online;
 *   <li>a character other than a space that is present although a concurrent edit deleted it, or that is present twice;
 *   <li>such a character that lacks a format which a concurrent edit gave to it, or to both of its neighbors.
 * </ul>
 */
final class SafetyOracle {
    sealed interface Event {}

    record Deletion() implements Event {}

    record Revival(boolean isStruck) implements Event {}

    record Format(boolean isStruck, Set<Integer> families) implements Event {}

    /** It belongs to the family on its left. */
    record Insertion(int family, int rightFamily) implements Event {}

    record FamilyEvent(int family, Event event) {}

    /** What the oracle learns from the screens before and after one action of a user. */
    record UserAction(
            long seenSeq,
            List<FragmentKey> writtenKeys,
            List<FamilyEvent> events,
            long marksSeq,
            List<Integer> dismissedFamilies) {}

    /**
     * @param isOptional whether it needs no mark: it separates the words of users who may have seen each other, or a user has restored it
     * @param family that of a duplicate, of which one copy must be marked, or -1
     */
    record Fault(String reason, int start, int end, boolean isOptional, int family) {}

    private record LoggedEvent(Event event, long seq, String client) {}

    private record FamilyFault(String reason, long seq) {}

    private static final String GAP_IN_FORMAT = "gap in format";

    private final Set<FragmentKey> writtenKeys = new HashSet<>();
    private final Set<FragmentKey> optionalKeys = new HashSet<>();
    private final Map<Integer, List<LoggedEvent>> eventsByFamily = new HashMap<>();
    private final Map<Integer, FamilyFault> faultsByFamily = new HashMap<>();
    private final Set<Integer> acceptedFamilies = new HashSet<>();
    private final Set<Integer> duplicatedFamilies = new HashSet<>();

    void recordEntry(long seq, String client, List<UserAction> actions, List<Tagged> head) {
        Set<Integer> families = new HashSet<>();
        head.stream()
                .map(character -> character.tag().family)
                .filter(family -> !families.add(family))
                .forEach(duplicatedFamilies::add);
        // Composition keeps only the last format of a character, and none of one that it deletes.
        Map<Integer, Event> lastFormats = new HashMap<>();
        actions.forEach(action -> action.events.stream()
                .filter(event -> event.event instanceof Format || event.event instanceof Deletion)
                .forEach(event -> lastFormats.put(event.family, event.event)));
        lastFormats.values().forEach(event -> {
            if (event instanceof Format format) {
                format.families.removeIf(family -> lastFormats.get(family) instanceof Deletion);
            }
        });
        for (UserAction action : actions) {
            writtenKeys.addAll(action.writtenKeys);
            for (int family : action.dismissedFamilies) {
                faultsByFamily.computeIfPresent(family, (key, fault) -> fault.seq <= action.marksSeq ? null : fault);
                acceptedFamilies.add(family);
            }
            for (FamilyEvent event : action.events) {
                if (!(event.event instanceof Format) || lastFormats.get(event.family) == event.event) {
                    recordEvent(event.family, new LoggedEvent(event.event, seq, client), action.seenSeq);
                }
            }
        }
    }

    private void recordEvent(int family, LoggedEvent logged, long seenSeq) {
        List<LoggedEvent> events = eventsByFamily.computeIfAbsent(family, key -> new ArrayList<>());
        for (LoggedEvent other : duplicatedFamilies.contains(family) ? List.<LoggedEvent>of() : events) {
            if (!other.client.equals(logged.client) && other.seq > seenSeq) {
                compareEvents(family, logged.event, other.event, logged.seq);
                compareEvents(family, other.event, logged.event, logged.seq);
            }
        }
        // A user who restores a character that it deleted agrees with another one who did.
        if (logged.event instanceof Revival
                && events.stream()
                        .anyMatch(other -> other.client.equals(logged.client) && other.event instanceof Deletion)
                && events.stream()
                        .anyMatch(other -> !other.client.equals(logged.client) && other.event instanceof Revival)) {
            faultsByFamily.remove(family);
        }
        events.add(logged);
    }

    private void compareEvents(int family, Event first, Event second, long seq) {
        if (first instanceof Revival && second instanceof Deletion) {
            faultsByFamily.put(family, new FamilyFault("deletion reverted", seq));
        } else if (first instanceof Revival revival
                && second instanceof Format format
                && revival.isStruck != format.isStruck) {
            faultsByFamily.put(family, new FamilyFault("format lost", seq));
        } else if (first instanceof Insertion insertion
                && second instanceof Format format
                && format.isStruck
                && format.families.contains(insertion.rightFamily)) {
            faultsByFamily.put(insertion.family, new FamilyFault(GAP_IN_FORMAT, seq));
        }
    }

    /** A user who restores a version has chosen its text. */
    void tolerateKeys(Set<FragmentKey> keys) {
        optionalKeys.addAll(keys);
    }

    /** Returns the faults of {@code head} that need a mark, and that none of {@code conflicts} covers. */
    List<Fault> listMisses(List<Tagged> head, List<OpenConflict> conflicts) {
        String text = Tagged.joinValues(head);
        List<Fault> misses = new ArrayList<>();
        Set<Integer> markedFamilies = new HashSet<>();
        for (Fault fault : listFaults(head)) {
            if (conflicts.stream().anyMatch(conflict -> Schedule.coversFault(text, conflict, fault))) {
                markedFamilies.add(fault.family);
            } else if (!fault.isOptional) {
                misses.add(fault);
            }
        }
        misses.removeIf(fault -> fault.family >= 0 && markedFamilies.contains(fault.family));
        return misses;
    }

    List<Fault> listFaults(List<Tagged> head) {
        List<Fault> faults = new ArrayList<>();
        for (Fragment fragment : TaggedFragments.listFragments(head)) {
            if (!fragment.key().isWord()
                    && !writtenKeys.contains(fragment.key())
                    && separatesTypists(head, fragment, false)) {
                (separatesTypists(head, fragment, true) ? writtenKeys : optionalKeys).add(fragment.key());
            }
            if (!writtenKeys.contains(fragment.key())) {
                faults.add(new Fault(
                        fragment.key().isWord() ? "word" : "triple",
                        fragment.start(),
                        fragment.end(),
                        optionalKeys.contains(fragment.key()),
                        -1));
            }
        }
        Map<Integer, Integer> counts = new HashMap<>();
        head.forEach(character -> counts.merge(character.tag().family, 1, Integer::sum));

        for (int index = 0; index < head.size(); index++) {
            int family = head.get(index).tag().family;
            FamilyFault fault = duplicatedFamilies.contains(family) ? null : faultsByFamily.get(family);
            boolean isDuplicate = counts.getOrDefault(family, 0) > 1 && !acceptedFamilies.contains(family);
            boolean isFormatted = fault != null
                    && fault.reason.equals(GAP_IN_FORMAT)
                    && head.get(index).isStruck();
            if (head.get(index).value() != ' ' && (isDuplicate || (fault != null && !isFormatted))) {
                faults.add(new Fault(
                        isDuplicate || fault == null ? "duplicate" : fault.reason,
                        index,
                        index + 1,
                        false,
                        isDuplicate ? family : -1));
            }
        }
        return faults;
    }

    /** Returns whether a triple has a space or a newline, and two online users have typed in it or in the words beside it. */
    private static boolean separatesTypists(List<Tagged> head, Fragment triple, boolean isOnline) {
        int start = triple.start();
        int end = triple.end();
        if (start > 0
                && head.subList(start, end).stream()
                        .noneMatch(character -> character.isSpace() || Character.isIdeographic(character.value()))) {
            return false;
        }
        long typistCount = head.subList(Math.max(0, start - 1), Math.min(head.size(), end + 1)).stream()
                .filter(character -> isOnline
                        ? character.tag().isTyped && character.tag().isOnline
                        : character.tag().isTyped || character.tag().source != null)
                .map(character -> character.tag().client)
                .distinct()
                .count();
        return typistCount > 1;
    }
}
