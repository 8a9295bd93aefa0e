package dev.lattice.store;

import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import java.util.Optional;

/**
 * One stored value of a document. It is copied without being interpreted, so a backup carries any kind of key.
 *
 * @param value keyed without the shard and the document, so that it fits a cluster with another number of shards
 */
public record DocumentValue(String documentId, KeyValue value) {
    /** {@code stored} has a key of a sequencer's store. */
    public static DocumentValue fromStored(KeyValue stored) {
        String documentId = DocumentKeys.parseDocumentId(stored.key());
        byte[] suffix = new DocumentKeys(StoredDocument.SHARD, documentId).removePrefix(stored.key());
        return new DocumentValue(documentId, new KeyValue(suffix, stored.value()));
    }

    /** Returns the document's head if this value holds it. */
    public Optional<DocumentHead> decodeHead() {
        return DocumentKeys.isMetadata(value.key())
                ? Optional.of(DocumentHead.readFrom(StoredFormat.openValue(value.value())))
                : Optional.empty();
    }

    /** Returns whether this value says that only some parts of a restored document are stored. */
    public boolean isRestoringMarker() {
        return DocumentKeys.isRestoringMarker(value.key());
    }

    public boolean isContentPart() {
        return DocumentKeys.isPart(value.key());
    }

    public long countBytes() {
        return value.key().length + (long) value.value().length;
    }
}
