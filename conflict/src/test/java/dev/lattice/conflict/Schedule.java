package dev.lattice.conflict;

import dev.lattice.conflict.SafetyOracle.Fault;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Two to four users who edit a small document at random, with delays and disconnections. */
final class Schedule {
    enum Gesture {
        TYPE_WORD,
        TYPE_IN_WORD,
        TYPE_CLAUSE,
        PRESS_BACKSPACE,
        RETYPE_WORD,
        DELETE_SELECTION,
        PASTE_CLAUSE,
        REPLACE_SELECTION,
        PASTE_REVISION,
        MOVE_SELECTION,
        JOIN_LINES,
        UNDO,
        FORMAT_SELECTION,
        SPLIT_LINE,
        REDO,
        RESTORE,
        RESOLVE,
        TOGGLE_CONNECTION
    }

    enum Profile {
        MIXED(Gesture.TOGGLE_CONNECTION),
        OFFLINE(Gesture.UNDO),
        ONLINE(Gesture.DELETE_SELECTION);

        private final Gesture lastGesture;

        Profile(Gesture lastGesture) {
            this.lastGesture = lastGesture;
        }
    }

    private static final List<Gesture> FREQUENT_GESTURES =
            List.of(Gesture.MOVE_SELECTION, Gesture.UNDO, Gesture.RESOLVE, Gesture.TOGGLE_CONNECTION);
    private static final List<Gesture> OPAQUE_GESTURES = List.of(
            Gesture.DELETE_SELECTION,
            Gesture.PASTE_CLAUSE,
            Gesture.REPLACE_SELECTION,
            Gesture.PASTE_REVISION,
            Gesture.MOVE_SELECTION,
            Gesture.FORMAT_SELECTION);
    private static final List<String> VOCABULARY =
            List.of("the Buyer shall not pay 250 300 USD within 30 days, of notice. Seller may a valid".split(" "));

    final Profile profile;
    final SimulatedOwner owner;
    final List<SimulatedEditor> editors = new ArrayList<>();
    Consumer<String> onGesture = description -> {};
    private final SplittableRandom random;
    private boolean isOpaque;
    private int opaqueCount;

    Schedule(long seed) {
        this(seed, 0);
    }

    /** Each line has {@code extraWordCount} more words. */
    Schedule(long seed, int extraWordCount) {
        random = new SplittableRandom(seed);
        profile = List.of(Profile.MIXED, Profile.MIXED, Profile.OFFLINE, Profile.ONLINE)
                .get((int) (seed % 4));
        owner = new SimulatedOwner(drawText(random, 2 + random.nextInt(5), 2 + random.nextInt(5) + extraWordCount));
        for (int index = 0, count = profile == Profile.OFFLINE ? 2 : 2 + random.nextInt(3); index < count; index++) {
            var editor = new SimulatedEditor(owner, "ABCD".substring(index, index + 1));
            editor.client.delayMillis = drawItem(List.of(0, 50, 200, 700));
            editor.client.windowSize = drawItem(List.of(1, 8));
            editor.client.isOpaque = profile == Profile.MIXED && index > 1 && random.nextInt(3) == 0;
            if (profile == Profile.OFFLINE || (profile == Profile.MIXED && random.nextInt(4) == 0)) {
                editor.client.disconnect(0);
            }
            editors.add(editor);
        }
    }

    static String drawText(SplittableRandom random, int lineCount, int wordCount) {
        var text = new StringBuilder();
        for (int index = 1; index <= lineCount * wordCount; index++) {
            text.append(VOCABULARY.get(random.nextInt(VOCABULARY.size()))).append(index % wordCount == 0 ? '\n' : ' ');
        }
        return text.toString();
    }

    void runSchedule() {
        List<Deque<Runnable>> keyQueues = editors.stream()
                .<Deque<Runnable>>map(editor -> new ArrayDeque<>())
                .toList();
        double probability = drawItem(List.of(0.03, 0.1, 0.3));
        int remainingCount = 2 + random.nextInt(profile == Profile.MIXED ? 20 : 6);
        while (remainingCount > 0 || keyQueues.stream().anyMatch(keys -> !keys.isEmpty())) {
            advanceTime(owner, editors, 150);
            for (int index = 0; index < editors.size(); index++) {
                if (!keyQueues.get(index).isEmpty()) {
                    keyQueues.get(index).removeFirst().run();
                } else if (remainingCount > 0 && random.nextDouble() < probability) {
                    remainingCount--;
                    SimulatedEditor editor = editors.get(index);
                    Gesture gesture = drawGesture(editor);
                    performGesture(gesture, editor, keyQueues.get(index));
                    onGesture.accept("%s %s at seq=%d: %s"
                            .formatted(
                                    editor.client.name,
                                    gesture,
                                    editor.client.seq,
                                    editor.getText().replace('\n', '|')));
                }
            }
        }
        List<SimulatedEditor> order = new ArrayList<>(editors);
        Collections.rotate(order, random.nextInt(order.size()));
        saveEdits(owner, order);
    }

    static void advanceTime(SimulatedOwner owner, List<SimulatedEditor> editors, long durationMillis) {
        for (long endMillis = owner.nowMillis + durationMillis; owner.nowMillis < endMillis; ) {
            owner.nowMillis += 50;
            editors.forEach(editor -> editor.client.exchangeMessages());
        }
    }

    /** Saves the pending edits of one editor after the other, and lets their users see the result. */
    static void saveEdits(SimulatedOwner owner, List<SimulatedEditor> editors) {
        for (SimulatedEditor editor : editors) {
            editor.client.reconnect();
            while (editor.client.hasPendingEdits()) {
                advanceTime(owner, List.of(editor), 50);
            }
        }
        advanceTime(owner, editors, 3000);
    }

    /** Returns the range of {@code conflict} with the spaces and punctuation around it, which a mark omits. */
    static int[] widenRange(String text, OpenConflict conflict) {
        int[] range = {conflict.start(), conflict.end()};
        while (range[0] > 0 && " .,".indexOf(text.charAt(range[0] - 1)) >= 0) {
            range[0]--;
        }
        while (range[1] < text.length() && " .,".indexOf(text.charAt(range[1])) >= 0) {
            range[1]++;
        }
        return range;
    }

    static boolean coversFault(String text, OpenConflict conflict, Fault fault) {
        int[] range = widenRange(text, conflict);
        return fault.start() < range[1] && range[0] < fault.end();
    }

    static String readText(OpenConflict.Wording wording) {
        return DeltaCodec.decode(wording.content()).getInsertedText();
    }

    private Gesture drawGesture(SimulatedEditor editor) {
        List<Gesture> gestures =
                new ArrayList<>(List.of(Gesture.values()).subList(0, profile.lastGesture.ordinal() + 1));
        gestures.addAll(profile == Profile.MIXED ? FREQUENT_GESTURES : List.of());
        return drawItem(editor.client.isOpaque ? OPAQUE_GESTURES : gestures);
    }

    /** Performs the first step of {@code gesture}, and adds the others to {@code keys}. */
    private void performGesture(Gesture gesture, SimulatedEditor editor, Deque<Runnable> keys) {
        String text = editor.getText();
        SimulatedClient client = editor.client;
        isOpaque = client.isOpaque;
        int[] word = drawMatch(text, "\\S+");
        int[] line = drawMatch(text, ".*\n");
        int[] selection = drawSelection(text);
        int index = random.nextInt(text.length());
        switch (gesture) {
            case TYPE_WORD -> typeKeys(editor, keys, word[0], drawWords(1 + random.nextInt(2)) + " ");
            case TYPE_IN_WORD -> typeKeys(editor, keys, index, drawItem(List.of("0", "in", "s", "x\by", " ")));
            case TYPE_CLAUSE -> {
                boolean isAppended = random.nextBoolean();
                typeKeys(
                        editor,
                        keys,
                        isAppended ? text.indexOf('\n', index) : line[0],
                        isAppended ? "\n" + drawWords(2) : drawWords(1) + "\n");
            }
            case PRESS_BACKSPACE ->
                typeKeys(editor, keys, word[1], "\b".repeat(1 + random.nextInt(4)) + drawItem(List.of("", "45")));
            case RETYPE_WORD -> {
                String newWord = drawWords(1);
                typeKeys(editor, keys, word[1], newWord.substring(1));
                editor.pressKey(newWord.substring(0, 1), word[1] - word[0]);
            }
            case DELETE_SELECTION -> editor.replaceRange(selection[0], selection[1], "");
            case PASTE_CLAUSE -> editor.replaceRange(line[0], line[0], drawWords(3) + "\n");
            case REPLACE_SELECTION -> editor.replaceRange(selection[0], selection[1], drawWords(1 + random.nextInt(3)));
            case PASTE_REVISION -> pasteRevision(editor, text, line);
            case MOVE_SELECTION -> moveSelection(editor, keys, selection);
            case JOIN_LINES -> editor.replaceRange(Math.max(0, line[1] - 1), line[1], "");
            case UNDO ->
                keys.addAll(Collections.<Runnable>nCopies(1 + random.nextInt(2), () -> editor.applyStep(true)));
            case FORMAT_SELECTION -> editor.formatRange(selection[0], selection[1], random.nextInt(4) > 0);
            case SPLIT_LINE -> typeKeys(editor, keys, index, "\n");
            case REDO -> keys.addAll(List.of(() -> editor.applyStep(true), () -> {}, () -> editor.applyStep(false)));
            case RESTORE -> {
                if (!client.hasPendingEdits()) {
                    editor.restoreVersion(1 + random.nextLong(client.seq));
                }
            }
            case RESOLVE -> resolveConflict(editor);
            case TOGGLE_CONNECTION -> {
                if (client.isOnline) {
                    client.disconnect(random.nextInt(3));
                } else {
                    client.reconnect();
                }
            }
        }
    }

    static void typeKeys(SimulatedEditor editor, Deque<Runnable> keys, int index, String text) {
        editor.moveCaret(index);
        text.chars()
                .forEach(key -> keys.add(
                        () -> editor.pressKey(key == '\b' ? "" : Character.toString(key), key == '\b' ? 1 : 0)));
    }

    private void pasteRevision(SimulatedEditor editor, String text, int[] line) {
        DeltaBuilder delta = Delta.builder().retain(line[0]);
        for (MatchResult token : listMatches(text.substring(line[0], line[1]), "\\S+|\\s")) {
            if (!token.group().isBlank() && random.nextInt(3) == 0) {
                delta.insert(drawWords(1)).delete(token.group().length());
            } else {
                delta.retain(token.group().length());
            }
        }
        editor.submitEdit(delta.build());
    }

    private void moveSelection(SimulatedEditor editor, Deque<Runnable> keys, int[] selection) {
        if (selection[0] < selection[1]) {
            editor.cutRange(selection[0], selection[1]);
            keys.addAll(Collections.<Runnable>nCopies(random.nextInt(6), () -> {}));
            keys.add(() -> editor.pasteAt(
                    drawItem(listMatches(editor.getText(), drawItem(List.of("(?ms)^.", "\\S+|\n", "(?s)."))))
                            .start()));
        }
    }

    private void resolveConflict(SimulatedEditor editor) {
        List<OpenConflict> conflicts = owner.detector.listConflicts();
        if (editor.client.seq == owner.getHeadSeq() && !editor.client.hasPendingEdits() && !conflicts.isEmpty()) {
            OpenConflict conflict = drawItem(conflicts);
            int index = random.nextInt(conflict.wordings().size() + 1);
            editor.resolveConflict(
                    conflict, index == 0 ? null : readText(conflict.wordings().get(index - 1)));
        }
    }

    private int[] drawSelection(String text) {
        int start = random.nextInt(text.length());
        int kind = random.nextInt(4);
        return kind == 0
                ? new int[] {start, Math.min(text.length() - 1, start + 1 + random.nextInt(20))}
                : drawMatch(text, List.of("\\S+ ?", ".*\n", "(\\S+ ?){1,3}").get(kind - 1));
    }

    /** No match includes the final newline. */
    private int[] drawMatch(String text, String pattern) {
        List<MatchResult> matches = listMatches(text.substring(0, text.length() - 1), pattern);
        MatchResult match = matches.isEmpty() ? null : drawItem(matches);
        return match == null ? new int[2] : new int[] {match.start(), match.end()};
    }

    private static List<MatchResult> listMatches(String text, String pattern) {
        return Pattern.compile(pattern).matcher(text).results().toList();
    }

    /** The words of an opaque client are unique, so that it never inserts by chance what it has deleted. */
    private String drawWords(int count) {
        return drawText(random, 1, count).strip() + (isOpaque ? "X" + opaqueCount++ : "");
    }

    private <T> T drawItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
