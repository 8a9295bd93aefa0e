package dev.lattice.sequencer.link;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.ServedShards;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Keeps a request from acting on a {@code seq} that its sender learned in another generation. See journal/generations.md.
 *
 * @param generation the one that the request names, or 0
 * @param isRequired whether the request changes the document at a version that it names
 * @param requiredSeq the only version that an edit or a deletion may follow, or 0. Their handlers compare it as they append
 */
record GenerationCheck(long generation, boolean isRequired, long requiredSeq) {
    static GenerationCheck forRequest(DocumentRequest request, long generation, long requiredSeq) {
        return new GenerationCheck(
                generation,
                request instanceof DocumentRequest.SubmitEdit
                        || request instanceof DocumentRequest.NameVersion
                        || request instanceof DocumentRequest.StoreConflict
                        || (request instanceof DocumentRequest.ChangeComments comments
                                && CommentChange.findAddedSeq(comments.change()).isPresent())
                        || request instanceof DocumentRequest.Freeze,
                requiredSeq);
    }

    boolean canFail() {
        return generation != 0 || isRequired;
    }

    /** Like {@link ServedShards#openExistingDocument}, and fails unless the document passes this check. */
    void openDocument(
            ServedShards shards, String documentId, Consumer<DocumentLog> onOpened, Consumer<Failure> onFailure) {
        shards.openExistingDocument(
                documentId,
                document -> findViolation(document).ifPresentOrElse(onFailure, () -> onOpened.accept(document)),
                onFailure);
    }

    private Optional<Failure> findViolation(DocumentLog document) {
        if (generation != 0 && generation != document.getGeneration()) {
            return Optional.of(Failures.createPermanent(
                    ErrorCode.GENERATION_MISMATCH,
                    "Document %s no longer has generation=%d; read it again"
                            .formatted(document.getDocumentId(), generation)));
        }
        if (generation == 0 && isRequired && document.isShardRecovered()) {
            return Optional.of(Failures.createPermanent(
                    ErrorCode.GENERATION_REQUIRED,
                    "The shard of document " + document.getDocumentId()
                            + " was restored from a backup or recovered by force, so a"
                            + " seq is ambiguous; read the document and pass its Lattice-Generation as ?generation="));
        }
        return Optional.empty();
    }
}
