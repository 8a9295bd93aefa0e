package dev.lattice.sequencer.document;

import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a query that loads a document's latest content in the {@link TaskClass} for its size, which only the store knows. */
public final class ContentLoader {
    private ContentLoader() {}

    /** Like {@link DocumentLog#readCommitted}. */
    public static <T> void loadContent(
            DocumentLog log, Function<DocumentReader, T> query, Consumer<T> onSuccess, Consumer<Failure> onFailure) {
        log.readCommitted(
                TaskClass.LOOKUP,
                reader -> TaskClass.selectForContent(reader.estimateLoadBytes()) == TaskClass.LOOKUP
                        ? Optional.of(query.apply(reader))
                        : Optional.<T>empty(),
                result -> result.ifPresentOrElse(
                        onSuccess, () -> log.readCommitted(TaskClass.CONTENT, query, onSuccess, onFailure)),
                onFailure);
    }
}
