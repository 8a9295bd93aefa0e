package dev.lattice.loadgen.position;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientException;
import dev.lattice.client.ClientStatus;
import dev.lattice.client.DocumentClient;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.FullCopy;
import dev.lattice.client.ReceivedEntry;
import dev.lattice.client.Rejection;
import dev.lattice.client.TokenProvider;
import dev.lattice.ot.Delta;
import dev.lattice.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A client that types one run at a time, in letters that no other typist of its room uses. Runs on its event loop. */
final class RunTypist implements DocumentListener {
    private static final int ALPHABET_LENGTH = 26;
    private static final int KEY_COUNT = 12;
    private static final int MAX_START_DELAY_MILLIS = 400;
    private static final int MIN_KEY_INTERVAL_MILLIS = 40;
    private static final int MAX_KEY_INTERVAL_MILLIS = 260;
    private static final int PASTE_LENGTH = 8;

    final DocumentClient client;
    final FullCopy copy = new FullCopy();

    private final EventLoop loop;
    private final RandomGenerator random;
    private final char firstLetter;
    private final List<StringBuilder> runs = new ArrayList<>();
    private int caret;
    private int letterCount;
    private int remainingKeyCount;
    private @Nullable String failure;

    @SuppressWarnings("NullAway") // The client only stores its listener.
    RunTypist(
            ClientEnvironment environment, String documentId, String token, char firstLetter, RandomGenerator random) {
        this.loop = environment.loop();
        this.random = random;
        this.firstLetter = firstLetter;
        client = new DocumentClient(environment, documentId, TokenProvider.fromConstant(token), copy, this);
    }

    /** Puts the caret before the document's final newline, and starts typing there after a random delay. */
    void startRun() {
        caret = client.getLength() - 1;
        runs.add(new StringBuilder());
        remainingKeyCount = KEY_COUNT;
        scheduleKey(random.nextInt(MAX_START_DELAY_MILLIS));
    }

    boolean isTyping() {
        return remainingKeyCount > 0;
    }

    boolean isSaved() {
        return client.getStatus() == ClientStatus.SAVED;
    }

    /** Returns what each run should contribute to the document. */
    List<String> listRuns() {
        return runs.stream().map(StringBuilder::toString).toList();
    }

    /** Returns why the client has stopped or lost edits, or null. */
    @Nullable
    String getFailure() {
        return failure;
    }

    @Override
    public void onEntry(ReceivedEntry entry) {
        // The client's run has already followed the entry, so the index is mapped before it is looked up.
        int indexBeforeInsert = entry.getChange().transformPosition(caret, true);
        caret = client.followsOwnTyping(indexBeforeInsert)
                ? indexBeforeInsert
                : entry.getChange().transformPosition(caret, false);
    }

    @Override
    public void onRejection(Rejection rejection) {
        failure = "an edit was rejected: " + rejection.message();
    }

    @Override
    public void onError(ClientException error) {
        failure = error.getMessage();
    }

    private void scheduleKey(int delayMillis) {
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> {
            if (failure == null) {
                pressKey();
            }
            if (--remainingKeyCount > 0) {
                scheduleKey(random.nextInt(MIN_KEY_INTERVAL_MILLIS, MAX_KEY_INTERVAL_MILLIS));
            }
        });
    }

    private void pressKey() {
        StringBuilder run = runs.get(runs.size() - 1);
        int percentile = random.nextInt(100);
        if (percentile < 15 && !run.isEmpty()) {
            run.setLength(run.length() - 1);
            client.submit(Delta.deleteAt(--caret, 1));
            return;
        }
        String text = percentile >= 95 && !run.isEmpty() ? "\n" : createLetters(percentile >= 90 ? PASTE_LENGTH : 1);
        run.append(text);
        client.submit(Delta.insertAt(caret, text));
        caret += text.length();
    }

    private String createLetters(int count) {
        var letters = new StringBuilder();
        while (letters.length() < count) {
            letters.append((char) (firstLetter + letterCount++ % ALPHABET_LENGTH));
        }
        return letters.toString();
    }
}
