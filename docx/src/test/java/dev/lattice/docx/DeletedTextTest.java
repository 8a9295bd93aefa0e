package dev.lattice.docx;

import static dev.lattice.docx.TestFile.createField;
import static dev.lattice.docx.TestFile.createLevel;
import static dev.lattice.docx.TestFile.createList;
import static dev.lattice.docx.TestFile.createParagraph;
import static dev.lattice.docx.TestFile.createRun;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.docx.compare.DraftComparison;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Plants a word in each part of a file that the editor does not show, and searches for it once that part is deleted. */
class DeletedTextTest {
    private static final Pattern PLANTED_WORD = Pattern.compile("Planted[a-z]+");
    private static final String HEADER_SECTION = "<sectPr><headerReference @type='default' r:id='header'/></sectPr>";
    private static final String PRIVATE_HEADER = """
            <p><del @author='Plantedauthor'><r><delText>Planteddeleted</delText></r></del>\
            <ins @author='Plantedauthor'><r><rPr><b/><rPrChange @author='Plantedauthor'><rPr/></rPrChange></rPr><t>Offer</t></r></ins>\
            <r><rPr><vanish/></rPr><t>Plantedhidden</t></r><r><rPr><rStyle @val='Note'/></rPr><t>Plantedstyled</t></r></p>\
            <tbl><tr><trPr><del @author='Plantedauthor'/></trPr><tc><p><r><t>Plantedrow</t></r></p></tc></tr></tbl><p/>""";
    private static final String HIDDEN_STYLE = "<style @type='character' @styleId='Note'><rPr><vanish/></rPr></style>";

    /** Whole paragraphs, which a user can delete. */
    private record Part(String plantedWord, String xml) {}

    private static final List<Part> PARTS = List.of(
            new Part("Plantedheader", createParagraph(HEADER_SECTION, "Cover")),
            new Part(
                    "Plantedfooter",
                    createParagraph("<sectPr><footerReference @type='default' r:id='footer'/></sectPr>", "Annex")),
            new Part(
                    "Plantedcaption",
                    "<tbl><tblPr><tblCaption @val='Plantedcaption'/></tblPr><tr><tc>" + createParagraph("", "Bid")
                            + "</tc></tr></tbl>"),
            new Part(
                    "Plantedbox",
                    "<p><r><pict><v:shape alt='Planteddescription'><v:textbox><txbxContent>"
                            + createParagraph("", "Plantedbox")
                            + "</txbxContent></v:textbox></v:shape></pict></r></p>"),
            new Part("Plantedlabel", createParagraph("<numPr><numId @val='1'/></numPr>", "Item")),
            new Part("Plantedfield", "<p>" + createField("NUMPAGES \\* Plantedfield", createRun("4")) + "</p>"),
            new Part(
                    "Plantedpicture",
                    "<p><r><drawing><wp:inline><wp:docPr name='Plantedname' descr='Plantedpicture'/><a:graphic><a:graphicData><pic:pic><pic:blipFill>"
                            + "<a:blip r:embed='picture'/></pic:blipFill></pic:pic></a:graphicData></a:graphic></wp:inline></drawing></r></p>"));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void versionAndExportHaveOnlyTheWordsOfRemainingParts(boolean encryptsTemplate) throws IOException {
        for (int seed = 0; seed < 40; seed++) {
            var random = new Random(seed);
            List<Part> parts = new ArrayList<>(PARTS);
            Collections.shuffle(parts, random);
            Delta content = TestFile.decodeContent(
                    DocxImport.convertFile(createFile(parts).toBytes(), encryptsTemplate, byteCount -> {}));
            Set<String> expectedWords = new TreeSet<>();
            for (int index = 0; index < parts.size(); index++) {
                if (random.nextBoolean()) {
                    expectedWords.add(parts.get(index).plantedWord);
                } else {
                    String text = content.getInsertedText();
                    int start = text.indexOf("Part" + index);
                    content = content.compose(Delta.builder()
                            .retain(start)
                            .delete(text.indexOf("End" + index) - start)
                            .build());
                }
            }

            assertThat(findPlantedWords(TestFile.exportEntries(content).values().toString()))
                    .as("the export of seed=%d", seed)
                    .isEqualTo(expectedWords);
            if (encryptsTemplate) {
                assertThat(findPlantedWords(inflateTemplate(content)))
                        .as("the template of seed=%d", seed)
                        .isEmpty();
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "A template that was stored below level 6 is not encrypted",
            withExceptions = AssertionError.class)
    void templateOfLevel5HasNoDeletedText() throws IOException {
        Delta content = TestFile.decodeContent(createFile(PARTS).importFile());
        Delta lastNewline = content.compose(
                Delta.builder().delete(content.getInsertedLength() - 1).build());

        assertThat(findPlantedWords(inflateTemplate(lastNewline))).isEmpty();
    }

    @Test
    void encryptedElementsExportAsPlainOnesDo() {
        byte[] file = createFile(PARTS).toBytes();
        Delta encrypted = TestFile.decodeContent(DocxImport.convertFile(file, true, byteCount -> {}));
        Delta plain = TestFile.decodeContent(DocxImport.convertFile(file, false, byteCount -> {}));

        assertThat(TestFile.exportEntries(encrypted).toString().replaceAll("\"k[\\w-]{22}\"", "ID"))
                .isEqualTo(TestFile.exportEntries(plain).toString().replaceAll("(?<=[iI]d=)\"(header|footer)\"", "ID"));
    }

    @Test
    void importAcceptsTrackedChangesOfHeaderAndOmitsItsHiddenText() throws IOException {
        DocxImport result = new TestFile(createParagraph("", "Terms") + HEADER_SECTION)
                .withPart("header", PRIVATE_HEADER)
                .withPart("styles", HIDDEN_STYLE)
                .importFile();
        Delta content = TestFile.decodeContent(result);

        assertThat(result.omissions()).containsOnlyKeys(Omission.TRACKED_CHANGES, Omission.HIDDEN_TEXT);
        assertThat(findPlantedWords(inflateTemplate(content))).isEmpty();
        assertThat(TestFile.exportEntries(content).get("word/header1.xml"))
                .contains("<w:b/></w:rPr><w:t>Offer</w:t>")
                .doesNotContain("<w:tbl");
    }

    @Test
    void exportCleansHeaderOfStoredTemplate() throws IOException {
        Delta content = TestFile.decodeContent(new TestFile(createParagraph("", "Terms") + HEADER_SECTION)
                .withPart("header", "<p/>")
                .withPart("styles", HIDDEN_STYLE)
                .importFile());
        String storedHeader = PRIVATE_HEADER.replace(" @", " w:").replaceAll("<(/?)(\\w)", "<$1w:$2");
        Delta stored = replaceTemplate(content, xml -> xml.replace("<w:p/>", storedHeader));

        assertThat(findPlantedWords(inflateTemplate(stored))).hasSize(5);
        assertThat(TestFile.exportEntries(stored).values().toString())
                .contains("Offer")
                .doesNotContain("Planted");
    }

    @Test
    void omitsHeaderThatNoPageDisplays() throws IOException {
        for (String firstPage : List.of("", "<titlePg/>")) {
            Delta content = TestFile.decodeContent(new TestFile(createParagraph("", "Terms")
                            + "<sectPr><headerReference @type='first' r:id='header'/>" + firstPage + "</sectPr>")
                    .withPart("header", createParagraph("", "Plantedheader"))
                    .importFile());

            assertThat(findPlantedWords(inflateTemplate(content) + TestFile.exportEntries(content)))
                    .hasSize(firstPage.isEmpty() ? 0 : 1);
        }
    }

    @Test
    void encryptsFirstPageHeaderThatTheLastSectionOnlyInherits() throws IOException {
        String cover = "<sectPr><headerReference @type='first' r:id='header'/><titlePg/></sectPr>";
        Delta content = importEncrypted(
                new TestFile(createParagraph(cover, "Cover") + createParagraph("", "Terms") + "<sectPr/>")
                        .withPart("header", createParagraph("", "Plantedheader")));

        assertThat(findPlantedWords(inflateTemplate(content))).isEmpty();
        assertThat(findPlantedWords(TestFile.exportEntries(content).toString())).containsExactly("Plantedheader");
    }

    @Test
    void exportHasTheLabelsOfHeadersAndOfRemainingOverrides() throws IOException {
        String override = "<num @numId='%d'><abstractNumId @val='1'/><lvlOverride @ilvl='0'>%s</lvlOverride></num>";
        String numbering = createList(1, createLevel(0, "decimal", "%1.", ""))
                + createList(2, createLevel(0, "decimal", "Plantedheader %1", ""))
                + override.formatted(3, createLevel(0, "decimal", "Planteddeleted %1", ""))
                + override.formatted(4, createLevel(0, "decimal", "Plantedkept %1", ""));
        String item = "<numPr><numId @val='%d'/></numPr>";
        Delta content = importEncrypted(new TestFile(createParagraph(item.formatted(3), "A")
                        + createParagraph(item.formatted(4), "B")
                        + HEADER_SECTION)
                .withPart("numbering", numbering)
                .withPart("header", createParagraph(item.formatted(2), "Fees")));
        Delta shared = content.compose(Delta.builder().delete(2).build());

        assertThat(findPlantedWords(inflateTemplate(shared) + TestFile.exportEntries(shared)))
                .containsExactly("Plantedheader", "Plantedkept");
    }

    @Test
    void keepsTemplateWithThousandsOfEncryptedEntries() {
        String fields = IntStream.range(0, 10_000)
                .mapToObj(index -> "<p>" + createField("NUMPAGES", createRun("Page " + index)) + "</p>")
                .collect(Collectors.joining());
        Delta content = importEncrypted(
                new TestFile(fields + HEADER_SECTION).withPart("header", createParagraph("", "Plantedheader")));

        assertThat(TestFile.exportEntries(content).toString()).contains("Plantedheader", "NUMPAGES");
    }

    @Test
    void tableThatAReturnedDraftMovesKeepsItsEncryptedEntry() {
        String table = PARTS.get(2).xml;
        String clauses = createParagraph("", "One") + createParagraph("", "Two") + createParagraph("", "Three");
        String end = createParagraph("", "End");
        Delta sent = importEncrypted(new TestFile(table + clauses + end));
        Delta returned = TestFile.decodeContent(new TestFile(clauses + table + end).importFile());

        Delta edit = DraftComparison.compareDrafts(
                        sent,
                        returned,
                        new DraftComparison.Options("r", Map.of(), author -> author),
                        byteCount -> {},
                        new Omissions())
                .edit();

        assertThat(TestFile.exportEntries(sent.compose(edit)).toString().split("Plantedcaption", -1))
                .hasSize(3);
    }

    private static Delta importEncrypted(TestFile file) {
        return TestFile.decodeContent(DocxImport.convertFile(file.toBytes(), true, byteCount -> {}));
    }

    private static TestFile createFile(List<Part> parts) {
        var body = new StringBuilder();
        for (int index = 0; index < parts.size(); index++) {
            // Each section has its own header and footer, so it inherits none.
            String xml = parts.get(index)
                    .xml
                    .replace("<sectPr><header", "<sectPr><footerReference @type='default' r:id='none'/><header")
                    .replace(
                            "<sectPr><footerReference @type='default' r:id='footer'",
                            "<sectPr><headerReference @type='default' r:id='none'/><footerReference @type='default' r:id='footer'");
            body.append(createParagraph("", "Part" + index)).append(xml).append(createParagraph("", "End" + index));
        }
        return new TestFile(
                        body
                                + "<sectPr><headerReference @type='default' r:id='none'/><footerReference @type='default' r:id='none'/></sectPr>")
                .withPart("header", createParagraph("", "Plantedheader"))
                .withPart("footer", createParagraph("", "Plantedfooter"))
                .withPart("numbering", createList(1, createLevel(0, "decimal", "Plantedlabel %1", "<rPr><i/></rPr>")))
                .withImage("picture", "GIF89a");
    }

    private static Set<String> findPlantedWords(String text) {
        return new TreeSet<>(
                PLANTED_WORD.matcher(text).results().map(MatchResult::group).toList());
    }

    private static String inflateTemplate(Delta content) throws IOException {
        Component last = content.getComponents().get(content.getComponents().size() - 1);
        byte[] deflated = Base64.getDecoder().decode(last.attributes().getString("template"));
        try (var input = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
            return new String(input.readAllBytes(), UTF_8);
        }
    }

    private static Delta replaceTemplate(Delta content, UnaryOperator<String> replaceXml) throws IOException {
        var deflated = new ByteArrayOutputStream();
        try (var output = new DeflaterOutputStream(deflated)) {
            output.write(replaceXml.apply(inflateTemplate(content)).getBytes(UTF_8));
        }
        String value = Base64.getEncoder().encodeToString(deflated.toByteArray());
        DeltaBuilder result = Delta.builder();
        content.getComponents()
                .forEach(run -> result.insert(
                        run.text(),
                        run.attributes().hasValue("template")
                                ? run.attributes().with("template", value)
                                : run.attributes()));
        return result.build();
    }
}
