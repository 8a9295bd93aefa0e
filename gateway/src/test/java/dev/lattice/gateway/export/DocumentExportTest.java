package dev.lattice.gateway.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.DeltaCodec;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DocumentExportTest {
    private static final Attributes CLAUSE = Attributes.of("block", "ordered");

    @Test
    void linkTargetKeepsLineSeparator() {
        Delta content = Delta.builder()
                .insert("terms", Attributes.of("link", "https://example.com/a\u2028b"))
                .insert("\n")
                .build();

        assertThat(renderFile(ExportFormat.HTML, content)).contains("href=\"https://example.com/a&#x2028;b\"");
    }

    @Test
    void numbersClausesAsEditorDoes() {
        DeltaBuilder content = Delta.builder();
        for (int indent : new int[] {0, 1, 1, 2, 2, 3, 4, 5, 6, 7, 8, 0, 2, 1}) {
            content.insert("x").insert("\n", indent == 0 ? CLAUSE : CLAUSE.with("indent", indent));
        }
        content.insert("x").insert("\n", Attributes.of("block", "bullet"));
        content.insert("x")
                .insert("\n", Attributes.of("block", "h1"))
                .insert("x")
                .insert("\n", CLAUSE);

        assertThat(renderFile(ExportFormat.TEXT, content.build())
                        .lines()
                        .map(line -> line.strip().replace(" x", "")))
                .containsExactly(
                        "1", "1.1", "1.2", "(a)", "(b)", "(i)", "(A)", "(I)", "(1)", "(a)", "(i)", "2", "(a)", "2.2",
                        "•", "x", "1");
    }

    @Test
    void numbersMergedNewlinesAndLongLists() {
        Delta content = Delta.builder()
                .insert("\n".repeat(28), CLAUSE.with("indent", 2))
                .insert("\n".repeat(49), CLAUSE.with("indent", 3))
                .build();

        assertThat(renderFile(ExportFormat.TEXT, content))
                .contains("        (z) \n        (aa) \n        (ab) \n")
                .endsWith("(xlix) \n");
    }

    @Test
    void escapesUserTextAndKeepsNoBreakSpaces() {
        Delta content = Delta.builder()
                .insert("<script>&amp;\u00A0$1", Attributes.of("bold", true))
                .insert("link", Attributes.of("link", "https://example.com/?a=\"><b>&"))
                .insert("\n", CLAUSE.with("indent", 1).with("align", "right"))
                .insert("\n")
                .build();

        assertThat(renderFile(ExportFormat.HTML, content)).endsWith("""
                <body>
                <p data-block="ordered" data-indent="1" style="white-space:pre-wrap;margin-inline-start:2em;text-align:right;">\
                <span class="marker" data-clause-number>1.1 </span>\
                <strong>&lt;script&gt;&amp;amp;\u00A0$1</strong>\
                <a href="https://example.com/?a=&quot;&gt;&lt;b&gt;&amp;">link</a></p>
                <p style="white-space:pre-wrap;"><br></p>
                </body>
                </html>
                """);
        assertThat(renderFile(ExportFormat.TEXT, content)).isEqualTo("    1.1 <script>&amp;\u00A0$1link\n\n");
    }

    @Test
    void rendersListsReferencesTablesNotesAndImages() {
        Attributes article = CLAUSE.with("list", "k|upperRoman,4,,<Article> %1");
        Delta content = Delta.builder()
                .insert("as is", Attributes.of("caps", true).with("bookmark:a", true))
                .insert("\uFFFC", Attributes.of("footnote", "n"))
                .insert("\n", article)
                .insert("\uFFFC", Attributes.of("ref", "a"))
                .insert("\n", Attributes.of("cell", "t/0/0"))
                .insert("\n", Attributes.of("cell", "t/0/1").with("merged", "left"))
                .insert("\uFFFC", Attributes.of("ref", "gone"))
                .insert("\n", Attributes.of("cell", "t/0/2"))
                .insert("\n", Attributes.of("cell", "t/1/0").with("removed", "row"))
                .insert("Net", Attributes.of("highlight", "#ffff00"))
                .insert("\n", Attributes.of("note", "n"))
                .insert(
                        "\uFFFC",
                        Attributes.of("image", "data:image/png;base64,AAAA")
                                .with("alt", "\"Seal\"")
                                .with("width", 150))
                .insert("\n", Attributes.of("template", "AAAA"))
                .build();

        assertThat(renderFile(ExportFormat.TEXT, content)).isEqualTo("""
                <Article> IV AS IS[1]
                <Article> IV\t\t[Reference not found]
                [image: "Seal"]
                [1] Net
                """);
        assertThat(renderFile(ExportFormat.HTML, content))
                .containsSubsequence(
                        "data-clause-number>&lt;Article&gt; IV ",
                        "text-transform:uppercase",
                        "<a href=\"#note-n\">1</a>",
                        "<td colspan=\"2\"",
                        ">&lt;Article&gt; IV</span>",
                        "[Reference not found]",
                        "</tr></table>",
                        "<img src=\"data:image/png;base64,AAAA\" alt=\"&quot;Seal&quot;\" width=\"10\">",
                        "<aside id=\"note-n\"",
                        "<mark style=\"background-color:#ffff00\">Net</mark>")
                .containsOnlyOnce("<tr>")
                .doesNotContain("<Article>", "\uFFFC", "template");
    }

    @ParameterizedTest
    @EnumSource(
            value = ExportFormat.class,
            names = {"TEXT", "HTML", "DOCX"})
    void reservesTheMemoryOfALargeTable(ExportFormat format) {
        Delta content = Delta.insertAt(0, "\n".repeat(100_000), Attributes.of("cell", "t/0/0"));
        var refusal = new IllegalStateException();
        long[] reservedBytes = {0};

        assertThatThrownBy(() -> format.writeFile(
                        "deal",
                        new ChunkedDelta(ByteChunks.wrap(DeltaCodec.encode(content))),
                        List.of(),
                        Map.of(),
                        OutputStream.nullOutputStream(),
                        byteCount -> {
                            reservedBytes[0] += byteCount;
                            if (reservedBytes[0] > 5_000_000) {
                                throw refusal;
                            }
                        }))
                .isSameAs(refusal);
    }

    @Test
    void softBreakStaysWithinItsClause() {
        Delta content = Delta.builder()
                .insert("Acme\u2028Paris\u2028")
                .insert("\n", Attributes.of("block", "ordered"))
                .build();

        assertThat(renderFile(ExportFormat.TEXT, content)).isEqualTo("1 Acme\n  Paris\n  \n");
        assertThat(renderFile(ExportFormat.HTML, content))
                .contains("1 </span>Acme<br data-soft-break>Paris<br data-soft-break><br></p>");
    }

    @Test
    void textKeepsMeaningOfStrikethroughAndScripts() {
        Attributes struck = Attributes.of("strike", true);
        Attributes superscript = Attributes.of("script", "super");
        Delta content = Delta.builder()
                .insert("shall ")
                .insert("not ", struck)
                .insert("10", struck.with("bold", true))
                .insert("3", struck.with("script", "super"))
                .insert(" pay 10")
                .insert("-", superscript)
                .insert("6", superscript.with("italic", true))
                .insert(" for CO")
                .insert("2", Attributes.of("script", "sub"))
                .insert(" on the 1")
                .insert("st", superscript)
                .insert(" at e")
                .insert("rd", superscript)
                .insert(" P")
                .insert("max", Attributes.of("script", "sub"))
                .insert("\n")
                .build();

        assertThat(renderFile(ExportFormat.TEXT, content))
                .isEqualTo("shall [struck: not 10³] pay 10⁻⁶ for CO₂ on the 1st at e^(rd) P_(max)\n");
    }

    @Test
    void htmlGivesEachLineTheDirectionOfMostOfItsText() {
        String html = renderFile(ExportFormat.HTML, Delta.insertAt(0, "Acme תשלם את התמורה\nThe buyer is דוד\n"));

        assertThat(html.lines().filter(line -> line.contains("dir=\"rtl\"")))
                .singleElement()
                .asString()
                .contains("Acme");
    }

    @Test
    void htmlCountsWordsForDirectionAndFollowsFirstOnTie() {
        for (String line : List.of("הסכם עם International Telecommunications בתוקף\n", "הסכם Telecommunications\n")) {
            assertThat(renderFile(ExportFormat.HTML, Delta.insertAt(0, line))).contains("dir=\"rtl\"");
        }
        assertThat(renderFile(ExportFormat.HTML, Delta.insertAt(0, "To התמורה\n")))
                .doesNotContain("dir=\"rtl\"");
    }

    @Test
    void refusesExportThatExceedsLimit() {
        Delta content = Delta.insertAt(0, "\n".repeat(2_000_000), CLAUSE);

        assertThatThrownBy(() -> renderFile(ExportFormat.HTML, content)).hasMessageContaining("exceeds");
    }

    @Test
    void refusesOneLongLineWithoutEscapingAllOfIt() {
        Delta content = Delta.insertAt(0, "条" + "\"".repeat(15_000_000) + "\n");
        var encoded = new ChunkedDelta(ByteChunks.wrap(DeltaCodec.encode(content)));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertThatThrownBy(() -> ExportFormat.HTML.writeFile(
                        "deal", encoded, List.of(), Map.of(), OutputStream.nullOutputStream(), byteCount -> {}))
                .hasMessageContaining("exceeds");

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(400_000_000);
    }

    @Test
    void joinsPiecesOfLongRun() {
        String text = "é😀".repeat(50_000);
        Delta content = Delta.builder()
                .insert(text, Attributes.of("bold", true))
                .insert("\n")
                .build();

        assertThat(renderFile(ExportFormat.HTML, content)).contains("><strong>" + text + "</strong></p>");
        assertThat(renderFile(ExportFormat.JSON, content))
                .isEqualTo("{\"ops\":[{\"attributes\":{\"bold\":true},\"insert\":\"" + text
                        + "\"},{\"insert\":\"\\n\"}]}");
    }

    static String renderFile(ExportFormat format, Delta content) {
        var output = new ByteArrayOutputStream();
        format.writeFile(
                "deal",
                new ChunkedDelta(ByteChunks.wrap(DeltaCodec.encode(content))),
                List.of(),
                Map.of(),
                output,
                byteCount -> {});
        return output.toString(StandardCharsets.UTF_8);
    }
}
