package dev.lattice.sequencer.shard;

import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes a document that lacks the last part of its restore, and therefore refuses every other request. */
public final class PartialRestores {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartialRestores.class);

    private PartialRestores() {}

    /**
     * Fails retryably while a part is unapplied, since the restore may be running.
     *
     * @param findRefusal receives the head that the parts hold. It is absent unless the document is held or frozen
     * @param onFinished receives false if {@code documentId} has no partial restore
     */
    public static void deleteDocument(
            ServedShards shards,
            String documentId,
            Function<DocumentHead, Optional<Failure>> findRefusal,
            Consumer<Boolean> onFinished,
            Consumer<Failure> onFailure) {
        shards.openForRestore(
                documentId,
                document -> {
                    if (!document.isRestoring() || document.isDeletionCommitted()) {
                        onFinished.accept(false);
                    } else if (!document.isApplied(document.getRecordPosition())) {
                        onFailure.accept(Failures.createRestoring(documentId));
                    } else {
                        deleteIdleDocument(document, findRefusal, () -> onFinished.accept(true), onFailure);
                    }
                },
                onFailure);
    }

    private static void deleteIdleDocument(
            DocumentLog document,
            Function<DocumentHead, Optional<Failure>> findRefusal,
            Runnable onDeleted,
            Consumer<Failure> onFailure) {
        String documentId = document.getDocumentId();
        long recordPosition = document.getRecordPosition();
        Consumer<DocumentHead> onHeadRead = head -> {
            Optional<Failure> refusal =
                    document.getRecordPosition() == recordPosition && document.canAppendRestoration()
                            ? findRefusal.apply(head)
                            : Optional.of(Failures.createRestoring(documentId));
            refusal.ifPresentOrElse(onFailure, () -> {
                LOGGER.info("Deleting the partial restore of document={}", documentId);
                document.appendRecord(new LogRecord.Deletion(documentId));
                document.awaitCommit(onDeleted, onFailure);
            });
        };
        document.getTasks().readCommitted(TaskClass.LOOKUP, DocumentReader::readHead, onHeadRead, onFailure);
    }
}
