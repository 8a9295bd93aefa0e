package dev.lattice.sequencer.comment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import dev.lattice.store.StoredThread;
import dev.lattice.store.ThreadActivity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every character of these documents is distinct, so a thread's text shows which characters its range covers. */
class AnchorTrackerTest {
    private static final String DOCUMENT_ID = "deal";

    private final List<LogRecord> log = new ArrayList<>();
    private final StringBuilder text = new StringBuilder();
    private final Map<Long, StoredThread> threads = new TreeMap<>();
    private AnchorTracker tracker = new AnchorTracker(List.of(), Optional.empty());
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
        assertThat(getAnchor(1).movedSeq).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 4, 5, 7, '', cd",
        "4, 1, 2, 4, '', cd",
        "1, 4, 6, 8, '', dY",
        "4, 1, 0, 2, '', Xb",
        "1, 4, 4, 7, ZZ, bcd",
        "1, 4, 1, 7, '', bcd",
        "1, 4, 1, 3, '', bc"
    })
    void movesToTheCopyThatARepairKeeps(
            int keptIndex, int deletedIndex, int start, int end, String concurrentText, String expectedText) {
        createDocument("XbcdbcdY");
        addThread(start, end);
        if (!concurrentText.isEmpty()) {
            appendEdit("bob", Delta.insertAt(0, concurrentText), List.of());
        }
        var references = new Declaration.References(
                List.of(), List.of(), List.of(Address.inVersion(1, keptIndex, 3)), null, List.of(), List.of());
        appendEntry(
                "alice",
                "repair:1",
                Delta.deleteAt(deletedIndex + concurrentText.length(), 3),
                Declaration.createPlain(1, 1, null).withReferences(references));
        assertThat(readThreadTexts()).containsExactly(expectedText);
        assertThat(getAnchor(1).isAbsentAt(log.size())).isFalse();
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

    @ParameterizedTest
    @CsvSource({"0, 4", "9, 4"})
    void comparesNoGuessWithAQuoteOfWhichAPartWasHidden(int index, int length) {
        createDocument("4.1M is: 4.1M our floor.");
        addThread(0, 24);
        appendEdit("alice", Delta.deleteAt(index, length), List.of());
        appendEdit("sam", Delta.deleteAt(0, 20), List.of());
        appendGuess("sam", 2, Delta.insertAt(0, "4.1M is: 4.1M our floor."));
        assertThat(readThreadTexts()).containsExactly("");
    }

    /** Release 0.5.0 stored such threads, and any editor's insert could confirm their quotes. */
    @Test
    void comparesNothingWithAQuoteThatWasDeletedBeforeItsThreadWasStarted() {
        createDocument("4.1M is our floor.");
        appendEdit("alice", Delta.deleteAt(0, 18), List.of());
        var comment = new Comment(1, "sam", "Sam", 1, "?", false);
        addThread(new StoredThread(
                CommentThread.createThread("", 0, 18, false, List.of(comment)), 1, "4.1M is our floor.", List.of()));
        appendGuess("alice", 1, Delta.insertAt(0, "4.1M is our floor."));
        assertThat(readThreadTexts()).containsExactly("");
    }

    @Test
    void comparesNoSuggestedTextWithAQuote() {
        createDocument("4.1M is our floor.");
        addThread(0, 18);
        appendEdit("alice", Delta.deleteAt(0, 18), List.of());
        appendGuess("alice", 1, Delta.insertAt(0, "4.1M is our floor.", Attributes.of("ins", "a:sam")));
        assertThat(readThreadTexts()).containsExactly("");
    }

    @Test
    void followsAMoveAfterAHiddenChangeBeyondTheQuote() {
        String passage = createText(100);
        createDocument(passage);
        addThread(0, 100);
        appendEdit("alice", Delta.deleteAt(80, 1), List.of());
        appendEdit("sam", Delta.deleteAt(0, 99), List.of());
        appendGuess("sam", Long.MAX_VALUE, Delta.insertAt(0, passage.substring(0, 80)));
        assertThat(readThreadTexts()).containsExactly(passage.substring(0, 80));
    }

    @Test
    void ignoresACheckpointOfThePreviousRelease() {
        createDocument("abcdefg");
        addThread(2, 5);
        appendEdit("alice", Delta.deleteAt(1, 5), List.of());
        byte[] checkpoint = new ByteWriter()
                .writeList(
                        List.of(1),
                        (writer, id) -> writer.writeVarint(id)
                                .writeVarint(2)
                                .writeVarint(0)
                                .writeVarint(1)
                                .writeVarint(0)
                                .writeVarint(2)
                                .writeString("alice"))
                .toByteArray();
        tracker = new AnchorTracker(threads.values(), Optional.of(checkpoint));
        assertThat(readThreadTexts()).containsExactly("");
    }

    @Test
    void knowsTheVersionsThatLackItsText() {
        createDocument("abcdefg");
        addThread(2, 5);
        appendEdit("alice", Delta.deleteAt(2, 1), List.of());
        appendEdit("alice", Delta.deleteAt(1, 4), List.of());
        appendEdit("alice", Delta.insertAt(0, "X"), List.of());
        appendEdit("alice", Delta.insertAt(0, "bdef"), List.of(new Source(0, false, Address.inVersion(2, 1, 4))));
        advanceAnchors();
        tracker = new AnchorTracker(threads.values(), tracker.takeDueCheckpoint(true));
        assertThat(LongStream.rangeClosed(1, 6).filter(getAnchor(1)::isAbsentAt))
                .containsExactly(3L, 4L);
    }

    @Test
    void staysAbsentUntilItsOwnTextReturns() {
        createDocument("abcdefg");
        addThread(2, 5);
        appendEdit("alice", Delta.builder().retain(2).insert("XY").delete(3).build(), List.of());
        appendEdit("alice", Delta.deleteAt(3, 1), List.of());
        appendEdit("alice", Delta.insertAt(3, "Y"), List.of(new Source(0, false, Address.inVersion(2, 3, 1))));
        appendEdit("alice", Delta.deleteAt(1, 4), List.of());
        appendEdit("alice", Delta.insertAt(0, "bXYf"), List.of(new Source(0, false, Address.inVersion(4, 1, 4))));
        assertThat(readThreadTexts()).containsExactly("XY");
        appendEdit(
                "alice",
                Delta.builder().retain(1).insert("cde").delete(2).build(),
                List.of(new Source(0, false, Address.inVersion(1, 2, 3))));
        assertThat(readThreadTexts()).containsExactly("cde");
        assertThat(LongStream.rangeClosed(1, 7).filter(getAnchor(1)::isAbsentAt))
                .containsExactly(2L, 3L, 4L, 5L, 6L);
    }

    @Test
    void followsAnInsertAlthoughItsImportedDateIsAhead() {
        createDocument("4.1M is our floor.");
        addDatedThread(8 * 3_600_000, 1);
        appendEdit("alice", Delta.deleteAt(0, 18), List.of());
        appendGuess("alice", 1, Delta.insertAt(0, "4.1M is our floor."));
        assertThat(readThreadTexts()).containsExactly("4.1M is our floor.");
    }

    /** {@code createdSeq} is 0 in a thread of release 0.5.0. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "3, 1", "3, 2"})
    void followsARestoreOfTextThatWasDeletedBeforeItsThreadWasStarted(long createdSeq, long restoredSeq) {
        createDocument("4.1M is our floor.");
        appendEdit("alice", Delta.insertAt(18, "!"), List.of());
        appendEdit("alice", Delta.deleteAt(0, 19), List.of());
        addDatedThread(1, createdSeq);
        appendRestore("alice", 1, restoredSeq, Delta.insertAt(0, "4.1M is our floor." + (restoredSeq == 1 ? "" : "!")));
        assertThat(readThreadTexts()).containsExactly("4.1M is our floor.");
    }

    @Test
    void comparesNoRestoredGuessWithAQuoteThatWasDeletedBeforeItsThreadWasStarted() {
        createDocument("4.1M is our floor.");
        appendEdit("alice", Delta.deleteAt(0, 18), List.of());
        addDatedThread(0, 2);
        advanceAnchors();
        tracker = new AnchorTracker(threads.values(), tracker.takeDueCheckpoint(true));
        appendGuess("sam", 2, Delta.insertAt(0, "4.1M is our floor."));
        appendEdit("sam", Delta.deleteAt(0, 18), List.of());
        appendRestore("alice", 1, 3, Delta.insertAt(0, "4.1M is our floor."));
        assertThat(readThreadTexts()).containsExactly("");
    }

    /** Only in the first case does a version that sam may read prove to have the quote. */
    @ParameterizedTest
    @CsvSource({"alice, 4.1M, true", "alice, 3.9M, false", "sam, 4.1M, false"})
    void comparesAQuoteAgainOnceItsDeleterHasReturnedIt(String user, String amount, boolean isFollowed) {
        createDocument("4.1M is our floor.");
        addThread(0, 18);
        appendEdit("alice", Delta.deleteAt(0, 18), List.of());
        appendEdit(
                user,
                Delta.insertAt(0, amount + " is our floor."),
                List.of(new Source(0, false, Address.inVersion(1, 0, 18))));
        appendEdit("sam", Delta.deleteAt(0, 18), List.of());
        appendGuess("sam", 3, Delta.insertAt(0, "4.1M is our floor."));
        assertThat(readThreadTexts()).containsExactly(isFollowed ? "4.1M is our floor." : "");
    }

    /** The result does not depend on whether the restored text equals the quote. */
    @ParameterizedTest
    @CsvSource({"4.1M", "3.9M"})
    void returnsWithARestoreOfTheVersionBeforeItsDeletion(String amount) {
        createRetypedThread(amount);
        appendEdit("sam", Delta.deleteAt(0, 18), List.of());
        appendRestore("sam", 2, 2, Delta.insertAt(0, amount + " is our floor."));
        assertThat(readThreadTexts()).containsExactly(amount + " is our floor.");
    }

    @Test
    @ExpectedToFail(
            value = "The quote may be hidden text, and the anchor lacks its range in the restored version",
            withExceptions = AssertionError.class)
    void returnsWithARestoreOfAnEarlierVersionAfterAHiddenChangeOfItsQuote() {
        createRetypedThread("4.1M");
        appendEdit("sam", Delta.insertAt(18, "!"), List.of());
        appendEdit("sam", Delta.deleteAt(0, 19), List.of());
        appendRestore("sam", 2, 2, Delta.insertAt(0, "4.1M is our floor."));
        assertThat(readThreadTexts()).containsExactly("4.1M is our floor.");
    }

    /** Threads start at different versions, and each entry changes both ends of the text. */
    @ParameterizedTest
    @CsvSource({"100, 1000", "1000, 1000", "100, 10000", "1000, 10000", "10000, 100000"})
    void costGrowsWithTheSumOfThreadsAndEntries(int threadCount, int entryCount) {
        createDocument("-" + "abcd".repeat(threadCount) + "-");
        for (int index = 0; index < entryCount; index++) {
            if (index < threadCount) {
                addThread(2 + 4 * index, 4 + 4 * index);
            }
            appendEdit(
                    "bob",
                    Delta.builder()
                            .insert("+")
                            .delete(1)
                            .retain(4 * threadCount)
                            .insert("+")
                            .delete(1)
                            .build(),
                    List.of());
        }
        List<Long> costs = advanceAnchors();
        assertThat(costs.stream().mapToLong(Long::longValue).sum()).isLessThan(10L * entryCount);
        assertThat(readThreadTexts()).containsOnly("bc");
    }

    @ParameterizedTest
    @CsvSource({"100, 10000", "1000, 10000", "100, 100000", "1000, 100000", "10000, 3900000"})
    @Timeout(60)
    void costGrowsWithTheSumOfQuotesAndInsertedText(int threadCount, int insertedLength) {
        createDocument("");
        for (int index = 0; index < threadCount; index++) {
            String quote = "a".repeat(11 + index % 53) + createText(1);
            appendEdit("sam", Delta.insertAt(0, quote), List.of());
            addThread(0, quote.length());
        }
        appendEdit("sam", Delta.deleteAt(0, text.length() - 1), List.of());
        advanceAnchors();
        appendGuess("sam", 1, Delta.insertAt(0, "a".repeat(insertedLength) + "一"));
        assertThat(advanceAnchors()).hasSize(1).allMatch(cost -> cost < 2L * insertedLength + 64L * threadCount);
        assertThat(readThreadTexts()).filteredOn(covered -> !covered.isEmpty()).containsExactly("a".repeat(11) + "一");
    }

    @Test
    void longReplayAndOldSourcesTakeBoundedSlices() {
        createDocument("abcdefg");
        addThread(2, 5);
        for (int count = 0; count < 20_000; count++) {
            appendEdit("bob", Delta.insertAt(7, "x"), List.of());
        }
        appendEdit("alice", Delta.deleteAt(2, 1), List.of());
        for (int count = 0; count < 30; count++) {
            appendEdit("sam", Delta.insertAt(9, "a"), List.of(new Source(0, false, Address.inVersion(1, 0, 1))));
        }
        assertThat(advanceAnchors()).hasSizeGreaterThan(2).allMatch(cost -> cost < 1.2 * WorkSlice.MAX_COST);
        assertThat(readThreadTexts()).containsExactly("de");
    }

    @Test
    @ExpectedToFail(
            value = "Each entry follows its sources through the log on its own",
            withExceptions = AssertionError.class)
    void costGrowsWithTheSumOfSourcesAndTheirAge() {
        createDocument("abcdefg");
        addThread(2, 5);
        for (int count = 0; count < 2_000; count++) {
            appendEdit("bob", Delta.insertAt(7, "x"), List.of());
        }
        appendEdit("alice", Delta.deleteAt(2, 1), List.of());
        for (int count = 0; count < 100; count++) {
            appendEdit("sam", Delta.insertAt(9, "a"), List.of(new Source(0, false, Address.inVersion(1, 0, 1))));
        }
        assertThat(advanceAnchors().stream().mapToLong(Long::longValue).sum()).isLessThan(50L * log.size());
    }

    /** The tree moves anchors together, and a replay of one thread moves it alone. */
    @Test
    void rangeDependsOnNoOtherThread() {
        var random = new SplittableRandom(1);
        createDocument(createText(300));
        for (int step = 0; step < 600; step++) {
            int start = random.nextInt(text.length() - 1);
            int length = Math.min(random.nextInt(8), text.length() - 1 - start);
            if (step % 5 == 0 && length > 0) {
                addThread(start, start + length);
            } else {
                int gap = random.nextInt(text.length() - start - length);
                appendEdit(
                        "bob",
                        Delta.builder()
                                .retain(start)
                                .insert(createText(random.nextInt(5)))
                                .delete(length)
                                .retain(gap)
                                .insert(createText(2))
                                .build(),
                        List.of());
            }
        }
        advanceAnchors();
        AnchorTracker together = tracker;
        for (StoredThread stored : threads.values()) {
            tracker = new AnchorTracker(List.of(stored), Optional.empty());
            advanceAnchors();
            assertThat(together.findAnchor(stored.thread().id()))
                    .usingRecursiveComparison()
                    .ignoringFields("leafIndex")
                    .isEqualTo(getAnchor(stored.thread().id()));
        }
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
        tracker = new AnchorTracker(
                threads.values(), Optional.of(tracker.takeDueCheckpoint(false).orElseThrow()));
        appendEdit("alice", Delta.insertAt(9, "bcdef"), List.of(new Source(0, false, Address.inVersion(1, 1, 5))));
        assertThat(readThreadTexts()).containsExactly("cde");
        assertThat(tracker.takeDueCheckpoint(false)).isEmpty();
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
            tracker = random.nextInt(4) == 0 ? new AnchorTracker(threads.values(), Optional.empty()) : tracker;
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
        addThread(new StoredThread(
                CommentThread.createThread("", start, end, false, List.of(comment)),
                log.size(),
                text.substring(start, Math.min(end, start + 64)),
                List.of()));
    }

    private void addThread(StoredThread stored) {
        threads.put(stored.thread().id(), stored);
        tracker.adoptAnchor(
                new AnchorTracker(List.of(stored), Optional.empty()),
                stored.thread().id());
    }

    /** Adds a thread on the first version, which must be "4.1M is our floor.". Every entry has the time 0. */
    private void addDatedThread(long timeMillis, long createdSeq) {
        var comment = new Comment(1, "sam", "Sam", timeMillis, "?", false);
        var thread = CommentThread.createThread("", 0, 18, false, List.of(comment));
        addThread(new StoredThread(thread, 1, "4.1M is our floor.", List.of())
                .withActivity(new ThreadActivity(createdSeq, createdSeq, 0)));
    }

    private void createRetypedThread(String amount) {
        createDocument("4.1M is our floor.");
        addThread(0, 18);
        appendEdit("alice", Delta.builder().insert(amount).delete(4).build(), List.of());
    }

    private void appendRestore(String user, long firstReadableSeq, long restoredSeq, Delta edit) {
        appendEntry(
                user,
                RestoreClientId.createClientId(restoredSeq, log.size()),
                edit,
                Declaration.derive(log.size(), log.size()).withFirstReadableSeq(firstReadableSeq));
    }

    private void appendEdit(String user, Delta edit, List<Source> sources) {
        appendEntry(
                user,
                edit,
                Declaration.createPlain(log.size(), log.size(), null)
                        .withReferences(Declaration.References.fromSources(sources)));
    }

    private void appendGuess(String user, long firstReadableSeq, Delta edit) {
        appendEntry(user, edit, Declaration.derive(log.size(), log.size()).withFirstReadableSeq(firstReadableSeq));
    }

    private void appendEntry(String user, Delta edit, Declaration declaration) {
        appendEntry(user, "client", edit, declaration);
    }

    /** The entry's {@code clientSeq} is its {@code seq}. */
    private void appendEntry(String user, String clientId, Delta edit, Declaration declaration) {
        int index = 0;
        for (Component component : edit.getComponents()) {
            text.replace(index, index + (component.isDelete() ? component.length() : 0), component.text());
            index += component.isDelete() ? 0 : component.length();
        }
        long seq = log.size() + 1L;
        byte[] entry = new Entry(user, clientId, seq, 0, DeltaCodec.encode(edit)).toBytes();
        log.add(new LogRecord.Edit(
                DOCUMENT_ID,
                seq,
                entry,
                Schema.INITIAL_VERSION,
                Originals.NONE,
                Provenance.fromDeclaration(declaration),
                false));
    }

    private Anchor getAnchor(long threadId) {
        return Objects.requireNonNull(tracker.findAnchor(threadId));
    }

    /** Returns the cost of each slice. */
    private List<Long> advanceAnchors() {
        var reader = new DocumentReader(new StoredDocument(DOCUMENT_ID, value -> () -> value), 0, DOCUMENT_ID, log);
        List<Long> costs = new ArrayList<>();
        for (boolean isCurrent = false; !isCurrent; ) {
            var slice = new WorkSlice();
            isCurrent = tracker.advanceAnchors(reader, log.size(), slice);
            costs.add(slice.getCost());
        }
        return costs;
    }

    private List<String> readThreadTexts() {
        advanceAnchors();
        return threads.keySet().stream()
                .map(this::getAnchor)
                .map(anchor -> text.substring(anchor.start, anchor.end))
                .toList();
    }
}
