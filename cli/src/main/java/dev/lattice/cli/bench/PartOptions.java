package dev.lattice.cli.bench;

import picocli.CommandLine.Option;

/** Selects one of several processes that share a job. */
final class PartOptions {
    @Option(names = "--index", defaultValue = "0", description = "This process, from 0.")
    int index;

    @Option(names = "--count", defaultValue = "1", description = "The number of processes.")
    int count;

    void validate() {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "--index=%d must be at least 0 and below --count=%d".formatted(index, count));
        }
    }
}
