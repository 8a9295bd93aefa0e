package dev.lattice.log.disk;

import dev.lattice.runtime.storage.CrashMarker;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link CrashMarker} in a memory-mapped file, which must be on a memory file system such as /dev/shm. */
public final class MappedCrashMarker implements CrashMarker {
    private static final Logger LOGGER = LoggerFactory.getLogger(MappedCrashMarker.class);
    private static final int INCARNATION_OFFSET = 0;
    private static final int WRITE_COUNTER_OFFSET = 8;
    private static final int PRESENT_OFFSET = 16;

    private final Path file;
    private final MappedByteBuffer memory;

    public MappedCrashMarker(Path file) throws IOException {
        this.file = file;
        // Every user can create names in a shared memory directory.
        try (var channel = FileChannel.open(
                file,
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS)) {
            memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, PRESENT_OFFSET + 1);
        }
    }

    @Override
    public Optional<Position> readPosition() {
        return memory.get(PRESENT_OFFSET) == 0
                ? Optional.empty()
                : Optional.of(new Position(memory.getLong(INCARNATION_OFFSET), memory.getLong(WRITE_COUNTER_OFFSET)));
    }

    @Override
    public void writePosition(long incarnation, long writeCounter) {
        // A kill between the stores must not pair the new incarnation with the previous one's counter.
        memory.putLong(WRITE_COUNTER_OFFSET, writeCounter);
        VarHandle.storeStoreFence();
        memory.putLong(INCARNATION_OFFSET, incarnation);
        VarHandle.storeStoreFence();
        memory.put(PRESENT_OFFSET, (byte) 1);
    }

    @Override
    public void delete() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException exception) {
            LOGGER.warn("Cannot delete the crash marker file={}", file, exception);
        }
    }
}
