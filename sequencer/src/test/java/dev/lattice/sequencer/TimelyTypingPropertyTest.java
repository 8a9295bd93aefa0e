package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two clients that report nothing type at one index, and correct wrong keys. The oracle is the final text. */
class TimelyTypingPropertyTest {
    private static final int SEED_COUNT = 100;
    private static final int STEP_MILLIS = 20;

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private int subscriptionId;

    /** {@code ^} is the caret of both. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            It shall ^pay.  | "promptly " | "always "   | false
            It shall^ pay.  | " promptly" | " always"   | false
            It shall ^pay.  | "then "     | "thus "     | false
            Pay ^250 now.   | "10, "      | "75, "      | false
            Pay ^USD now.   | "10, "      | "75, "      | false
            Pay ^USD now.   | "100 "      | "750 "      | false
            Pay ^USD now.   | "-10% "     | "$7-9 "     | false
            Pay 250^ now.   | " USD"      | " or more"  | false
            Pay 250^ now.   | "k"         | "m"         | true
            ^6. Fees        | "4. "       | "5. "       | false
            Pay 250^ now.   | "00"        | "5"         | true
            Pay ^250 now.   | "10"        | "7"         | true
            The Lessor^ is. | "s"         | "ship"      | true
            It is ^paid.    | "un"        | "pre"       | true
            """)
    void marksOnlyWhatEndsInOneWord(String template, String firstText, String secondText, boolean expectsMark) {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        List<String> failures = new ArrayList<>();
        int checkedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new Random(seed * 7919L);
            String documentId = "contract-" + seed;
            gateway.createDocument(documentId, template.replace("^", "") + "\n");
            subscriptionId = gateway.subscribe(documentId).subscriptionId();
            gateway.messages.clear();
            var first = new Typist("alice", template, firstText, random);
            var second = new Typist("bob", template, secondText, random);
            for (int nowMillis = 0; !first.isFinished() || !second.isFinished(); nowMillis += STEP_MILLIS) {
                first.runStep(nowMillis);
                second.runStep(nowMillis);
                fixture.runForMillis(STEP_MILLIS);
            }
            var conflicts =
                    (DocumentResponse.Conflicts) gateway.call(documentId, new DocumentRequest.ListConflicts(""));
            String text = first.text.toString();
            if (text.equals(template.replace("^", firstText + secondText))
                    || text.equals(template.replace("^", secondText + firstText))) {
                checkedCount++;
                if (conflicts.conflicts().isEmpty() == expectsMark) {
                    failures.add("seed=%d text=%s keys=%s and %s".formatted(seed, text, first.keys, second.keys));
                }
            }
        }
        assertThat(failures).isEmpty();
        assertThat(checkedCount).isGreaterThan(SEED_COUNT / 2);
    }

    private record PendingEdit(Delta delta, boolean continuation) {}

    /** Follows the rules under "Insert ties" in docs/protocol.md. Its latency delays the entries that it receives. */
    private final class Typist {
        private final String user;
        private final StringBuilder text;
        private final StringBuilder keys = new StringBuilder();
        private final int latencyMillis;
        private final int intervalMillis;
        private final List<PendingEdit> pendingEdits = new ArrayList<>();
        private final ArrayDeque<Integer> arrivalMillis = new ArrayDeque<>();
        private int nextKeyMillis;
        private int keyCount;
        private int appliedCount;
        private int caret;
        private int runLength;

        Typist(String user, String template, String typedText, Random random) {
            this.user = user;
            text = new StringBuilder(template.replace("^", ""));
            caret = template.indexOf('^');
            latencyMillis = 60 + random.nextInt(300);
            intervalMillis = 80 + random.nextInt(300);
            nextKeyMillis = random.nextInt(60);
            for (int index = 0; index < typedText.length(); index++) {
                char key = typedText.charAt(index);
                if (random.nextInt(index < 2 ? 3 : 8) == 0) {
                    keys.append(Character.isDigit(key) ? "9<" : "y<");
                }
                keys.append(key);
            }
        }

        boolean isFinished() {
            return keyCount == keys.length()
                    && pendingEdits.isEmpty()
                    && appliedCount == gateway.listStreamedEntries().size();
        }

        void runStep(int nowMillis) {
            List<Entry> entries = gateway.listStreamedEntries();
            while (appliedCount + arrivalMillis.size() < entries.size()) {
                arrivalMillis.add(nowMillis + latencyMillis);
            }
            while (!arrivalMillis.isEmpty() && arrivalMillis.element() <= nowMillis) {
                arrivalMillis.remove();
                applyEntry(entries.get(appliedCount++));
            }
            if (keyCount < keys.length() && nowMillis >= nextKeyMillis) {
                nextKeyMillis = nowMillis + intervalMillis;
                typeKey(keys.charAt(keyCount++));
            }
        }

        private void typeKey(char key) {
            boolean continuation = key != '<' && runLength > 0;
            Delta edit = key == '<' ? Delta.deleteAt(--caret, 1) : Delta.insertAt(caret++, "" + key);
            runLength += edit.getLengthChange();
            applyToText(edit);
            pendingEdits.add(new PendingEdit(edit, continuation));
            gateway.sendMessage(new GatewayMessage.Submit(
                    subscriptionId,
                    1,
                    user,
                    user,
                    keyCount,
                    1 + appliedCount,
                    1,
                    DeltaCodec.encode(edit),
                    continuation,
                    new Originals(new byte[0], 1)));
        }

        private void applyEntry(Entry entry) {
            if (entry.user().equals(user)) {
                pendingEdits.remove(0);
                return;
            }
            Delta change = DeltaCodec.decode(entry.delta());
            for (int index = 0; index < pendingEdits.size(); index++) {
                PendingEdit edit = pendingEdits.get(index);
                pendingEdits.set(
                        index,
                        new PendingEdit(
                                change.transformSubmitted(edit.delta(), edit.continuation()), edit.continuation()));
                change = edit.delta().transformLogged(change, edit.continuation());
            }
            caret = change.transformPosition(caret, runLength > 0);
            applyToText(change);
        }

        private void applyToText(Delta keystroke) {
            int index = keystroke.getStartIndex();
            text.replace(index, index + Math.max(0, -keystroke.getLengthChange()), keystroke.getInsertedText());
        }
    }
}
