package dev.lattice.sequencer.link;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ResumeKeyRecord;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.RecordRestorer;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports the resume key. Gateways order keys by version, so it restores a lost rotation and skips a reused version. */
public final class ResumeKeyWatcher {
    private @Nullable Versioned<ResumeKeyRecord> latest;

    public void start(EventLoop loop, MetadataStore metadata, Consumer<Versioned<ResumeKeyRecord>> listener) {
        var restorer = new RecordRestorer<>(
                loop, metadata, MetadataTable.RESUME_KEYS, ResumeKeyRecord.KEY, this::findReplacement);
        metadata.watchTableWithResets(
                MetadataTable.RESUME_KEYS,
                (key, stored) -> {
                    if (latest == null || stored.version() > latest.version()) {
                        latest = stored;
                        listener.accept(stored);
                    }
                    restorer.handleReport(key, stored);
                },
                restorer::handleReset);
    }

    private Optional<ResumeKeyRecord> findReplacement(@Nullable Versioned<ResumeKeyRecord> stored) {
        if (latest == null || latest.equals(stored)) {
            return Optional.empty();
        }
        if (stored == null || stored.version() < latest.version()) {
            return Optional.of(latest.value());
        }
        return stored.version() == latest.version() ? Optional.of(stored.value()) : Optional.empty();
    }
}
