package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.disk.SegmentJournal;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullAndEmptySource;
import org.junit.jupiter.params.provider.ValueSource;

class SequencerDiskTest {
    @TempDir
    Path directory;

    @Test
    void keepsJournalWhenStoreIsMovedAside() throws IOException {
        SequencerDisk disk = SequencerDisk.open(directory);
        disk.journal.appendRecord(7, new byte[] {1});
        disk.store.write(new WriteBatch().put(new byte[] {1}, new byte[] {2}), true);
        closeDisk(disk);
        Path current = directory.resolve("replicas/store/CURRENT");
        Files.delete(current.resolveSibling(Files.readString(current).strip()));
        Files.delete(current.resolveSibling("COPY-" + Files.readString(current).strip()));

        disk = SequencerDisk.open(directory);
        var recordNumbers = new ArrayList<Long>();
        disk.journal.replayRecords((recordNumber, record) -> recordNumbers.add(recordNumber));
        byte[] value = disk.store.get(new byte[] {1});
        closeDisk(disk);
        assertThat(recordNumbers).containsExactly(7L);
        assertThat(value).isNull();
        assertThat(directory).isDirectoryRecursivelyContaining("glob:**/damaged-*/store/*.sst");
    }

    @Test
    void keepsReadableValuesOfDamagedStoreAlsoAfterInterruptedRepair() throws IOException {
        byte[] key = EntryApplier.createKeyPrefix(3);
        Path storeDirectory = directory.resolve("replicas/store");
        SequencerDisk disk = SequencerDisk.open(directory);
        disk.store.write(new WriteBatch().put(key, new byte[] {2}), true);
        closeDisk(disk);
        Files.writeString(storeDirectory.resolve("DAMAGED"), "");

        closeDisk(SequencerDisk.open(directory));
        // The state after a crash between the two renames.
        Files.move(storeDirectory, storeDirectory.resolveSibling("store.salvaged"));
        disk = SequencerDisk.open(directory);
        byte[] value = disk.store.get(key);
        closeDisk(disk);

        assertThat(value).containsExactly(2);
    }

    @Test
    void salvagesRunningStoreOnceCompactionMeetsBadBlock() throws IOException {
        byte[] damagedKey = EntryApplier.createKeyPrefix(1);
        byte[] unsyncedKey = EntryApplier.createKeyPrefix(3);
        byte[] endKey = EntryApplier.createKeyPrefix(4);
        writeBadBlock(damagedKey);
        SequencerDisk disk = SequencerDisk.open(directory);
        KeyValueStore store = disk.store;
        store.write(new WriteBatch().put(EntryApplier.createKeyPrefix(0), new byte[] {0}), false);
        store.write(new WriteBatch().put(unsyncedKey, new byte[] {3}), false);
        KeyValueStore.Snapshot snapshot = store.openSnapshot();
        assertThatThrownBy(() -> store.compactRange(new byte[0], endKey)).isInstanceOf(StorageException.class);

        WriteBatch batch = new WriteBatch().put(endKey, new byte[] {4});
        assertFailsWithoutCorruption(() -> store.write(batch, true));
        store.write(batch, true);

        assertFailsWithoutCorruption(() -> snapshot.get(unsyncedKey));
        snapshot.close();
        store.compactRange(new byte[0], endKey);
        assertThat(store.get(unsyncedKey)).containsExactly(3);
        assertThat(store.hasLostKeys(damagedKey, unsyncedKey)).isTrue();
        closeDisk(disk);
        disk = SequencerDisk.open(directory);
        assertThat(disk.store.get(endKey)).containsExactly(4);
        closeDisk(disk);
        try (var files = Files.newDirectoryStream(directory, "damaged-*")) {
            assertThat(files).hasSize(1);
        }
    }

    private void writeBadBlock(byte[] key) throws IOException {
        var value = new byte[100_000];
        new SplittableRandom(1).nextBytes(value);
        SequencerDisk disk = SequencerDisk.open(directory);
        disk.store.write(new WriteBatch().put(key, value), true);
        closeDisk(disk);
        try (var tables = Files.newDirectoryStream(directory.resolve("replicas/store"), "*.sst")) {
            for (Path table : tables) {
                if (Files.size(table) > value.length) {
                    try (var channel = FileChannel.open(table, StandardOpenOption.WRITE)) {
                        channel.write(ByteBuffer.allocate(16), value.length / 2);
                    }
                }
            }
        }
    }

    private static void assertFailsWithoutCorruption(ThrowingCallable operation) {
        assertThatThrownBy(operation)
                .isInstanceOfSatisfying(
                        StorageException.class,
                        exception -> assertThat(exception.isCorruption()).isFalse());
    }

    @ParameterizedTest
    @NullAndEmptySource
    @ValueSource(strings = {"MANIFEST-999999\n", "damaged", "damaged\n"})
    void keepsValuesIfCurrentFileIsMissingOrDamaged(@Nullable String content) throws IOException {
        SequencerDisk disk = SequencerDisk.open(directory);
        disk.store.write(new WriteBatch().put(new byte[] {1}, new byte[] {2}), true);
        closeDisk(disk);
        Path current = directory.resolve("replicas/store/CURRENT");
        Files.delete(current);
        if (content != null) {
            Files.writeString(current, content);
        }

        disk = SequencerDisk.open(directory);
        byte[] value = disk.store.get(new byte[] {1});
        closeDisk(disk);

        assertThat(value).containsExactly(2);
    }

    @Test
    void salvageNeedsNoMoreSpaceThanTheStoreTakes() throws IOException {
        SequencerDisk disk = SequencerDisk.open(directory);
        var random = new SplittableRandom(1);
        for (int shard = 0; shard < 100; shard++) {
            byte[] text = random.ints(10_000, 0, 2000)
                    .mapToObj(word -> "word" + word)
                    .collect(Collectors.joining(" "))
                    .getBytes(StandardCharsets.UTF_8);
            disk.journal.appendRecord(shard + 1, text);
            disk.store.write(new WriteBatch().put(EntryApplier.createKeyPrefix(shard), text), false);
        }
        disk.store.compactRange(EntryApplier.createKeyPrefix(0), EntryApplier.createKeyPrefix(100));
        closeDisk(disk);
        Files.writeString(directory.resolve("replicas/store/DAMAGED"), "");
        long storeBytes = measureBytes(directory.resolve("replicas/store"));
        long initialBytes = measureBytes(directory);

        closeDisk(SequencerDisk.open(directory));

        assertThat(measureBytes(directory) - initialBytes).isBetween(storeBytes / 2, storeBytes * 11 / 10);
    }

    /** Counts a file with several hard links once. */
    private static long measureBytes(Path root) throws IOException {
        var sizesByFile = new HashMap<Object, Long>();
        try (var paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                var attributes = Files.readAttributes(path, BasicFileAttributes.class);
                sizesByFile.put(attributes.fileKey(), attributes.size());
            }
        }
        return sizesByFile.values().stream().mapToLong(Long::longValue).sum();
    }

    private static void closeDisk(SequencerDisk disk) {
        disk.store.close();
        ((SegmentJournal) disk.journal).close();
        disk.crashMarker.delete();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void crashMarkerIsDeletedOnlyOnceItsClusterDirectoryIsGone() throws IOException {
        Path clusterDirectory = directory.toRealPath().resolve("cluster");
        Path replicaDirectory = Files.createDirectories(clusterDirectory.resolve("sequencer-1/replicas"));
        Path marker = Files.createFile(CrashMarkerFiles.prepareMarkerFile(replicaDirectory));

        FileOperations.deleteTree(clusterDirectory.resolve("sequencer-1"));
        CrashMarkerFiles.deleteOrphanedMarkers();
        assertThat(marker).exists();

        FileOperations.deleteTree(clusterDirectory);
        CrashMarkerFiles.deleteOrphanedMarkers();
        assertThat(marker).doesNotExist();
        assertThat(Files.isSymbolicLink(Path.of(marker + ".directory"))).isFalse();
    }
}
