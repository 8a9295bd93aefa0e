package dev.lattice.cli.bench;

import dev.lattice.loadgen.generator.LoadGenerator;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.report.ResultMerger;
import java.io.IOException;

/** The load generators of a benchmark. */
interface Generators extends AutoCloseable {
    /** Creates the documents, and returns when every client is open. */
    void openClients() throws IOException, InterruptedException;

    /** Types from the start of {@code clock}, verifies, and returns the merged results. */
    ResultMerger runWorkload(RunClock clock) throws IOException, InterruptedException;

    @Override
    void close() throws IOException;

    /** One generator in this process. */
    record InProcess(LoadGenerator generator) implements Generators {
        @Override
        public void openClients() throws InterruptedException {
            generator.openClients();
            generator.waitUntilOpen();
        }

        @Override
        public ResultMerger runWorkload(RunClock clock) throws InterruptedException {
            return new ResultMerger(generator.runWorkload(clock));
        }

        @Override
        public void close() {
            generator.close();
        }
    }
}
