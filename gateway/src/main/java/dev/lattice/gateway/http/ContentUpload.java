package dev.lattice.gateway.http;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Sends the content of a new document to its owner: in one request, or in parts if it is large. */
final class ContentUpload {
    /** The parts in flight, which is the most that an edit of another document can wait behind. */
    private static final int WINDOW_PART_COUNT = 2;

    private final ApiCall call;
    private final ByteChunks content;
    private final StagedContent staged;
    private int nextIndex;

    private ContentUpload(ApiCall call, ByteChunks content) {
        this.call = call;
        this.content = content;
        MessageDigest digest = Sha256.createDigest();
        content.visitChunks(digest::update);
        // With a hash as the ID, a repeated request overwrites the parts that its first attempt left.
        long uploadId = ByteBuffer.wrap(digest.digest()).getLong() >>> 2;
        staged = new StagedContent(uploadId, content.size());
    }

    static CompletableFuture<Committed> createDocument(ApiCall call, ByteChunks content) {
        return content.size() <= DocumentResponse.MAX_UNSPLIT_BYTES
                ? call.requestOwner(
                        new DocumentRequest.Create(
                                call.getGrant().user(),
                                content.joinChunks(),
                                drawCreationId(call),
                                call.getAuthorName()),
                        Committed.class)
                : call.convertInPieces(content.size(), () -> new ContentUpload(call, content))
                        .thenCompose(ContentUpload::uploadParts);
    }

    /** Every reader gets it, in the generation. The owner compares the user and the content itself. */
    private static long drawCreationId(ApiCall call) {
        return Math.max(1, call.createNonce() >>> Integer.SIZE);
    }

    private CompletableFuture<Committed> uploadParts() {
        var completion = new DocumentRequest.CreateFromParts(
                call.getGrant().user(), staged, drawCreationId(call), call.getAuthorName());
        return CompletableFuture.allOf(IntStream.range(0, WINDOW_PART_COUNT)
                        .mapToObj(lane -> sendRemainingParts())
                        .toArray(CompletableFuture[]::new))
                .exceptionallyCompose(failure ->
                        // Only the completion can tell whether this is a repetition of the request that created it.
                        HttpApi.toRefusal(failure).getCode() == ErrorCode.DOCUMENT_EXISTS
                                ? CompletableFuture.completedFuture(null)
                                : CompletableFuture.failedFuture(failure))
                .thenCompose(done -> call.requestBusyOwner(completion, Committed.class));
    }

    private CompletableFuture<Void> sendRemainingParts() {
        if (nextIndex == staged.getPartCount()) {
            return CompletableFuture.completedFuture(null);
        }
        int index = nextIndex++;
        byte[] part = content.copyRange(index * StagedContent.PART_BYTES, StagedContent.PART_BYTES);
        return call.requestBusyOwner(new DocumentRequest.StagePart(staged.uploadId(), index, part), Committed.class)
                .whenComplete((committed, failure) -> {
                    if (failure != null) {
                        nextIndex = staged.getPartCount();
                    }
                })
                .thenCompose(committed -> sendRemainingParts());
    }
}
