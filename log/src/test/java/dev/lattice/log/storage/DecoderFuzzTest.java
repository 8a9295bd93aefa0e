package dev.lattice.log.storage;

import dev.lattice.log.LogEntry;
import dev.lattice.log.transfer.TransferRequest;
import dev.lattice.log.transfer.TransferResponse;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.testkit.MutationFuzzer;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DecoderFuzzTest {
    private static final LogPosition POSITION = new LogPosition(3, 200);
    private static final EntryBatch BATCH = new EntryBatch(
            POSITION, List.of(new LogEntry(3, 201, new byte[] {1, 2}), new LogEntry(4, 202, new byte[0])));
    private static final ReplicaState STATE = new ReplicaState(4, "node", Verification.VERIFIED, false, POSITION);
    private static final ReplicaSummary SUMMARY = new ReplicaSummary(STATE, POSITION, POSITION, List.of(5));
    private static final Versioned<ShardRecord> RECORD =
            new Versioned<>(new ShardRecord(1, 4, "a", List.of("a", "b"), List.of("c"), 2), 9);

    @Test
    void peerMessagesThrowOnlyMalformedDataException() {
        fuzzMessages(
                PeerRequest::readFrom,
                new PeerRequest.LeaseSet(List.of(new PeerRequest.Lease(1, 4))),
                new PeerRequest.PreVote(RECORD, 200),
                new PeerRequest.Fence(RECORD),
                new PeerRequest.Append(1, 4, 200, 0, BATCH),
                new PeerRequest.CatchUp(1, 4, true));
        fuzzMessages(
                PeerResponse::readFrom,
                new PeerResponse.Vote(1, 4, true, false, SUMMARY, true),
                new PeerResponse.NewerRecord(RECORD),
                new PeerResponse.FenceReply(1, 4, false, SUMMARY),
                new PeerResponse.Ack(1, 4, 202, true));
    }

    @Test
    void transferMessagesThrowOnlyMalformedDataException() {
        fuzzMessages(
                TransferRequest::readFrom,
                new TransferRequest.ReadEntries(1, 200, new LogPrefix(POSITION, 5), POSITION, 2),
                new TransferRequest.ReadChunk(1, 7, new byte[] {1}, true, 2));
        fuzzMessages(
                TransferResponse::readFrom,
                new TransferResponse.Entries(BATCH, 202, 200),
                new TransferResponse.Chunk(
                        7, POSITION, List.of(new KeyValue(new byte[] {1}, new byte[] {2})), true, 5));
    }

    @Test
    void journalOperationsThrowOnlyMalformedDataException() {
        var operations = new ByteWriter();
        JournalFormat.writeIdentity(operations, new DiskIdentity(7, "node", 2, 1));
        JournalFormat.writeState(operations, 1, STATE);
        JournalFormat.writeEntries(operations, 1, BATCH);
        var visitor = new JournalFormat.Visitor() {
            @Override
            public void visitIdentity(DiskIdentity identity) {}

            @Override
            public void visitState(int shard, ReplicaState state) {}

            @Override
            public void visitEntries(int shard, EntryBatch batch) {
                new LogTail().overwriteEntries(batch);
            }
        };

        // Another version byte deliberately stops the node, so it is not mutated.
        MutationFuzzer.fuzzDecoder(
                operations.toByteArray(),
                input -> JournalFormat.readRecord(
                        new ByteWriter()
                                .writeByte(FeatureLevel.HIGHEST)
                                .writeRaw(input)
                                .toByteArray(),
                        visitor),
                List.of(MalformedDataException.class));
    }

    private static void fuzzMessages(Consumer<ByteReader> decoder, Encodable... messages) {
        for (Encodable message : messages) {
            MutationFuzzer.fuzzDecoder(
                    message.toBytes(),
                    input -> decoder.accept(new ByteReader(input)),
                    List.of(MalformedDataException.class));
        }
    }
}
