package dev.lattice.loadgen.report;

import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.check.DocumentDigest;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.workload.RunPlan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What one generator measured and verified. Its file is gzipped JSON.
 *
 * @param startEpochMillis the time of second 0
 * @param sharedDocuments the documents that have typists on other generators too
 * @param lastApplyMillis when, after second 0, a client last applied an edit of this run
 * @param busiestThreadShare the CPU time of the busiest event loop, as a share of the measured period
 * @param cpuSeconds of the whole process in the measured period
 * @param lateClientCount the clients that were not yet open at second 0
 */
public record GeneratorResult(
        RunPlan plan,
        int generatorIndex,
        long startEpochMillis,
        Measurements measurements,
        Violations violations,
        List<DocumentDigest> sharedDocuments,
        long lastApplyMillis,
        double busiestThreadShare,
        double cpuSeconds,
        int lateClientCount) {
    /** The files of one run share this size; a file that exceeds its share rounds its latencies up more coarsely. */
    private static final int TARGET_TOTAL_BYTES = 40_000_000;

    public static GeneratorResult readFile(Path path) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(path))) {
            return BenchJson.MAPPER.readValue(input, GeneratorResult.class);
        } catch (IOException exception) {
            throw new IOException("Cannot read generator result " + path + ": " + exception, exception);
        }
    }

    /** Returns the content of this result's file. */
    public byte[] toBytes() throws IOException {
        byte[] bytes = encode();
        for (int bits = 5; bits >= 2 && bytes.length > TARGET_TOTAL_BYTES / plan.generatorCount(); bits--) {
            bytes = new GeneratorResult(
                            plan,
                            generatorIndex,
                            startEpochMillis,
                            measurements.reducePrecision(bits),
                            violations,
                            sharedDocuments,
                            lastApplyMillis,
                            busiestThreadShare,
                            cpuSeconds,
                            lateClientCount)
                    .encode();
        }
        return bytes;
    }

    private byte[] encode() throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(bytes)) {
            BenchJson.MAPPER.writeValue(output, this);
        }
        return bytes.toByteArray();
    }
}
