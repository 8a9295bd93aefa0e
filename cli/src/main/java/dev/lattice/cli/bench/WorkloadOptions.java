package dev.lattice.cli.bench;

import dev.lattice.loadgen.workload.WorkloadBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Selects a workload and overrides parts of it. */
final class WorkloadOptions {
    @Parameters(
            arity = "0..1",
            paramLabel = "WORKLOAD",
            completionCandidates = BuiltInNames.class,
            description = "A JSON file, or one of: ${COMPLETION-CANDIDATES}.")
    private @Nullable String nameOrPath;

    @Option(names = "--scale", defaultValue = "1", paramLabel = "X", description = "Multiplies the load.")
    private double scale;

    @Option(names = "--duration", paramLabel = "DURATION", description = "The measured period, such as 30s.")
    private @Nullable Duration duration;

    @Option(names = "--warmup", paramLabel = "DURATION", description = "Typing before the measured period.")
    private @Nullable Duration warmup;

    @Option(
            names = "--document-id",
            paramLabel = "ID",
            description = "A fixed ID for the first group's one document, so that a browser can join.")
    private @Nullable String documentId;

    @Option(
            names = "--characters",
            paramLabel = "N",
            description = "The initial length of the first group's documents.")
    private @Nullable Integer characters;

    @Option(
            names = "--sdk-share",
            paramLabel = "X",
            description = "The share of typists and readers that run on the TypeScript SDK.")
    private @Nullable Double sdkShare;

    @Option(
            names = "--sdk",
            paramLabel = "DIR",
            description = "A checkout whose built SDK they use. Default: this one.")
    private @Nullable Path sdkDirectory;

    @Option(
            names = "--reference-sdk",
            paramLabel = "DIR",
            description = "A checkout whose built SDK runs as many clients again, to compare the CPU per entry.")
    private @Nullable Path referenceSdkDirectory;

    @Option(
            names = "--set",
            paramLabel = "PATH=VALUE",
            description = "Replaces a field after scaling, such as groups.0.typists=500. Repeatable.")
    private Map<String, String> fields = new LinkedHashMap<>();

    WorkloadBuilder createBuilder() {
        if (nameOrPath == null) {
            throw new IllegalArgumentException(
                    "Missing WORKLOAD: a JSON file, or one of " + String.join(", ", new BuiltInNames()));
        }
        WorkloadBuilder builder = new WorkloadBuilder(nameOrPath).applyScale(scale);
        if (duration != null) {
            builder.setField("durationSeconds", Long.toString(duration.toSeconds()));
        }
        if (warmup != null) {
            builder.setField("warmupSeconds", Long.toString(warmup.toSeconds()));
        }
        setIfGiven(builder, "groups.0.documentId", documentId);
        setIfGiven(builder, "groups.0.characters", characters);
        setIfGiven(builder, "sdk.share", sdkShare);
        setIfGiven(builder, "sdk.directory", sdkDirectory);
        setIfGiven(builder, "sdk.referenceDirectory", referenceSdkDirectory);
        fields.forEach(builder::setField);
        return builder;
    }

    private static void setIfGiven(WorkloadBuilder builder, String path, @Nullable Object value) {
        if (value != null) {
            builder.setField(path, value.toString());
        }
    }

    static final class BuiltInNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return WorkloadBuilder.BUILT_IN_NAMES.iterator();
        }
    }
}
