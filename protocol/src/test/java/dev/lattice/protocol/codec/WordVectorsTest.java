package dev.lattice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.ot.WordBoundaries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WordVectorsTest {
    @Test
    void splitsEveryVectorIntoItsWords() throws IOException {
        for (JsonNode testCase : TestVectors.readCases("words.json")) {
            List<String> expected = new ArrayList<>();
            testCase.required("words").forEach(word -> expected.add(word.textValue()));
            String text = String.join("", expected);
            List<String> actual = new ArrayList<>();
            for (int start = 0, end = 1; end <= text.length(); end++) {
                if (WordBoundaries.isBoundary(text, end)) {
                    actual.add(text.substring(start, end));
                    start = end;
                }
            }

            assertThat(actual).isEqualTo(expected);
        }
    }
}
