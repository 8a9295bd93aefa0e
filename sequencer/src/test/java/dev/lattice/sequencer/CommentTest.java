package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.comment.CommentChange.Addition;
import dev.lattice.protocol.comment.CommentChange.Removal;
import dev.lattice.protocol.comment.CommentChange.Reply;
import dev.lattice.protocol.comment.CommentChange.Resolution;
import dev.lattice.protocol.comment.CommentChange.Rewrite;
import dev.lattice.protocol.comment.CommentChange.Sharing;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.comment.Commenter;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommentTest {
    private static final String DOCUMENT_ID = "deal";
    private static final Commenter BUYER = new Commenter("bea", "Bea", "buyer", false);
    private static final Commenter SELLER = new Commenter("sam", "Sam", "seller", false);

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private long changeCount;

    @BeforeEach
    void createDocument() {
        fixture.clusterLevel.raiseTo(5);
        gateway.createDocument(DOCUMENT_ID, "Pay 100 😀 now\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedAttemptsChangeNothingAfterFailover(boolean appliesEntries) {
        fixture.log.appliesEntries = appliesEntries;
        List<DocumentRequest> requests = Stream.of(
                        new Addition(1, 4, 7, "Too low", false),
                        new Reply(1, "First"),
                        new Reply(1, "Second"),
                        new Removal(2),
                        new Rewrite(3, "Old"),
                        new Rewrite(3, "New"),
                        new Resolution(1, false),
                        new Resolution(1, true),
                        new Addition(1, 0, 3, "Gone", true),
                        new Removal(9))
                .map(change -> createRequest(BUYER, change))
                .toList();
        requests.forEach(request ->
                assertThat(gateway.call(DOCUMENT_ID, request)).isInstanceOf(DocumentResponse.Comments.class));
        gateway.call(DOCUMENT_ID, createEdit("a", 1, 1, Delta.insertAt(0, "1. ")));
        failOver();

        for (DocumentRequest request : requests) {
            assertThat(gateway.call(DOCUMENT_ID, request)).isInstanceOf(DocumentResponse.Comments.class);
            assertThat(listThreads("buyer")).singleElement().satisfies(thread -> {
                assertThat(thread.comments()).extracting(Comment::text).containsExactly("Too low", "New");
                assertThat(List.of(thread.start(), thread.end(), thread.isResolved(), thread.revision()))
                        .isEqualTo(List.of(7, 10, true, 8L));
            });
        }
    }

    @Test
    void revealsNothingBeforeItsCommit() {
        gateway.subscribe(DOCUMENT_ID);
        fixture.log.commitsEntries = false;
        long requestId = gateway.sendRequest(DOCUMENT_ID, createRequest(BUYER, new Addition(1, 0, 3, "Lost", false)));
        fixture.runForMillis(100);
        assertThat(gateway.hasResponse(requestId)).isFalse();
        assertThat(listThreads("")).isEmpty();

        fixture.log.failOver(0);
        fixture.log.commitsEntries = true;
        assertThat(getErrorCode(gateway.awaitResponse(requestId))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(gateway.listMessages(OwnerMessage.CommentsChanged.class)).isEmpty();
        assertThat(listThreads("")).isEmpty();
    }

    @Test
    void refusesInvalidRangesAndOtherUsersComments() {
        changeThreads(BUYER, new Addition(1, 0, 3, "Shared", false));
        changeThreads(BUYER, new Addition(1, 0, 3, "Private", true));

        assertThat(Stream.of(
                                new Addition(2, 0, 3, "x", false),
                                new Addition(1, 0, 16, "x", false),
                                new Addition(1, 9, 12, "x", false),
                                new Rewrite(1, "x"),
                                new Removal(1),
                                new Reply(2, "x"),
                                new Sharing(2),
                                new Reply(99, "x"))
                        .map(change -> getErrorCode(changeThreads(SELLER, change))))
                .containsExactly(
                        ErrorCode.FUTURE_SEQ,
                        ErrorCode.MALFORMED_REQUEST,
                        ErrorCode.MALFORMED_REQUEST,
                        ErrorCode.FORBIDDEN,
                        ErrorCode.FORBIDDEN,
                        ErrorCode.NOT_FOUND,
                        ErrorCode.NOT_FOUND,
                        ErrorCode.NOT_FOUND);
        changeThreads(new Commenter("root", "Root", "", true), new Removal(1));
        assertThat(listThreads("")).isEmpty();

        gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("signer", 0));
        assertThat(getErrorCode(changeThreads(BUYER, new Reply(2, "x")))).isEqualTo(ErrorCode.DOCUMENT_FROZEN);
        assertThat(listThreads("buyer")).hasSize(1);
    }

    @Test
    void sharedThreadShowsNothingOfItsPrivateChanges() {
        changeThreads(BUYER, new Addition(1, 4, 7, "Offer 90", true));
        changeThreads(BUYER, new Reply(1, "Walk away at 120"));
        changeThreads(BUYER, new Removal(2));
        changeThreads(BUYER, new Sharing(1));

        assertThat(listThreads("buyer"))
                .isEqualTo(listThreads("seller"))
                .singleElement()
                .satisfies(thread -> {
                    assertThat(thread.revision()).isEqualTo(1);
                    assertThat(thread.comments()).extracting(Comment::text).containsExactly("Offer 90");
                });
    }

    @Test
    void threadOnHiddenTextIsVisibleOnceItIsSharedOrRepliedTo() {
        changeThreads(BUYER, new Addition(1, 4, 7, "Resolved", false));
        changeThreads(BUYER, new Addition(1, 4, 7, "Replied", false));
        changeThreads(BUYER, new Addition(1, 4, 7, "Shared", true));
        gateway.call(DOCUMENT_ID, createEdit("a", 1, 1, Delta.deleteAt(4, 3)));
        assertThat(listFirstTexts("sam", 2)).isEmpty();

        changeThreads(BUYER, new Resolution(1, true));
        changeThreads(BUYER, new Reply(2, "See above"));
        changeThreads(BUYER, new Sharing(3));
        changeThreads(BUYER, new Addition(1, 4, 7, "Concurrent", false));
        gateway.call(DOCUMENT_ID, createEdit("a", 2, 2, Delta.insertAt(0, "x")));
        failOver();

        assertThat(listFirstTexts("sam", 2)).containsExactlyInAnyOrder("Replied", "Shared", "Concurrent");
        assertThat(listFirstTexts("sam", 3)).isEmpty();
    }

    @Test
    void userKeepsTheThreadsThatTheyWroteRepliedToOrShared() {
        changeThreads(SELLER, new Addition(1, 4, 7, "Written", false));
        changeThreads(BUYER, new Addition(1, 4, 7, "Replied", false));
        changeThreads(SELLER, new Reply(2, "No"));
        changeThreads(new Commenter("sue", "Sue", "seller", false), new Addition(1, 4, 7, "Shared", true));
        changeThreads(new Commenter("sam", "Sam", "seller", true), new Sharing(4));
        changeThreads(BUYER, new Addition(1, 4, 7, "Hidden", false));
        gateway.call(DOCUMENT_ID, createEdit("a", 1, 1, Delta.deleteAt(4, 3)));
        failOver();

        assertThat(listFirstTexts("sam", 2)).containsExactlyInAnyOrder("Written", "Replied", "Shared");
        assertThat(listFirstTexts("sol", 2)).isEmpty();
        var removal = new DocumentRequest.ChangeComments(SELLER, ++changeCount, new Removal(1).toBytes(), 2);
        assertThat(gateway.call(DOCUMENT_ID, removal)).isInstanceOf(DocumentResponse.Comments.class);
    }

    @Test
    void returnedFileAddsOnlyWhatIsNewAndSharesNothingPrivate() {
        changeThreads(BUYER, new Addition(1, 4, 7, "Too high ", false));
        long sentMillis = listThreads("").get(0).comments().get(0).timeMillis();
        var sent = new Comment(1, "", "Bea", sentMillis / 60_000 * 60_000, "Too high", false);
        var answer = new Comment(1, "", "Sol", 0, "Final", false);
        var note = new Comment(1, "", "Client", 0, "Accept it", false);
        var sharedFile = new CommentChange.Import(
                new ThreadList(
                        1,
                        List.of(
                                CommentThread.createThread(
                                        "", 0, 3, false, List.of(new Comment(1, "", "Sol", 1, "Too high", false))),
                                CommentThread.createThread("", 4, 7, true, List.of(sent, answer)))),
                true);
        var privateFile = new CommentChange.Import(
                new ThreadList(
                        1, List.of(CommentThread.createThread("buyer", 4, 7, false, List.of(sent, answer, note)))),
                false);

        for (CommentChange file : List.of(sharedFile, privateFile, sharedFile, privateFile)) {
            changeThreads(BUYER, file);
        }

        assertThat(listThreads("buyer"))
                .extracting(thread -> thread.side()
                        + thread.isResolved()
                        + thread.comments().stream()
                                .map(comment -> comment.name() + ":" + comment.text())
                                .toList())
                .containsExactlyInAnyOrder(
                        "false[Sol:Too high]", "true[Bea:Too high , Sol:Final]", "buyerfalse[Bea:Accept it]");
    }

    @Test
    void legalHoldKeepsTheTextOfComments() {
        changeThreads(BUYER, new Addition(1, 0, 3, "Evidence", true));
        gateway.call(DOCUMENT_ID, new DocumentRequest.SetHold("counsel", true));

        assertThat(Stream.of(new Rewrite(1, "x"), new Removal(1))
                        .map(change -> getErrorCode(changeThreads(BUYER, change))))
                .containsOnly(ErrorCode.DOCUMENT_HELD);
        assertThat(changeThreads(BUYER, new Reply(1, "More"))).isInstanceOf(DocumentResponse.Comments.class);
        gateway.call(DOCUMENT_ID, new DocumentRequest.SetHold("counsel", false));
        changeThreads(BUYER, new Removal(1));
        assertThat(listThreads("buyer")).isEmpty();
    }

    @Test
    void fullSideLeavesTheOtherQuotasAndCanBeEmptied() {
        String text = "x".repeat(Comment.MAX_TEXT_LENGTH);
        DocumentResponse response;
        do {
            response = changeThreads(BUYER, new Addition(1, 0, 3, text, true));
        } while (response instanceof DocumentResponse.Comments);

        assertThat(getErrorCode(response)).isEqualTo(ErrorCode.DOCUMENT_TOO_LARGE);
        assertThat(listThreads("buyer")).hasSize(261);
        for (CommentChange change : List.of(new Addition(1, 0, 3, text, true), new Addition(1, 0, 3, text, false))) {
            assertThat(changeThreads(SELLER, change)).isInstanceOf(DocumentResponse.Comments.class);
        }
        for (CommentChange change :
                List.of(new Resolution(1, true), new Removal(1), new Addition(1, 0, 3, text, true))) {
            assertThat(changeThreads(BUYER, change)).isInstanceOf(DocumentResponse.Comments.class);
        }
    }

    @Test
    void announcesEachSideToANewSubscriptionAndThenReleasesTheDocument() {
        changeThreads(BUYER, new Addition(1, 0, 3, "Private", true));
        changeThreads(SELLER, new Addition(1, 0, 3, "Private", true));
        fixture.runForMillis(15_000);
        assertThat(fixture.getMetric("open.documents")).isZero();

        failOver();
        gateway.subscribe(DOCUMENT_ID);
        fixture.runForMillis(100);
        assertThat(gateway.listMessages(OwnerMessage.CommentsChanged.class))
                .extracting(OwnerMessage.CommentsChanged::side)
                .containsExactly("buyer", "seller");
    }

    private void failOver() {
        fixture.runForMillis(2_000);
        fixture.log.failOver(0);
    }

    private DocumentRequest createRequest(Commenter commenter, CommentChange change) {
        return new DocumentRequest.ChangeComments(commenter, ++changeCount, change.toBytes());
    }

    private DocumentResponse changeThreads(Commenter commenter, CommentChange change) {
        return gateway.call(DOCUMENT_ID, createRequest(commenter, change));
    }

    private List<String> listFirstTexts(String user, long firstSeq) {
        var request = new DocumentRequest.ListComments("seller", firstSeq, user);
        return ((DocumentResponse.Comments) gateway.call(DOCUMENT_ID, request))
                .decodeList().threads().stream()
                        .map(thread -> thread.comments().get(0).text())
                        .toList();
    }

    private List<CommentThread> listThreads(String side) {
        return ((DocumentResponse.Comments) gateway.call(DOCUMENT_ID, new DocumentRequest.ListComments(side)))
                .decodeList()
                .threads();
    }
}
