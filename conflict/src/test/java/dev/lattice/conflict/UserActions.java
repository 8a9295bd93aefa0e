package dev.lattice.conflict;

import dev.lattice.conflict.SafetyOracle.FamilyEvent;
import dev.lattice.conflict.TaggedFragments.Fragment;
import dev.lattice.conflict.TaggedFragments.FragmentKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Describes one action of a user to the {@link SafetyOracle}, from the screens before and after it. */
record UserActions(String client, long seenSeq, Set<Integer> runFamilies, List<Tagged> before, List<Tagged> after) {
    static Set<FragmentKey> listKeys(List<Tagged> text) {
        return TaggedFragments.listFragments(text).stream().map(Fragment::key).collect(Collectors.toSet());
    }

    /** Returns the new fragments of characters that the user had seen, apart from those that return as they were in {@code oldKeys}. */
    List<FragmentKey> listWrittenKeys(Set<FragmentKey> oldKeys) {
        Set<FragmentKey> beforeKeys = listKeys(before);
        List<FragmentKey> keys = new ArrayList<>();
        for (Fragment fragment : TaggedFragments.listFragments(after)) {
            List<Tagged> characters = after.subList(fragment.start(), fragment.end());
            boolean isOld = beforeKeys.contains(fragment.key())
                    || (oldKeys.contains(fragment.key()) && characters.stream().allMatch(this::isRevived));
            if (!isOld && characters.stream().allMatch(this::isSeen)) {
                keys.add(fragment.key());
            }
        }
        return keys;
    }

    /** Returns what a typist writes without the keys of other typists that have just appeared. */
    List<FragmentKey> listTypedKeys(Set<FragmentKey> oldKeys) {
        var typed = new UserActions(client, seenSeq, runFamilies, removeUnseenKeys(before), removeUnseenKeys(after));
        return typed.listWrittenKeys(oldKeys);
    }

    /** Returns the fragments that have one of {@code dismissed}. */
    List<FragmentKey> listAcceptedKeys(List<Tagged> dismissed) {
        Set<Tagged.Tag> tags = dismissed.stream().map(Tagged::tag).collect(Collectors.toSet());
        return TaggedFragments.listFragments(after).stream()
                .filter(fragment -> after.subList(fragment.start(), fragment.end()).stream()
                        .anyMatch(character -> tags.contains(character.tag())))
                .map(Fragment::key)
                .toList();
    }

    List<FamilyEvent> listEvents(List<Change> changes) {
        List<FamilyEvent> events = new ArrayList<>();
        for (Change change : changes) {
            List<Tagged> result = after.subList(change.resultIndex(), change.getResultEndIndex());
            if (change.isFormat()) {
                Set<Integer> families =
                        result.stream().map(character -> character.tag().family).collect(Collectors.toSet());
                result.forEach(character -> events.add(new FamilyEvent(
                        character.tag().family, new SafetyOracle.Format(character.isStruck(), families))));
                continue;
            }
            before.subList(change.index(), change.getEndIndex())
                    .forEach(character ->
                            events.add(new FamilyEvent(character.tag().family, new SafetyOracle.Deletion())));
            Tagged right = before.get(change.getEndIndex());
            boolean isInLine = change.index() > 0
                    && before.get(change.index() - 1).value() != '\n'
                    && right.value() != '\n'
                    && !Tagged.joinValues(result).contains("\n");
            for (Tagged character : result) {
                int family = character.tag().family;
                if (character.tag().source != null) {
                    events.add(new FamilyEvent(family, new SafetyOracle.Revival(character.isStruck())));
                } else if (isInLine && !character.isSpace() && !character.isStruck()) {
                    events.add(new FamilyEvent(
                            before.get(change.index() - 1).tag().family,
                            new SafetyOracle.Insertion(family, right.tag().family)));
                }
            }
        }
        return events;
    }

    private List<Tagged> removeUnseenKeys(List<Tagged> text) {
        return text.stream()
                .filter(character -> character.value() == '\n' || !isUnseenKey(character.tag()))
                .toList();
    }

    private boolean isUnseenKey(Tagged.Tag tag) {
        return tag.source != null
                ? isUnseenKey(tag.source)
                : tag.isTyped && !tag.client.equals(client) && tag.seq > seenSeq;
    }

    private boolean isSeen(Tagged character) {
        return character.tag().client.equals(client)
                || character.tag().seq <= seenSeq
                || runFamilies.contains(character.tag().family)
                || character.value() == '\n';
    }

    private boolean isRevived(Tagged character) {
        return (character.tag().source != null && SimulatedClient.findTag(before, character) < 0)
                || character.value() == '\n';
    }
}
