package dev.lattice.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds one document's values: the first in memory, and the rest in a temporary file that has no name on Unix. */
final class SpillFile implements AutoCloseable {
    private static final long MAX_MEMORY_BYTES = 8 << 20;

    private long byteCount;
    private @Nullable FileChannel file;

    /** Returns a function that reads {@code value} until this is closed. */
    Supplier<byte[]> storeValue(byte[] value) {
        byteCount += value.length;
        if (byteCount <= MAX_MEMORY_BYTES) {
            return () -> value;
        }
        try {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile("lattice-verify-", ".tmp"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            FileChannel channel = file;
            long offset = channel.size();
            int length = value.length;
            Channels.newOutputStream(channel.position(offset)).write(value);
            return () -> readValue(channel, offset, length);
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot write a document's history to a temporary file", exception);
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private static byte[] readValue(FileChannel channel, long offset, int length) {
        try {
            return Channels.newInputStream(channel.position(offset)).readNBytes(length);
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read a document's history from a temporary file", exception);
        }
    }
}
