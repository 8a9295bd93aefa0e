package dev.lattice.sequencer.comment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Declaration;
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
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadVisibilityTest {
    private static final String DOCUMENT_ID = "deal";

    /** Entry 2 deletes the text at the time 200. A reply whose ID is not {@code changeId} was imported. */
    @ParameterizedTest
    @CsvSource({"300, 2, 2, true", "150, 2, 2, false", "300, 9, 2, false", "300, 2, 3, false"})
    void threadOfThePreviousReleaseIsVisibleAfterALaterReply(
            long replyMillis, long changeId, long firstSeq, boolean isVisible) {
        var thread = CommentThread.createThread(
                CommentThread.SHARED,
                0,
                3,
                false,
                List.of(
                        new Comment(1, "bea", "Bea", 100, "Why?", false),
                        new Comment(2, "bea", "Bea", replyMillis, "Well?", false)));
        List<LogRecord> log = List.of(
                new LogRecord.Creation(DOCUMENT_ID, 1, encodeEntry(0, Delta.insertAt(0, "100 EUR\n"))),
                new LogRecord.Edit(
                        DOCUMENT_ID,
                        2,
                        encodeEntry(200, Delta.deleteAt(0, 3)),
                        Schema.INITIAL_VERSION,
                        Originals.NONE,
                        Provenance.fromDeclaration(Declaration.derive(1, 1)),
                        false),
                new LogRecord.CommentThreads(
                        DOCUMENT_ID, List.of(new StoredThread(thread, 1, "100", List.of(1L, changeId)))));
        var reader = new DocumentReader(new StoredDocument(DOCUMENT_ID, value -> () -> value), 0, DOCUMENT_ID, log);
        var view = new CommentView(reader, 2, new TreeMap<>());

        assertThat(view.advanceSides(List.of(CommentThread.SHARED))).isTrue();
        assertThat(new ThreadVisibility(view, "sam", firstSeq).isVisible(thread))
                .isEqualTo(isVisible);
    }

    private static byte[] encodeEntry(long timeMillis, Delta edit) {
        return new Entry("bea", "client", 1, timeMillis, DeltaCodec.encode(edit)).toBytes();
    }
}
