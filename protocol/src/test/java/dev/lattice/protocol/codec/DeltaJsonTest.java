package dev.lattice.protocol.codec;

import static dev.lattice.protocol.codec.TestVectors.MAPPER;
import static dev.lattice.protocol.codec.TestVectors.parseOps;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.ErrorCode;
import java.io.IOException;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltaJsonTest {
    @Test
    void writesWhatQuillWritesAsTreeAndAsStream() throws IOException {
        for (JsonNode testCase : TestVectors.readCases("delta-codec.json")) {
            Delta delta = parseOps(testCase, "ops");
            var text = new StringWriter();
            try (JsonGenerator generator = MAPPER.createGenerator(text)) {
                DeltaJson.writeDelta(generator, delta);
            }

            assertThat(DeltaJson.toJson(delta).get("ops")).isEqualTo(testCase.get("ops"));
            assertThat(MAPPER.readTree(text.toString()).get("ops")).isEqualTo(testCase.get("ops"));
        }
    }

    @Test
    void rejectsEveryInvalidEditVectorAndChangesNothing() throws IOException {
        for (JsonNode testCase : TestVectors.readCases("invalid-edits.json")) {
            String name = testCase.required("name").textValue();
            Delta content = Delta.insertAt(0, testCase.required("text").textValue());
            Document document = Document.fromContent(content);

            assertThatThrownBy(() -> document.apply(parseOps(testCase, "ops")), name)
                    .isInstanceOfSatisfying(
                            InvalidDeltaException.class,
                            exception -> assertThat(ErrorCode.valueOf(
                                                    exception.getReason().name())
                                            .getWireName())
                                    .as(name)
                                    .isEqualTo(testCase.required("code").textValue()));
            assertThat(document.toDelta()).isEqualTo(content);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [] | must be an object
            {} | must be an object
            {"ops": null} | must be an object
            {"ops": [], "seq": 1} | no field other than
            {"ops": [1]} | ops[0]: A component must be an object
            {"ops": [{}]} | exactly one of the fields
            {"ops": [{"insert": "a"}, {"delete": 1.5}]} | ops[1]: Field "delete" must be a positive integer
            {"ops": [{"delete": 99999999999}]} | below 2^31
            {"ops": [{"insert": 1}]} | must be a string
            {"ops": [{"insert": "a\\ud83d"}]} | lone surrogate U+D83D at offset=1
            {"ops": [{"insert": "a", "attributes": null}]} | non-empty object
            {"ops": [{"insert": "a", "attributes": {"bold": true, "bold": true}}]} | key=bold appears twice
            {"ops": [{"insert": "a", "attributes": {"link": {"a": 1}}}]} | key=link must be a URL
            """)
    void namesTheCauseOfRejection(String json, String expectedCause) throws IOException {
        try (JsonParser parser = MAPPER.createParser(json)) {
            parser.nextToken();

            assertThatThrownBy(() -> DeltaJson.readDelta(parser))
                    .isInstanceOf(InvalidDeltaException.class)
                    .hasMessageContaining(expectedCause);
        }
    }
}
