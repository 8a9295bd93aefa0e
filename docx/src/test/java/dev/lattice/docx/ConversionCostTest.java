package dev.lattice.docx;

import static dev.lattice.docx.TestFile.createParagraph;
import static dev.lattice.docx.TestFile.createRun;
import static dev.lattice.docx.TestFile.decodeContent;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.lattice.docx.compare.DraftComparison;
import dev.lattice.ot.Delta;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Grows files tenfold, in one dimension or in two at once, and expects about ten times the allocation. */
@Timeout(300)
class ConversionCostTest {
    private static final int MAX_GROWTH = 20;
    /** What a comparison may spend on searches that it then abandons. */
    private static final long SEARCH_BYTES = 1_000_000_000;

    private static final String CLAUSE = "The buyer shall pay the price within thirty days after the closing.";

    /** @param createSent unused by an import */
    record Workload(String name, IntFunction<TestFile> createSent, IntFunction<TestFile> createFile) {
        @Override
        public String toString() {
            return name;
        }
    }

    static Stream<Workload> listImports() {
        return Stream.of(
                new Workload(
                        "run properties and tabs",
                        size -> new TestFile(""),
                        size -> new TestFile("<p><r><rPr>" + createProperties(size) + "</rPr>" + "<tab/>".repeat(size)
                                + "</r></p>")),
                new Workload(
                        "run properties and symbols",
                        size -> new TestFile(""),
                        size -> new TestFile("<p><r><rPr>" + createProperties(size) + "</rPr>"
                                + "<sym @font='Symbol' @char='F061'/>".repeat(size) + "</r></p>")),
                new Workload(
                        "table properties and cells",
                        size -> new TestFile(""),
                        size -> new TestFile("<tbl><tblPr>" + createProperties(size) + "</tblPr>"
                                + "<tr><tc><p/></tc></tr>".repeat(size) + "</tbl>")));
    }

    static Stream<Workload> listReturnedDrafts() {
        IntFunction<TestFile> createLink = size -> new TestFile(
                        "<p><hyperlink r:id='link'>" + createRun("a".repeat(20 * size)) + "</hyperlink></p>")
                .withLink("link", "https://example.com/" + "a".repeat(size / 10));
        return Stream.of(
                new Workload(
                        "an annex", size -> new TestFile(createParagraph("", CLAUSE)), ConversionCostTest::createAnnex),
                new Workload(
                        "a deleted annex",
                        ConversionCostTest::createAnnex,
                        size -> new TestFile(createParagraph("", CLAUSE))),
                new Workload("a sorted table", size -> createTable(size / 10, 1), size -> createTable(size / 10, 2)),
                new Workload(
                        "a link on long text",
                        size -> new TestFile(createParagraph("", "a".repeat(20 * size))),
                        createLink),
                new Workload("long new text in a link", size -> new TestFile(createParagraph("", CLAUSE)), createLink));
    }

    @ParameterizedTest
    @MethodSource("listImports")
    void importGrowsWithItsFile(Workload workload) {
        TestFile small = workload.createFile.apply(2_000);
        TestFile large = workload.createFile.apply(20_000);
        small.importFile();

        assertThat(measureBytes(large::importFile)).isLessThan(MAX_GROWTH * measureBytes(small::importFile));
    }

    @ParameterizedTest
    @MethodSource("listReturnedDrafts")
    void comparisonGrowsWithItsDrafts(Workload workload) {
        long smallBytes = measureComparison(workload, 2_000);

        assertThat(measureComparison(workload, 20_000))
                .isLessThan(MAX_GROWTH * Math.min(smallBytes, 50_000_000) + SEARCH_BYTES);
    }

    @Test
    void annexLeavesTheUnchangedWordsOfTheLineBeforeIt() {
        Delta sent =
                decodeContent(new TestFile(createParagraph("", CLAUSE) + createParagraph("", "Signed")).importFile());
        TestFile returned = createAnnex(20_000)
                .withReplacement(xml -> xml.replace("</body>", createParagraph("", "Signed") + "</body>"));

        Delta result = sent.compose(compareDrafts(sent, decodeContent(returned.importFile())));

        assertThat(result.getComponents().get(0).text()).isEqualTo(CLAUSE.substring(0, CLAUSE.indexOf("thirty")));
        assertThat(result.getComponents())
                .filteredOn(run -> run.attributes().toMap().keySet().stream().anyMatch(key -> key.startsWith("del:")))
                .extracting(run -> run.text())
                .containsExactly("thirty");
    }

    @Test
    void priceListFitsTheShareOfASmallGateway() {
        String font =
                "<rPr><rFonts @ascii='Calibri' @eastAsia='Times New Roman' @hAnsi='Calibri' @cs='Calibri'/><color @val='000000'/></rPr>";
        String cell =
                "<tc><tcPr><tcW @w='1200' @type='dxa'/><tcBorders><top @val='nil'/><left @val='nil'/><bottom @val='single' @sz='4' @space='0' @color='auto'/>"
                        + "<right @val='single' @sz='4' @space='0' @color='auto'/></tcBorders><shd @val='clear' @color='auto' @fill='auto'/><noWrap/></tcPr>"
                        + "<p @rsidR='00A1B2C3' @rsidP='00A1B2C3'><pPr><jc @val='right'/>" + font
                        + "</pPr><r @rsidRPr='00A1B2C3'>" + font + "<t>1250</t></r></p></tc>";
        byte[] file = new TestFile("<tbl>" + ("<tr>" + cell.repeat(8) + "</tr>").repeat(3_000) + "</tbl>").toBytes();
        long[] usedBytes = {0};

        DocxImport.convertFile(file, byteCount -> {
            usedBytes[0] += byteCount;
            assertThat(usedBytes[0]).isLessThan(40_000_000);
        });
    }

    private static long measureComparison(Workload workload, int size) {
        Delta sent = decodeContent(workload.createSent.apply(size).importFile());
        Delta returned = decodeContent(workload.createFile.apply(size).importFile());
        return measureBytes(() -> compareDrafts(sent, returned));
    }

    private static Delta compareDrafts(Delta sent, Delta returned) {
        var options = new DraftComparison.Options("r", Map.of(), author -> author);
        return DraftComparison.compareDrafts(sent, returned, options, byteCount -> {}, new Omissions())
                .edit();
    }

    private static long measureBytes(Runnable work) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        work.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    private static String createProperties(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> "<kern @val='" + index + "'/>")
                .collect(Collectors.joining());
    }

    /** Returns {@link #CLAUSE} with one changed word, and then {@code lineCount / 2} lines of its words in random order. */
    private static TestFile createAnnex(int lineCount) {
        var random = new Random(1);
        var body = new StringBuilder(createParagraph("", CLAUSE.replace("thirty", "sixty")));
        List<String> words =
                new ArrayList<>(List.of(CLAUSE.replace("thirty ", "").split(" ", -1)));
        for (int index = 0; index < lineCount / 2; index++) {
            Collections.shuffle(words, random);
            body.append(createParagraph("", String.join(" ", words)));
        }
        return new TestFile(body.toString());
    }

    private static TestFile createTable(int rowCount, int seed) {
        List<String> rows = IntStream.range(0, rowCount)
                .mapToObj(index -> Stream.of("Asset " + index, "Site " + index % 50, "EUR " + 7 * index)
                        .map(text -> "<tc>" + createParagraph("", text) + "</tc>")
                        .collect(Collectors.joining("", "<tr>", "</tr>")))
                .collect(Collectors.toList());
        Collections.shuffle(rows, new Random(seed));
        return new TestFile("<tbl>" + String.join("", rows) + "</tbl><p/>");
    }
}
