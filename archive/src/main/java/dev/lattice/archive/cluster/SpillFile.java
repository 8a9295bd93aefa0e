package dev.lattice.archive.cluster;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds values: the first in memory, and the rest in a temporary file that has no name on Unix. */
public final class SpillFile implements AutoCloseable {
    private static final long MAX_MEMORY_BYTES = 8 << 20;

    private long byteCount;
    private @Nullable FileChannel file;

    /** Returns a function that reads {@code value} until this is closed. */
    public synchronized Supplier<byte[]> storeValue(byte[] value) {
        byteCount += value.length;
        if (byteCount <= MAX_MEMORY_BYTES) {
            return () -> value;
        }
        try {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile("lattice-spill-", ".tmp"),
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
            throw new UncheckedIOException(
                    "Cannot write byteCount=%d to a temporary file in java.io.tmpdir=%s: %s"
                            .formatted(byteCount, System.getProperty("java.io.tmpdir"), exception.getMessage()),
                    exception);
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
            var value = ByteBuffer.allocate(length);
            while (value.hasRemaining()) {
                if (channel.read(value, offset + value.position()) < 0) {
                    throw new EOFException("The file ends before offset=" + (offset + length));
                }
            }
            return value.array();
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read from a temporary file", exception);
        }
    }
}
