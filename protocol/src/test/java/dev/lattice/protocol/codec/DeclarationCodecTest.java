package dev.lattice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.Dismissal;
import dev.lattice.protocol.Declaration.Range;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.ReadableVersions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class DeclarationCodecTest {
    @Test
    void encodesAndDecodesEveryVector() throws IOException {
        for (JsonNode testCase : TestVectors.readCases("declarations.json")) {
            var references = new References(
                    parseList(
                            testCase.path("sources"),
                            node -> new Source(
                                    node.get("insertOffset").asInt(),
                                    node.get("isCopy").asBoolean(),
                                    parseAddress(node.get("address")))),
                    parseList(testCase.path("lostRemovals"), DeclarationCodecTest::parseAddress),
                    parseList(testCase.path("lostFormats"), DeclarationCodecTest::parseAddress),
                    testCase.has("lostNeighbor") ? parseAddress(testCase.get("lostNeighbor")) : null,
                    parseList(
                            testCase.path("dismissals"),
                            node -> new Dismissal(
                                    Long.parseLong(node.get("conflictId").asText()),
                                    node.get("marksSeq").asLong(),
                                    parseRange(node))),
                    parseList(testCase.path("markedRanges"), DeclarationCodecTest::parseRange));
            byte[] outline =
                    testCase.has("outline") ? OutlineCodec.encode(TestVectors.parseOps(testCase, "outline")) : null;
            Declaration declaration = Declaration.createPlain(
                            testCase.get("screenSeq").asLong(),
                            testCase.get("seenSeq").asLong(),
                            outline)
                    .withReferences(references);
            byte[] expected = HexFormat.of().parseHex(testCase.get("hex").asText());

            assertThat(declaration.encode()).isEqualTo(expected);
            assertThat(Declaration.decode(expected).references()).isEqualTo(references);
            assertThat(Declaration.decode(expected)).isEqualTo(declaration);
            for (int length = 0; length < expected.length; length++) {
                byte[] truncated = Arrays.copyOf(expected, length);
                assertThatThrownBy(() -> Declaration.decode(truncated)).isInstanceOf(MalformedDataException.class);
            }
        }
    }

    @Test
    void rejectsAListOverTheLimit() {
        var source = new Source(0, false, Address.inVersion(1, 0, 1));
        byte[] encoded = Declaration.createPlain(1, 1, null)
                .withReferences(References.fromSources(Collections.nCopies(DeclarationCodec.MAX_LIST_SIZE + 1, source)))
                .encode();

        assertThatThrownBy(() -> Declaration.decode(encoded)).hasMessageContaining("size=65537");
    }

    @Test
    void logsWhatTheOwnerKnowsInsteadOfWhatTheClientClaims() {
        var claimed = new Declaration(9, 5, null, false, false, false, true, 1, true, References.NONE);
        Delta submitted = Delta.insertAt(3, "x");

        Declaration logged = Declaration.decode(
                claimed.toLogged(submitted, Delta.insertAt(4, "x"), false, ReadableVersions.startAt(7))
                        .encode());

        assertThat(logged.outline()).isEqualTo(OutlineCodec.encode(submitted));
        assertThat(logged.isContinuation()).isFalse();
        assertThat(logged.firstReadableSeq()).isEqualTo(7);
        assertThat(claimed.toLogged(submitted, submitted, false, ReadableVersions.startAt(5)))
                .isEqualTo(Declaration.createPlain(9, 5, null));
    }

    private static <T> List<T> parseList(JsonNode array, Function<JsonNode, T> parseElement) {
        List<T> elements = new ArrayList<>();
        array.forEach(node -> elements.add(parseElement.apply(node)));
        return elements;
    }

    private static Address parseAddress(JsonNode node) {
        return new Address(
                node.get("seq").asLong(),
                node.get("clientSeq").asLong(),
                node.get("clientId").asText(),
                node.get("index").asInt(),
                node.get("length").asInt());
    }

    private static Range parseRange(JsonNode node) {
        return new Range(node.get("index").asInt(), node.get("length").asInt());
    }
}
