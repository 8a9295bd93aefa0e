package dev.lattice.sequencer.conflict;

import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import java.lang.ref.SoftReference;

/** Reads versions of one document, each from the previous one if that is not later. */
final class VersionCursor {
    /** The reference is soft, because no budget covers it. */
    private SoftReference<DocumentVersion> lastVersion = new SoftReference<>(null);

    /** Blocks. */
    DocumentText readVersion(DocumentReader reader, long seq) {
        DocumentVersion version = lastVersion.get();
        if (version == null || version.seq() != seq) {
            version = new DocumentVersion(
                    seq,
                    version == null || version.seq() > seq
                            ? reader.readContent(seq)
                            : reader.readLaterContent(seq, version));
            lastVersion = new SoftReference<>(version);
        }
        return new DocumentText(version.content());
    }
}
