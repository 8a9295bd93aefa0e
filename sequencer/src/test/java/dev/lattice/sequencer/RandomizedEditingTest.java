package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RandomizedEditingTest {
    private static final String INITIAL_TEXT = "initial text\n";
    private static final List<String> DOCUMENT_IDS = List.of("first", "second");
    private static final int STEP_COUNT = 1000;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("lattice.seedCount", 150));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void pipelinedClientsConvergeThroughFailoversAndEvictions(int seed) {
        var fixture = new SequencerFixture(seed, seed % 2 == 0 ? SequencerSettings.DEFAULT : createSmallSettings(seed));
        RandomGenerator random = fixture.simulation.getRandom().split();
        fixture.network.setSendBufferBytes(seed % 3 == 0 ? 100 : 1 << 20);
        DOCUMENT_IDS.forEach(documentId -> fixture.gateway.createDocument(documentId, INITIAL_TEXT));
        List<ModelClient> clients = IntStream.range(0, 6)
                .mapToObj(
                        index -> new ModelClient(fixture, DOCUMENT_IDS.get(index / 4), "client-" + index, INITIAL_TEXT))
                .toList();

        for (int step = 0; step < STEP_COUNT; step++) {
            clients.get(random.nextInt(clients.size())).typeEdit(0x4E00 + step);
            clients.get(random.nextInt(clients.size())).advanceClient(random.nextInt(1, 16));
            if (random.nextInt(150) == 0) {
                fixture.log.failOver(random.nextInt(fixture.log.getUncommittedCount() + 1));
            }
            if (random.nextInt(20) == 0) {
                fixture.log.hasQuorum = random.nextInt(4) > 0;
                fixture.log.admitsEntries = random.nextInt(10) > 0;
            }
            fixture.simulation.runFor(Duration.ofNanos(random.nextLong(4_000_000)));
        }
        fixture.log.hasQuorum = true;
        fixture.log.admitsEntries = true;
        for (int round = 0; round < 1000; round++) {
            clients.forEach(client -> client.advanceClient(Integer.MAX_VALUE));
            fixture.runForMillis(5);
        }

        assertDocumentConverged(fixture, DOCUMENT_IDS.get(0), clients.subList(0, 4));
        assertDocumentConverged(fixture, DOCUMENT_IDS.get(1), clients.subList(4, 6));
        assertThat(fixture.getMetric("waiting.bytes")).isZero();
    }

    private static SequencerSettings createSmallSettings(int seed) {
        return new SequencerSettings(seed % 4 == 1 ? 1 : 1 << 20, 100, 24, 150, 12, 1 << 16, 120);
    }

    private static void assertDocumentConverged(
            SequencerFixture fixture, String documentId, List<ModelClient> clients) {
        fixture.log.failOver(0);
        DocumentResponse.Content stored = fixture.gateway.readContent(documentId, 0);
        for (ModelClient client : clients) {
            assertThat(client.isSaved()).isTrue();
            assertThat(client.seq).isEqualTo(stored.seq());
            assertThat(client.content.toDelta()).isEqualTo(DeltaCodec.decode(stored.content()));
        }
        var history = (DocumentResponse.Entries)
                fixture.gateway.call(documentId, new DocumentRequest.ReadEntries(1, STEP_COUNT));
        List<Integer> loggedCharacters = history.entries().stream()
                .map(bytes ->
                        DeltaCodec.decode(Entry.readFrom(new ByteReader(bytes)).delta()))
                .flatMap(delta -> delta.getInsertedText().chars().boxed())
                .sorted()
                .toList();
        assertThat(loggedCharacters)
                .hasSizeGreaterThan(20)
                .isEqualTo(clients.stream()
                        .flatMap(client -> client.typedCharacters.stream())
                        .sorted()
                        .toList());
    }
}
