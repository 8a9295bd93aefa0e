package dev.lattice.conflict;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Runs a scenario of the editors {@code a} and {@code b} and the HTTP caller {@code h}, which are offline between saves. A pattern names
 * the first occurrence of its text, or of the part in braces.
 */
final class Script {
    final SimulatedOwner owner;
    final SimulatedEditor a;
    final SimulatedEditor b;
    final SimulatedEditor h;
    private final List<SimulatedEditor> savingOrder;

    Script(String text, boolean isReversed) {
        owner = new SimulatedOwner(text);
        a = new SimulatedEditor(owner, "a");
        b = new SimulatedEditor(owner, "b");
        h = new SimulatedEditor(owner, "h");
        h.client.isOpaque = true;
        savingOrder = new ArrayList<>(List.of(a, b, h));
        savingOrder.forEach(editor -> editor.client.delayMillis = 120);
        if (isReversed) {
            Collections.reverse(savingOrder);
        }
        save();
    }

    Script save() {
        Schedule.saveEdits(owner, savingOrder);
        savingOrder.forEach(editor -> editor.client.disconnect(0));
        return this;
    }

    /** Saves the conflict between 300 and 500. */
    Script mergeAmounts() {
        return replace(a, "250", "300").replace(b, "250", "500").save();
    }

    String getMergedAmount() {
        return b.getText().contains("300500") ? "300500" : "500300";
    }

    Script replace(SimulatedEditor editor, String pattern, String text) {
        int[] range = findRange(editor, pattern);
        editor.replaceRange(range[0], range[1], text);
        return this;
    }

    Script strike(SimulatedEditor editor, String pattern) {
        int[] range = findRange(editor, pattern);
        editor.formatRange(range[0], range[1], true);
        return this;
    }

    Script cut(SimulatedEditor editor, String pattern) {
        int[] range = findRange(editor, pattern);
        editor.cutRange(range[0], range[1]);
        return this;
    }

    Script paste(SimulatedEditor editor, String pattern) {
        editor.pasteAt(findRange(editor, pattern)[0]);
        return this;
    }

    Script move(SimulatedEditor editor, String source, String target) {
        return cut(editor, source).paste(editor, target);
    }

    Script undo(SimulatedEditor editor) {
        editor.applyStep(true);
        return this;
    }

    Script redo(SimulatedEditor editor) {
        editor.applyStep(false);
        return this;
    }

    Script restore(SimulatedEditor editor, long seq) {
        editor.restoreVersion(seq);
        return this;
    }

    /** Chooses a wording of the first conflict, which must offer it. */
    Script choose(SimulatedEditor editor, String wording) {
        OpenConflict conflict = owner.detector.listConflicts().get(0);
        if (conflict.wordings().stream().map(Schedule::readText).noneMatch(wording::equals)) {
            throw new AssertionError("No wording=%s in result=%s".formatted(wording, formatResult()));
        }
        editor.resolveConflict(conflict, wording);
        return this;
    }

    Script keep(SimulatedEditor editor) {
        editor.resolveConflict(owner.detector.listConflicts().get(0), null);
        return this;
    }

    /** Lets {@code a} and {@code b} type over their patterns at once, while online. */
    Script type(String patternA, String keysA, String patternB, String keysB) {
        Deque<Runnable> queueA = queueKeys(a, patternA, keysA);
        Deque<Runnable> queueB = queueKeys(b, patternB, keysB);
        while (!queueA.isEmpty() || !queueB.isEmpty()) {
            List.of(queueA, queueB).stream()
                    .filter(queue -> !queue.isEmpty())
                    .forEach(queue -> queue.removeFirst().run());
            Schedule.advanceTime(
                    owner, savingOrder.stream().filter(editor -> editor != h).toList(), 200);
        }
        return this;
    }

    Script typeAlone(SimulatedEditor editor, String pattern, String keys) {
        for (Runnable key : queueKeys(editor, pattern, keys)) {
            key.run();
            Schedule.advanceTime(owner, List.of(editor), 200);
        }
        return this;
    }

    private Deque<Runnable> queueKeys(SimulatedEditor editor, String pattern, String keys) {
        Deque<Runnable> queue = new ArrayDeque<>();
        int[] range = findRange(editor, pattern);
        editor.client.reconnect();
        if (range[0] < range[1]) {
            queue.add(() -> editor.pressKey(keys.substring(0, 1), range[1] - range[0]));
        }
        Schedule.typeKeys(editor, queue, range[1], keys.substring(queue.size()));
        return queue;
    }

    /** Returns the text with its conflicts in brackets, and then the wordings of each. */
    String formatResult() {
        var result = new StringBuilder(owner.formatConflicts());
        for (OpenConflict conflict : owner.detector.listConflicts()) {
            result.append(conflict.wordings().stream()
                    .map(wording ->
                            wording.user() + "='" + Schedule.readText(wording).replace('\n', '|') + "'")
                    .sorted()
                    .collect(Collectors.joining(" ", " (", ")")));
        }
        return result.toString();
    }

    private static int[] findRange(SimulatedEditor editor, String pattern) {
        String text = pattern.replace("{", "").replace("}", "");
        int index = editor.getText().indexOf(text);
        if (index < 0) {
            throw new AssertionError("pattern=%s is not in text=%s".formatted(pattern, editor.getText()));
        }
        return pattern.contains("{")
                ? new int[] {index + pattern.indexOf('{'), index + pattern.indexOf('}') - 1}
                : new int[] {index, index + text.length()};
    }
}
