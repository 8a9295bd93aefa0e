package dev.lattice.conflict;

import dev.lattice.conflict.SafetyOracle.FamilyEvent;
import dev.lattice.conflict.SafetyOracle.UserAction;
import dev.lattice.conflict.Tagged.Tag;
import dev.lattice.conflict.TaggedFragments.FragmentKey;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A user's editor, with a caret, a clipboard and undo stacks. */
final class SimulatedEditor {
    private static final long RUN_PAUSE_MILLIS = 2000;

    /** A character and, if one exists, its address. */
    private record Located(Tagged character, @Nullable Address address) {}

    private static final class RemovedRun {
        int index;
        final List<Located> characters;

        RemovedRun(int index, List<Located> characters) {
            this.index = index;
            this.characters = characters;
        }
    }

    /** What an undo needs. */
    private static final class Step {
        long seenSeq;
        Set<FragmentKey> oldKeys = Set.of();
        final List<RemovedRun> removedRuns = new ArrayList<>();
        final Set<Tag> insertedTags = new LinkedHashSet<>();
        final Map<Tag, Boolean> previousFormats = new HashMap<>();
        final List<Located> lostInserts = new ArrayList<>();
        final List<Located> lostFormats = new ArrayList<>();
    }

    /** The details of one edit. */
    private final class Intent {
        long seenSeq = client.getSeenSeq();
        boolean isKey;
        Set<Integer> runFamilies = Set.of();
        boolean isContinuation;
        List<Located> sources = List.of();
        Step undoneStep = new Step();
        Set<FragmentKey> oldKeys = Set.of();
        List<Step> stack = undoStack;

        @Nullable
        Address lostNeighbor;

        @Nullable
        OpenConflict dismissed;
    }

    /** {@code families} are those of the characters around its first key. */
    private record Run(long seenSeq, long timeMillis, boolean hasInserted, Set<Integer> families) {}

    final SimulatedClient client;
    final List<Step> undoStack = new ArrayList<>();
    final List<Step> redoStack = new ArrayList<>();

    /** The text after each own edit. */
    final List<String> screens = new ArrayList<>();

    private final SimulatedOwner owner;
    private int caret;
    private @Nullable Run run;
    private @Nullable Step clipboard;
    private @Nullable Address lostNeighbor;

    SimulatedEditor(SimulatedOwner owner, String name) {
        this.owner = owner;
        client = new SimulatedClient(owner, name);
        client.listener = this::handleRemoteEntry;
    }

    String getText() {
        return Tagged.joinValues(client.getScreen());
    }

    private void handleRemoteEntry(LoggedEdit entry, Delta local) {
        for (Change change : Change.listChanges(local)) {
            if (!change.isFormat() && change.index() < caret && caret <= change.getEndIndex()) {
                Tagged character = client.getScreen().get(caret - 1);
                lostNeighbor = character.value() == '\n' ? lostNeighbor : client.locateCharacter(character);
            }
        }
        for (Change change : owner.isChecked ? Change.listChanges(entry.delta()) : List.<Change>of()) {
            for (int index = change.index(); !change.isFormat() && index < change.getEndIndex(); index++) {
                var lost =
                        new Located(owner.getVersion(client.seq).get(index), Address.inVersion(client.seq, index, 1));
                for (Step step : listSteps()) {
                    if (step.insertedTags.contains(lost.character.tag())) {
                        step.lostInserts.add(lost);
                    }
                    if (step.previousFormats.containsKey(lost.character.tag())) {
                        step.lostFormats.add(lost);
                    }
                }
            }
        }
        transformIndexes(local, run != null && run.hasInserted);
    }

    private List<Step> listSteps() {
        return owner.isChecked
                ? Stream.concat(undoStack.stream(), redoStack.stream()).toList()
                : List.of();
    }

    private void transformIndexes(Delta delta, boolean staysBefore) {
        caret = delta.transformPosition(caret, staysBefore);
        listSteps()
                .forEach(step -> step.removedRuns.forEach(
                        removed -> removed.index = delta.transformPosition(removed.index, true)));
    }

    void moveCaret(int index) {
        caret = index;
        run = null;
        lostNeighbor = null;
    }

    /** Replaces {@code deleteCount} characters before the caret by {@code text}. Consecutive keys keep the first one's {@code seenSeq}. */
    void pressKey(String text, int deleteCount) {
        int index = Math.max(0, caret - deleteCount);
        if (text.isEmpty() && index == caret) {
            return;
        }
        var intent = new Intent();
        intent.isKey = true;
        if (run != null && owner.nowMillis - run.timeMillis < RUN_PAUSE_MILLIS) {
            intent.seenSeq = run.seenSeq;
            intent.isContinuation = run.hasInserted && index == caret;
            intent.runFamilies = run.families;
        } else if (owner.isChecked) {
            intent.runFamilies = listSeenFamilies(index, intent.seenSeq);
        }
        intent.lostNeighbor = lostNeighbor != null && lostNeighbor.seq() >= intent.seenSeq ? lostNeighbor : null;
        submitEdit(
                Delta.builder().retain(index).insert(text).delete(caret - index).build(), intent);
        caret = index + text.length();
        run = new Run(intent.seenSeq, owner.nowMillis, !text.isEmpty(), intent.runFamilies);
    }

    /** Returns the families of the seen characters from the space before {@code index} through the space after it. */
    private Set<Integer> listSeenFamilies(int index, long seenSeq) {
        String text = getText();
        int end = text.indexOf(' ', index + 1);
        return client
                .getScreen()
                .subList(Math.max(0, text.lastIndexOf(' ', index - 2)), end < 0 ? text.length() : end + 1)
                .stream()
                .filter(character -> character.tag().seq <= seenSeq)
                .map(character -> character.tag().family)
                .collect(Collectors.toSet());
    }

    void submitEdit(Delta delta) {
        submitEdit(delta, new Intent());
    }

    void replaceRange(int start, int end, String text) {
        submitEdit(
                Delta.builder().retain(start).insert(text).delete(end - start).build());
    }

    void formatRange(int start, int end, boolean isStruck) {
        DeltaBuilder delta = Delta.builder().retain(start);
        getText()
                .substring(start, end)
                .chars()
                .forEach(unit ->
                        delta.retain(1, unit == '\n' ? Attributes.NONE : isStruck ? Tagged.STRUCK : Tagged.UNSTRUCK));
        submitEdit(delta.build());
    }

    void cutRange(int start, int end) {
        client.sealEdits();
        clipboard = submitEdit(Delta.deleteAt(start, end - start), new Intent());
    }

    /** The first paste after a cut declares the cut characters as its source. An opaque client revises them, so none can be derived. */
    void pasteAt(int index) {
        if (clipboard == null) {
            return;
        }
        List<Located> characters = clipboard.removedRuns.get(0).characters;
        var intent = new Intent();
        intent.sources = client.isOpaque ? List.of() : characters;
        intent.oldKeys = clipboard.oldKeys;
        clipboard = null;
        submitEdit(
                insertCharacters(Delta.builder().retain(index), characters)
                        .insert(client.isOpaque ? "X" : "")
                        .build(),
                intent);
    }

    void applyStep(boolean isUndo) {
        List<Step> stack = isUndo ? undoStack : redoStack;
        if (stack.isEmpty()) {
            return;
        }
        Step step = stack.remove(stack.size() - 1);
        List<Tagged> screen = client.getScreen();
        DeltaBuilder delta = Delta.builder();
        List<Located> sources = new ArrayList<>();
        for (int index = 0; index < screen.size(); index++) {
            for (RemovedRun removed : step.removedRuns) {
                if (Math.min(removed.index, screen.size() - 1) == index) {
                    insertCharacters(delta, removed.characters);
                    sources.addAll(removed.characters);
                }
            }
            Tagged character = screen.get(index);
            if (step.insertedTags.contains(character.tag())) {
                delta.delete(1);
            } else {
                retainCharacter(
                        delta, character, step.previousFormats.getOrDefault(character.tag(), character.isStruck()));
            }
        }
        var intent = new Intent();
        intent.seenSeq = step.seenSeq;
        intent.sources = sources;
        intent.undoneStep = step;
        intent.oldKeys = step.oldKeys;
        intent.stack = isUndo ? redoStack : undoStack;
        clipboard = null;
        Step inverse = submitEdit(delta.build(), intent);
        for (Tag tag : inverse.insertedTags) {
            listSteps().stream()
                    .filter(other -> other.insertedTags.remove(tag.source))
                    .forEach(other -> other.insertedTags.add(tag));
        }
    }

    /** Requires that no edit is pending. */
    void restoreVersion(long seq) {
        List<Tagged> screen = client.getScreen();
        List<Tagged> version = owner.getVersion(seq);
        DeltaBuilder delta = Delta.builder();
        List<Located> sources = new ArrayList<>();
        int screenIndex = 0;
        for (int index = 0; index < version.size(); index++) {
            int keptIndex = SimulatedClient.findTag(screen, version.get(index));
            if (keptIndex < 0) {
                sources.add(new Located(version.get(index), Address.inVersion(seq, index, 1)));
                insertCharacters(delta, sources.subList(sources.size() - 1, sources.size()));
            } else {
                retainCharacter(
                        delta.delete(keptIndex - screenIndex),
                        screen.get(keptIndex),
                        version.get(index).isStruck());
                screenIndex = keptIndex + 1;
            }
        }
        var intent = new Intent();
        intent.seenSeq = client.seq;
        intent.sources = sources;
        intent.oldKeys = UserActions.listKeys(version);
        Set<FragmentKey> restoredKeys = new HashSet<>(intent.oldKeys);
        restoredKeys.removeAll(UserActions.listKeys(screen));
        owner.oracle.tolerateKeys(restoredKeys);
        submitEdit(delta.build(), intent);
    }

    /** Requires that the screen is the version of {@code conflict}. A null {@code wording} keeps the text. */
    void resolveConflict(OpenConflict conflict, @Nullable String wording) {
        String passage = getText().substring(conflict.start(), conflict.end());
        String text = wording == null ? passage : wording;
        DeltaBuilder delta = Delta.builder().retain(conflict.start());
        int surplus = passage.length() - text.length();
        if (passage.startsWith(text)) {
            delta.retain(text.length()).delete(surplus);
        } else if (passage.endsWith(text)) {
            delta.delete(surplus);
        } else {
            delta.insert(text).delete(passage.length());
        }
        var intent = new Intent();
        intent.seenSeq = client.seq;
        intent.dismissed = conflict;
        submitEdit(delta.build(), intent);
    }

    private static void retainCharacter(DeltaBuilder delta, Tagged character, boolean isStruck) {
        delta.retain(
                1, isStruck == character.isStruck() ? Attributes.NONE : isStruck ? Tagged.STRUCK : Tagged.UNSTRUCK);
    }

    private static DeltaBuilder insertCharacters(DeltaBuilder delta, List<Located> characters) {
        characters.forEach(located -> delta.insert(
                String.valueOf(located.character.value()),
                located.character.isStruck() ? Tagged.STRUCK : Attributes.NONE));
        return delta;
    }

    private Step submitEdit(Delta delta, Intent intent) {
        List<Tagged> before = client.getScreen();
        List<Tagged> inserted = new ArrayList<>();
        List<Declaration.Source> sources = new ArrayList<>();
        String text = delta.getInsertedText();
        while (inserted.size() < text.length()) {
            char value = text.charAt(inserted.size());
            Located source = intent.sources.isEmpty() ? null : intent.sources.get(inserted.size());
            Address address = source == null ? null : source.address;
            if (address != null) {
                sources.add(new Declaration.Source(inserted.size(), false, address));
            }
            Tag tag = owner.createTag(source == null || address == null ? null : source.character.tag(), client.name);
            // Nothing tells a key from another edit of one new character.
            tag.isTyped = intent.isKey
                    || (text.length() == 1 && address == null && delta.getLengthChange() == 1)
                    || (intent.sources.isEmpty() && replacesOwnKeys(delta, before, intent.seenSeq));
            tag.isOnline = client.isOnline;
            inserted.add(new Tagged(value, source != null && source.character.isStruck(), tag));
        }
        List<Tagged> after = Tagged.applyDelta(before, delta, inserted);
        OpenConflict conflict = intent.dismissed;
        var references = new References(
                sources,
                intent.undoneStep.lostInserts.stream().map(Located::address).toList(),
                intent.undoneStep.lostFormats.stream().map(Located::address).toList(),
                intent.lostNeighbor,
                conflict == null
                        ? List.of()
                        : List.of(new Declaration.Dismissal(
                                conflict.id(),
                                conflict.seq(),
                                new Declaration.Range(conflict.start(), conflict.end() - conflict.start()))),
                List.of());
        if (!references.isEmpty()) {
            client.sealEdits();
        }
        Step step = owner.isChecked ? createStep(delta, before, inserted, intent) : new Step();
        var noAction = new UserAction(intent.seenSeq, List.of(), List.of(), 0, List.of());
        client.submitEdit(
                delta,
                after,
                intent.isContinuation,
                intent.undoneStep.seenSeq > 0,
                references,
                owner.isChecked ? describeAction(delta, before, after, intent) : noAction);
        transformIndexes(delta, true);
        run = null;
        lostNeighbor = null;
        if (owner.isChecked) {
            screens.add(Tagged.joinValues(after));
            pushStep(step, delta, intent);
        }
        return step;
    }

    /** Backspaces and keys that are composed before they are sent give the same entry and declaration, as an input method does. */
    private boolean replacesOwnKeys(Delta delta, List<Tagged> before, long seenSeq) {
        List<Change> changes = Change.listChanges(delta);
        return changes.size() == 1
                && changes.get(0).baseLength() > 0
                && before.subList(changes.get(0).index(), changes.get(0).getEndIndex()).stream()
                        .map(Tagged::tag)
                        .allMatch(tag -> tag.isTyped && tag.client.equals(client.name) && tag.seq > seenSeq);
    }

    private void pushStep(Step step, Delta delta, Intent intent) {
        if (intent.isContinuation && !undoStack.isEmpty()) {
            undoStack.get(undoStack.size() - 1).insertedTags.addAll(step.insertedTags);
        } else if (!delta.isEmpty() || !intent.undoneStep.lostInserts.isEmpty()) {
            intent.stack.add(step);
        }
        if (intent.undoneStep.seenSeq == 0) {
            redoStack.clear();
        }
    }

    private Step createStep(Delta delta, List<Tagged> before, List<Tagged> inserted, Intent intent) {
        var step = new Step();
        step.seenSeq = intent.seenSeq;
        step.oldKeys = UserActions.listKeys(before);
        inserted.forEach(character -> step.insertedTags.add(character.tag()));
        for (Change change : Change.listChanges(delta)) {
            List<Tagged> changed = before.subList(change.index(), change.getEndIndex());
            if (change.isFormat()) {
                changed.forEach(character -> step.previousFormats.put(character.tag(), character.isStruck()));
            } else if (!changed.isEmpty()) {
                step.removedRuns.add(new RemovedRun(
                        change.resultIndex(),
                        changed.stream().map(this::locateCharacter).toList()));
            }
        }
        return step;
    }

    private Located locateCharacter(Tagged character) {
        Address address = client.locateCharacter(character);
        return new Located(character, address.clientSeq() < 0 ? null : address);
    }

    private UserAction describeAction(Delta delta, List<Tagged> before, List<Tagged> after, Intent intent) {
        var actions = new UserActions(client.name, intent.seenSeq, intent.runFamilies, before, after);
        List<FragmentKey> keys = new ArrayList<>();
        if (intent.lostNeighbor == null) {
            keys.addAll(actions.listWrittenKeys(intent.oldKeys));
            keys.addAll(
                    intent.isKey || !intent.sources.isEmpty() || intent.undoneStep.seenSeq > 0
                            ? actions.listTypedKeys(intent.oldKeys)
                            : List.of());
        }
        List<FamilyEvent> events = actions.listEvents(Change.listChanges(delta));
        intent.undoneStep.lostInserts.forEach(
                lost -> events.add(new FamilyEvent(lost.character.tag().family, new SafetyOracle.Deletion())));
        OpenConflict conflict = intent.dismissed;
        if (conflict == null) {
            return new UserAction(intent.seenSeq, keys, events, 0, List.of());
        }
        int[] range = Schedule.widenRange(Tagged.joinValues(before), conflict);
        List<Tagged> dismissed = before.subList(range[0], range[1]).stream()
                .filter(character -> SimulatedClient.findTag(after, character) >= 0)
                .toList();
        keys.addAll(actions.listAcceptedKeys(dismissed));
        return new UserAction(
                intent.seenSeq,
                keys,
                events,
                conflict.seq(),
                dismissed.stream().map(character -> character.tag().family).toList());
    }
}
