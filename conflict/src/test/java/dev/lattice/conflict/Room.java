package dev.lattice.conflict;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Typists who each press five keys a second, 25 ms from the owner, and never resolve a conflict. */
final class Room {
    private Room() {}

    /** Most keys insert. One in ten is a Backspace, and while the text is longer than at first, one in five deletes a random word. */
    static MemoryLog createLog(int typistCount, int characterCount, int durationSeconds) {
        return createLog(typistCount, characterCount, durationSeconds, durationSeconds);
    }

    /** Each typist moves its caret every {@code runSeconds}, unless that is the whole duration. */
    static MemoryLog createLog(int typistCount, int characterCount, int durationSeconds, int runSeconds) {
        var random = new SplittableRandom(1);
        var owner = new SimulatedOwner(Schedule.drawText(random, characterCount / 280, 60));
        owner.isChecked = false;
        int initialLength = owner.log.getLength();
        List<SimulatedEditor> editors = new ArrayList<>();
        for (int index = 0; index < typistCount; index++) {
            editors.add(new SimulatedEditor(owner, "user" + index));
            editors.get(index).client.delayMillis = 25;
            editors.get(index).moveCaret(owner.log.getText().lastIndexOf(' ', random.nextInt(initialLength)) + 1);
        }
        while (owner.nowMillis < durationSeconds * 1000L) {
            Schedule.advanceTime(owner, editors, 50);
            for (SimulatedEditor editor : editors) {
                if (runSeconds < durationSeconds && owner.nowMillis % (runSeconds * 1000L) == 0) {
                    editor.moveCaret(random.nextInt(initialLength / 10));
                }
                if (random.nextInt(4) == 0) {
                    pressKey(editor, random, owner.log.getLength() > initialLength);
                }
            }
        }
        return owner.log;
    }

    /** Each typist has one edit in flight for up to a second, and jumps before every eighth key, so many edits have distant changes. */
    static MemoryLog createLaggingLog(long seed, int typistCount, int characterCount, int durationSeconds) {
        var random = new SplittableRandom(seed);
        var owner = new SimulatedOwner(Schedule.drawText(random, characterCount / 280, 60));
        owner.isChecked = false;
        List<SimulatedEditor> editors = new ArrayList<>();
        for (int index = 0; index < typistCount; index++) {
            editors.add(new SimulatedEditor(owner, "user" + index));
            editors.get(index).client.delayMillis = random.nextInt(100, 500);
            editors.get(index).client.windowSize = 1;
        }
        while (owner.nowMillis < durationSeconds * 1000L) {
            Schedule.advanceTime(owner, editors, 50);
            for (SimulatedEditor editor : editors) {
                if (owner.nowMillis == 50 || random.nextInt(32) == 0) {
                    editor.moveCaret(random.nextInt(editor.getText().length()));
                }
                if (random.nextInt(4) == 0) {
                    pressKey(editor, random, false);
                }
            }
        }
        return owner.log;
    }

    private static void pressKey(SimulatedEditor editor, SplittableRandom random, boolean hasGrown) {
        int kind = random.nextInt(10);
        if (kind == 0) {
            editor.pressKey("", 1);
        } else if (kind <= 2 && hasGrown) {
            String text = editor.getText();
            int start = text.lastIndexOf(' ', random.nextInt(text.length())) + 1;
            int end = Math.max(start, text.indexOf(' ', start) + 1);
            editor.moveCaret(end);
            editor.pressKey("", end - start);
        } else {
            editor.pressKey(random.nextInt(6) == 0 ? " " : "e", 0);
        }
    }
}
