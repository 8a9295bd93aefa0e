package dev.lattice.sequencer.comment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import dev.lattice.store.StoredThread;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every character of these documents is distinct, so a thread's text shows which characters its range covers. */
class AnchorTrackerTest {
    private static final String DOCUMENT_ID = "deal";

    private final List<LogRecord> log = new ArrayList<>();
    private final StringBuilder text = new StringBuilder();
    private final Map<Long, StoredThread> threads = new TreeMap<>();
    private AnchorTracker tracker = new AnchorTracker(Optional.empty());
    private char nextCharacter = '一';

    @ParameterizedTest
    @CsvSource({
        "2, 2, X, cde", "5, 5, X, cde", "3, 3, X, cXde", "2, 5, XY, XY", "2, 3, X, Xde", "4, 5, X, cdX",
        "1, 3, X, de", "4, 6, X, cd", "0, 7, XYZ, ''", "2, 5, '', ''", "0, 2, X, cde", "5, 7, X, cde"
    })
    void takesAReplacementOnlyOfItsOwnText(int start, int end, String inserted, String expectedText) {
        createDocument("abcdefg");
        addThread(2, 5);
        appendEdit(
                "alice",
                Delta.builder()
                        .retain(start)
                        .insert(inserted)
                        .delete(end - start)
                        .build(),
                List.of());
        assertThat(readThreadTexts()).containsExactly(expectedText);
    }

    @Test
    void returnsWithTheUndoOfAReplacementOfTheWholeText() {
        createDocument("abcdefg");
        addThread(2, 5);
        appendEdit("alice", Delta.builder().insert("X").delete(7).build(), List.of());
        appendEdit(
                "alice",
                Delta.builder().insert("abcdefg").delete(1).build(),
                List.of(new Source(0, false, Address.inVersion(1, 0, 7))));
        assertThat(readThreadTexts()).containsExactly("cde");
        assertThat(tracker.hasMovedSince(1, 3)).isTrue();
        assertThat(tracker.hasMovedSince(1, 4)).isFalse();
    }

    @Test
    void staysWithTheOriginalOfACopy() {
        createDocument("abcdefg");
        addThread(2, 5);
        appendEdit("alice", Delta.deleteAt(2, 3), List.of());
        appendEdit("alice", Delta.insertAt(0, "cde"), List.of(new Source(0, true, Address.inVersion(1, 2, 3))));
        assertThat(readThreadTexts()).containsExactly("");
    }

    @Test
    void followsTextThatWasPendingWhenItWasCut() {
        createDocument("ab");
        appendEdit("alice", Delta.insertAt(1, "cde"), List.of());
        addThread(2, 4);
        appendEdit("bob", Delta.insertAt(0, "X"), List.of());
        appendEdit("alice", Delta.deleteAt(2, 3), List.of());
        appendEdit("alice", Delta.insertAt(0, "cde"), List.of(new Source(0, false, new Address(1, 2, "", 0, 3))));
        assertThat(readThreadTexts()).containsExactly("de");
    }

    @ParameterizedTest
    @CsvSource({"alice, 9223372036854775807, true", "bob, 1, true", "bob, 2, false", "bob, 9223372036854775807, false"})
    void followsAnUndeclaredInsertOnlyOfAUserWhoMayKnowTheText(String user, long firstReadableSeq, boolean isFollowed) {
        createDocument("Buyer shall not compete.");
        addThread(6, 23);
        appendEdit("alice", Delta.deleteAt(6, 17), List.of());
        appendEntry(
                user,
                Delta.insertAt(0, "Seller shall not compete; "),
                Declaration.derive(2, 2).withFirstReadableSeq(firstReadableSeq));
        assertThat(readThreadTexts()).containsExactly(isFollowed ? "shall not compete" : "");
    }

    /** Whole threads are cut, pasted, dragged, deleted key by key and brought back, while others type between them. */
    @Test
    void keepsItsCharactersThroughRandomCutsAndUndos() {
        for (long seed = 0; seed < 300; seed++) {
            new AnchorTrackerTest().runSchedule(seed);
        }
    }

    @Test
    void checkpointGivesTheRangesOfAFullReplay() {
        createDocument("abcdefg");
        addThread(2, 5);
        appendEdit("alice", Delta.deleteAt(1, 5), List.of());
        for (int count = 0; count < 10_000; count++) {
            appendEdit("bob", Delta.insertAt(0, "x"), List.of());
        }
        assertThat(readThreadTexts()).containsExactly("");
        tracker = new AnchorTracker(Optional.of(tracker.takeDueCheckpoint().orElseThrow()));
        appendEdit("alice", Delta.insertAt(9, "bcdef"), List.of(new Source(0, false, Address.inVersion(1, 1, 5))));
        assertThat(readThreadTexts()).containsExactly("cde");
        assertThat(tracker.takeDueCheckpoint()).isEmpty();
    }

    private void runSchedule(long seed) {
        var random = new SplittableRandom(seed);
        createDocument(createText(60));
        List<String> quotes = new ArrayList<>();
        for (int start = 2; start < 55; start += 12) {
            int end = start + 1 + random.nextInt(8);
            addThread(start, end);
            quotes.add(text.substring(start, end));
        }
        for (int step = 0; step < 12; step++) {
            String quote = quotes.get(random.nextInt(quotes.size()));
            String passage = quote + (random.nextBoolean() ? "" : createText(2));
            if (passage.length() > quote.length()) {
                appendEdit(
                        "bob",
                        Delta.insertAt(text.indexOf(quote) + quote.length(), passage.substring(quote.length())),
                        List.of());
            }
            if (quotes.stream().filter(passage::contains).count() > 1) {
                continue;
            }
            int start = text.indexOf(passage);
            List<Source> sources = new ArrayList<>();
            int kind = random.nextInt(3);
            if (kind == 0 && start > 0) {
                sources.add(new Source(0, false, Address.inVersion(log.size(), start, passage.length())));
                appendEdit(
                        "alice",
                        Delta.builder()
                                .insert(passage)
                                .retain(start)
                                .delete(passage.length())
                                .build(),
                        sources);
            } else {
                int keyLength = kind == 1 ? 1 : passage.length();
                for (int offset = passage.length() - keyLength; offset >= 0; offset -= keyLength) {
                    int index = text.indexOf(passage.substring(offset, offset + 1));
                    sources.add(0, new Source(offset, false, Address.inVersion(log.size(), index, keyLength)));
                    appendEdit("bob", Delta.insertAt(0, createText(1)), List.of());
                    appendEdit("alice", Delta.deleteAt(index + 1, keyLength), List.of());
                }
                assertThat(readThreadTexts().get(quotes.indexOf(quote)))
                        .as("seed=%d", seed)
                        .isEmpty();
                appendEdit("alice", Delta.insertAt(pickIndexBetweenQuotes(random, quotes), passage), sources);
            }
            tracker = random.nextInt(4) == 0 ? new AnchorTracker(Optional.empty()) : tracker;
            assertThat(readThreadTexts()).as("seed=%d", seed).isEqualTo(quotes);
        }
    }

    private int pickIndexBetweenQuotes(RandomGenerator random, List<String> quotes) {
        return random.ints(0, text.length())
                .filter(index -> quotes.stream().noneMatch(quote -> quote.indexOf(text.charAt(index)) > 0))
                .findFirst()
                .orElseThrow();
    }

    private String createText(int length) {
        var created = new StringBuilder();
        while (created.length() < length) {
            created.append(nextCharacter++);
        }
        return created.toString();
    }

    private void createDocument(String content) {
        text.append(content).append('\n');
        log.add(new LogRecord.Creation(
                DOCUMENT_ID,
                1,
                new Entry("alice", "", 0, 0, DeltaCodec.encode(Delta.insertAt(0, text.toString()))).toBytes()));
    }

    private void addThread(int start, int end) {
        var comment = new Comment(threads.size() + 1, "alice", "Alice", 0, "Why?", false);
        threads.put(
                comment.id(),
                new StoredThread(
                        CommentThread.createThread("", start, end, false, List.of(comment)),
                        log.size(),
                        text.substring(start, end),
                        List.of()));
    }

    private void appendEdit(String user, Delta edit, List<Source> sources) {
        appendEntry(
                user,
                edit,
                Declaration.createPlain(log.size(), log.size(), null)
                        .withReferences(Declaration.References.fromSources(sources)));
    }

    /** The entry's {@code clientSeq} is its {@code seq}. */
    private void appendEntry(String user, Delta edit, Declaration declaration) {
        int index = 0;
        for (Component component : edit.getComponents()) {
            text.replace(index, index + (component.isDelete() ? component.length() : 0), component.text());
            index += component.isDelete() ? 0 : component.length();
        }
        long seq = log.size() + 1L;
        byte[] entry = new Entry(user, "client", seq, 0, DeltaCodec.encode(edit)).toBytes();
        log.add(new LogRecord.Edit(
                DOCUMENT_ID,
                seq,
                entry,
                Schema.INITIAL_VERSION,
                Originals.NONE,
                Provenance.fromDeclaration(declaration),
                false));
    }

    private List<String> readThreadTexts() {
        var reader = new DocumentReader(new StoredDocument(DOCUMENT_ID, value -> () -> value), 0, DOCUMENT_ID, log);
        tracker.advanceAnchors(reader, threads, log.size());
        return threads.values().stream()
                .map(tracker::locateThread)
                .map(thread -> text.substring(thread.start(), thread.end()))
                .toList();
    }
}
