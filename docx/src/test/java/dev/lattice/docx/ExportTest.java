package dev.lattice.docx;

import static dev.lattice.docx.TestFile.exportContent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

class ExportTest {
    private static final List<String> TEXTS = List.of(
            "Pay",
            " ",
            "  100 ",
            "\t",
            "\u2028",
            "<a href=\"x\">&amp;]]>",
            "שלום עולם 12",
            "😀",
            "\u00A0\u00AD\u0085\uF0A3",
            "_x000D_");
    private static final Map<String, List<Object>> LINE_VALUES = Map.of(
            "block", List.of("h1", "h2", "h5", "h6", "quote", "bullet", "ordered", "ordered", "ordered", "ordered"),
            "indent", List.of(1, 2, 3, 4, 5, 6, 7, 8),
            "align", List.of("center", "right", "justify"));
    private static final Map<String, List<Object>> INLINE_VALUES = Map.of(
            "bold",
            List.of(true),
            "italic",
            List.of(true),
            "underline",
            List.of(true),
            "strike",
            List.of(true),
            "caps",
            List.of(true),
            "highlight",
            List.of("#ffff00", "#123abc"),
            "script",
            List.of("sub", "super"),
            "link",
            List.of(
                    "https://example.com/ü?a=1&b#c",
                    "mailto:a@example.com",
                    "https://example.com/#",
                    "http:\\\\a \"b\" {c}%"));

    @Test
    void importOfAnExportGivesTheSameContent() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            DeltaBuilder content = Delta.builder();
            for (int lineCount = 1 + random.nextInt(30); lineCount > 0; lineCount--) {
                for (int runCount = random.nextInt(4); runCount > 0; runCount--) {
                    content.insert(TEXTS.get(random.nextInt(TEXTS.size())), drawAttributes(random, INLINE_VALUES));
                }
                content.insert("\n", drawAttributes(random, LINE_VALUES));
            }
            assertRoundTrip(content.build());
        }
    }

    @Test
    void keepsLabelsThatWordWouldCountDifferently() {
        Attributes clause = Attributes.of("block", "ordered");

        assertRoundTrip(Delta.builder()
                .insert("\n".repeat(60), clause.with("indent", 2))
                .insert("\n".repeat(30), clause.with("indent", 4))
                .insert("\n", clause)
                .insert("\n", clause.with("indent", 2))
                .build());
    }

    @Test
    void keepsARunThatIsDecodedInPieces() {
        assertRoundTrip(Delta.builder()
                .insert("😀é ".repeat(100_000), Attributes.of("link", "https://example.com/a"))
                .insert("b", Attributes.of("link", "https://example.com/b"))
                .insert("\n")
                .build());
    }

    @Test
    void writesAutomaticNumbersAndNothingThatDependsOnTheMachine() throws IOException {
        byte[] file = exportContent(Delta.builder()
                .insert("Fees\uFFFF")
                .insert("\n", Attributes.of("block", "ordered"))
                .build());

        var xml = new StringBuilder();
        try (var archive = new ZipInputStream(new ByteArrayInputStream(file))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                assertThat(entry.getTimeLocal()).isEqualTo(LocalDateTime.of(2000, 1, 1, 0, 0));
                assertThat(entry.getMethod()).isEqualTo(ZipEntry.STORED);
                assertThat(entry.getExtra()).isNull();
                xml.append(new String(archive.readAllBytes(), StandardCharsets.UTF_8));
            }
        }
        assertThat(xml)
                .contains("<w:numId w:val=\"2\"/></w:numPr></w:pPr><w:r><w:t xml:space=\"preserve\">Fees\uFFFD</w:t>");
    }

    private static Attributes drawAttributes(Random random, Map<String, List<Object>> valuesByKey) {
        Attributes attributes = Attributes.NONE;
        for (String key : valuesByKey.keySet().stream().sorted().toList()) {
            List<Object> values = valuesByKey.getOrDefault(key, List.of());
            attributes =
                    random.nextBoolean() ? attributes : attributes.with(key, values.get(random.nextInt(values.size())));
        }
        return attributes;
    }

    /** The import names the lists that the export has defined for the default numbering. */
    private static void assertRoundTrip(Delta content) {
        DocxImport result = TestFile.importExport(content);

        assertThat(TestFile.removeAttributes(TestFile.decodeDisplayedContent(result), "list"))
                .isEqualTo(content);
        assertThat(TestFile.renderLines(result)).isEqualTo(LayoutRenderer.renderBlocks(content));
        assertThat(result.omissions()).isEmpty();
    }
}
