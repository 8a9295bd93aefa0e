package dev.lattice.sequencer.document;

import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.DocumentTasks;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.DocumentReader;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a query that loads a document's latest content in a class that depends on its size, which only the store knows. */
public final class ContentLoader {
    private ContentLoader() {}

    /** Like {@link DocumentTasks#readCommitted}. A small content is loaded in {@code smallClass}, and any other in {@code largeClass}. */
    public static <T> void loadContent(
            DocumentLog log,
            Job job,
            TaskClass smallClass,
            TaskClass largeClass,
            Function<DocumentReader, T> query,
            Consumer<T> onSuccess,
            Consumer<Failure> onFailure) {
        log.getTasks()
                .readCommitted(
                        job,
                        smallClass,
                        reader -> TaskClass.selectForContent(reader.estimateLoadBytes()) == TaskClass.LOOKUP
                                ? Optional.of(query.apply(reader))
                                : Optional.<T>empty(),
                        result -> result.ifPresentOrElse(
                                onSuccess,
                                () -> log.getTasks().readCommitted(job, largeClass, query, onSuccess, onFailure)),
                        onFailure);
    }
}
