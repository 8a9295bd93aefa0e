package dev.lattice.gateway.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.DeltaCodec;
import org.junit.jupiter.api.Test;

class ContentDigestTest {
    /** The expected hash comes from Python, for the canonical JSON of RFC 8785. */
    @Test
    void hashesDocumentedCanonicalForm() {
        Delta content = Delta.builder()
                .insert(
                        "\"€\"\t\\😀",
                        Attributes.of("link", "https://example.com/").with("bold", true))
                .insert("\n", Attributes.of("indent", 2).with("block", "ordered"))
                .insert("end\n")
                .build();

        assertThat(DocumentExportTest.renderFile(ExportFormat.JSON, content)).isEqualTo("""
                {"ops":[{"attributes":{"bold":true,"link":"https://example.com/"},"insert":"\\"€\\"\\t\\\\😀"},\
                {"attributes":{"block":"ordered","indent":2},"insert":"\\n"},{"insert":"end\\n"}]}""");
        assertThat(ContentDigest.computeSha256(new ChunkedDelta(ByteChunks.wrap(DeltaCodec.encode(content)))))
                .isEqualTo("46dac0921cb7e9c4ddd2cc1cc28d4c1cb6f4624b31f149c47ba63eec46ac1ccf");
    }
}
