package dev.lattice.log.rocksdb;

import dev.lattice.runtime.storage.WriteBatch;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes the {@linkplain WriteBatch#putIndependent independent values} of a large batch as a table file of the last level,
 * so that they are compressed once and never compacted. See journal/archive.md.
 */
record TableIngestion(RocksDB database, Options options, Path directory) {
    /** Smaller files would cost more in syncs and open files than they save. */
    private static final long MIN_TABLE_BYTES = 512 << 10;

    /** A crash can leave this file, whose values must not outlast their deletion. */
    static Path getTemporaryFile(Path directory) {
        return directory.resolve("ingestion.tmp");
    }

    /** Returns the mutations of {@code batch} that remain to be written. */
    List<WriteBatch.Mutation> ingestValues(WriteBatch batch) throws RocksDBException {
        List<WriteBatch.Put> values = batch.getMutations().stream()
                .filter(TableIngestion::isIndependent)
                .map(WriteBatch.Put.class::cast)
                .sorted(Comparator.comparing(WriteBatch.Put::key, Arrays::compareUnsigned))
                .toList();
        if (values.stream().mapToLong(put -> put.value().length).sum() < MIN_TABLE_BYTES) {
            return batch.getMutations();
        }
        writeTable(values);
        return batch.getMutations().stream()
                .filter(mutation -> !isIndependent(mutation))
                .toList();
    }

    private void writeTable(List<WriteBatch.Put> values) throws RocksDBException {
        File file = getTemporaryFile(directory).toFile();
        // After a failure, the store may have a link to the earlier file, which must not be overwritten.
        boolean unused = file.delete();
        try (var environmentOptions = new EnvOptions();
                var writer = new SstFileWriter(environmentOptions, options);
                var ingestionOptions = new IngestExternalFileOptions().setMoveFiles(true)) {
            writer.open(file.getPath());
            for (WriteBatch.Put put : values) {
                writer.put(put.key(), put.value());
            }
            writer.finish();
            database.ingestExternalFile(List.of(file.getPath()), ingestionOptions);
        }
    }

    private static boolean isIndependent(WriteBatch.Mutation mutation) {
        return mutation instanceof WriteBatch.Put put && put.isIndependent();
    }
}
