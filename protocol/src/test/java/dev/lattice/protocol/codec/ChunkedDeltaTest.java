package dev.lattice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkedDeltaTest {
    private static final List<String> CHARACTERS = List.of("a", "\"", "\\", "\t", "é", "合", "😀");
    private static final List<Attributes> FORMATS = List.of(
            Attributes.NONE, Attributes.of("bold", true), Attributes.of("link", "https://" + "合".repeat(2_000)));

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void decodesAndWritesSameDeltaInSmallPieces(long seed) throws IOException {
        Delta expected = createDelta(new Random(seed));
        var chunks = new ByteChunks.Builder();
        ByteChunks encoded = ByteChunks.wrap(DeltaCodec.encode(expected));
        for (int offset = 0; offset < encoded.size(); offset += 7_001) {
            chunks.appendBytes(encoded.copyRange(offset, 7_001));
        }
        var delta = new ChunkedDelta(chunks.build());

        DeltaBuilder joined = Delta.builder();
        delta.forEach(piece -> {
            assertThat(piece.text().length()).isLessThanOrEqualTo(32 << 10);
            joined.append(piece);
        });
        var mapper = new ObjectMapper();
        var output = new ByteArrayOutputStream();
        try (JsonGenerator json = mapper.createGenerator(output)) {
            DeltaJson.writePieces(json, delta::forEach);
        }

        assertThat(joined.build().equals(expected)).isTrue();
        assertThat(DeltaJson.fromJson(mapper.readTree(output.toByteArray())).equals(expected))
                .isTrue();
    }

    private static Delta createDelta(Random random) {
        DeltaBuilder delta = Delta.builder();
        for (int index = 0; index < 500; index++) {
            var text = new StringBuilder();
            random.ints(1 + random.nextInt(index % 50 == 0 ? 300_000 : 100), 0, CHARACTERS.size())
                    .forEach(characterIndex -> text.append(CHARACTERS.get(characterIndex)));
            delta.insert(text.toString(), FORMATS.get(random.nextInt(FORMATS.size())));
            if (random.nextInt(4) == 0) {
                delta.delete(1 + random.nextInt(100_000)).retain(1 + random.nextInt(100_000));
            }
        }
        return delta.insert("end").build();
    }
}
