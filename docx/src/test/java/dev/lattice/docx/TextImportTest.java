package dev.lattice.docx;

import static dev.lattice.docx.TestFile.createField;
import static dev.lattice.docx.TestFile.createParagraph;
import static dev.lattice.docx.TestFile.createRun;
import static dev.lattice.docx.TestFile.decodeDisplayedContent;
import static dev.lattice.docx.TestFile.renderLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class TextImportTest {
    private static final Attributes BOLD = Attributes.of("bold", true);

    static Stream<Arguments> listConstructs() {
        String box = "<txbxContent>" + createParagraph("", "Box") + "</txbxContent>";
        return Stream.of(
                Arguments.of(createField("REF _Ref1 \\r", createRun("4.2")), "4.2", Omission.REFERENCES),
                Arguments.of("<fldSimple @instr='DATE'>" + createRun("May") + "</fldSimple>", "May", Omission.FIELDS),
                Arguments.of(
                        createField(
                                "IF </instrText></r>" + createField("REF a", createRun("1"))
                                        + "<r><instrText> = 1 Yes No",
                                createRun("Yes")),
                        "Yes",
                        Omission.FIELDS),
                Arguments.of(
                        createFormField("FORMCHECKBOX", "<checkBox><default @val='0'/><checked/></checkBox>"),
                        "☒",
                        Omission.FORM_CONTROLS),
                Arguments.of(
                        createFormField(
                                "FORMDROPDOWN",
                                "<ddList><result @val='1'/><listEntry @val='USD'/><listEntry @val='EUR'/></ddList>"),
                        "EUR",
                        Omission.FORM_CONTROLS),
                Arguments.of(
                        "<sdt><sdtPr/><sdtContent><smartTag>" + createRun("Acme") + "</smartTag></sdtContent></sdt>",
                        "Acme",
                        Omission.FORM_CONTROLS),
                Arguments.of(createRun("Pay") + createRun("<vanish/>", " nothing"), "Pay", Omission.HIDDEN_TEXT),
                Arguments.of(
                        createRun("<rFonts @ascii='Symbol'/>", "£ m")
                                + "<r><sym @font='Symbol' @char='F0B3'/><sym @font='Other' @char='F041'/></r>",
                        "≤ μ≥\uFFFD",
                        Omission.SYMBOLS),
                Arguments.of(
                        "<r><t>See</t><mc:AlternateContent><mc:Choice><drawing>" + box
                                + "</drawing></mc:Choice><mc:Fallback><pict>" + box
                                + "</pict></mc:Fallback></mc:AlternateContent></r>",
                        "See\nBox",
                        Omission.TEXT_BOXES),
                Arguments.of("<r><drawing><x:pic/></drawing></r>", "", Omission.IMAGES),
                Arguments.of("<r><drawing><x:chart/></drawing></r>", "", Omission.EMBEDDED_CONTENT),
                Arguments.of("<bookmarkStart @name='Fees'/><bookmarkStart @name='_GoBack'/>", "", Omission.BOOKMARKS),
                Arguments.of(
                        "<pPr><pPrChange><pPr><keepNext/></pPr></pPrChange></pPr>" + createRun("Fee"),
                        "Fee",
                        Omission.TRACKED_FORMATS),
                Arguments.of(createField("HYPERLINK \"javascript:run()\"", createRun("Run")), "Run", Omission.LINKS),
                Arguments.of(
                        "<m:oMath><m:f><m:num><m:r><m:t>a+b</m:t></m:r></m:num><m:den><m:r><m:t>2</m:t></m:r></m:den></m:f></m:oMath>",
                        "(a+b)/2",
                        Omission.EQUATIONS));
    }

    @ParameterizedTest
    @MethodSource("listConstructs")
    void keepsDisplayedTextAndReportsTheConstruct(String xml, String expectedText, Omission expectedOmission) {
        DocxImport result = new TestFile("<p>" + xml + "</p>").importFile();

        assertThat(decodeDisplayedContent(result).getInsertedText()).isEqualTo(expectedText + "\n");
        assertThat(result.omissions()).isEqualTo(Map.of(expectedOmission, 1));
    }

    @Test
    void inheritsStylesAndTogglesTheirProperties() {
        String styles = """
                <style @styleId='Base'><basedOn @val='Term'/><pPr><jc @val='center'/><ind @start='1in'/></pPr><rPr><b/></rPr></style>
                <style @styleId='Term'><basedOn @val='Base'/><pPr><ind @firstLine='0'/></pPr></style>
                <style @styleId='Strong' @type='character'><rPr><b/></rPr></style>
                """;
        String body = "<p><pPr><pStyle @val='Term'/></pPr>" + createRun("a") + createRun("<rStyle @val='Strong'/>", "b")
                + createRun("<rStyle @val='Strong'/><b/>", "c") + createRun("<b @val='false'/>", "d") + "</p>";

        assertThat(decodeDisplayedContent(
                        new TestFile(body).withPart("styles", styles).importFile()))
                .isEqualTo(Delta.builder()
                        .insert("a", BOLD)
                        .insert("b")
                        .insert("c", BOLD)
                        .insert("d")
                        .insert("\n", Attributes.of("align", "center").with("indent", 2))
                        .build());
    }

    @Test
    void keepsLinkTargetsAsWritten() {
        String body = "<p><hyperlink r:id='a' @anchor='fees'>" + createRun("a") + "</hyperlink>"
                + createField("HYPERLINK \\o \"Tip\" \"MAILTO:a%40b\"", createRun("b")) + "</p>";

        assertThat(decodeDisplayedContent(new TestFile(body)
                        .withLink("a", "https://example.com/{a}|ü")
                        .importFile()))
                .isEqualTo(Delta.builder()
                        .insert("a", Attributes.of("link", "https://example.com/{a}|ü#fees"))
                        .insert("b", Attributes.of("link", "mailto:a%40b"))
                        .insert("\n")
                        .build());
    }

    @Test
    void keepsCapitalsHighlightsAndBreaks() {
        String body = "<p>" + createRun("<caps/>", "as is") + createRun("<highlight @val='yellow'/>", "a")
                + createRun("<shd @val='clear' @fill='D9E2F3'/>", "b") + createRun("<shd @fill='FFFFFF'/>", "c")
                + "<r><br @type='page'/><t> d </t><noBreakHyphen/><tab/><br @type='column'/></r></p>";

        DocxImport result = new TestFile(body).importFile();

        assertThat(decodeDisplayedContent(result))
                .isEqualTo(Delta.builder()
                        .insert("as is", Attributes.of("caps", true))
                        .insert("a", Attributes.of("highlight", "#ffff00"))
                        .insert("b", Attributes.of("highlight", "#d9e2f3"))
                        .insert("c")
                        .insert("\uFFFC", Attributes.of("break", "page"))
                        .insert("d\u2011\t")
                        .insert("\uFFFC", Attributes.of("break", "column"))
                        .insert("\n")
                        .build());
        assertThat(result.omissions()).isEmpty();
    }

    @Test
    void joinsParagraphsAtAStyleSeparator() {
        String body = createParagraph("<rPr><vanish/><specVanish/></rPr>", "Fees")
                + createParagraph("", ". Pay.")
                + createParagraph("", "Next");

        assertThat(renderLines(new TestFile(body).importFile())).containsExactly("Fees. Pay.", "Next");
    }

    @Test
    void joinsADropCapToItsWord() {
        String body = createParagraph("<framePr @dropCap='drop'/>", "T") + createParagraph("", "his");

        assertThat(renderLines(new TestFile(body).importFile())).containsExactly("This");
    }

    @Test
    void reportsMetadataWithoutParsingIt() {
        var file = new TestFile("<p/>");
        file.entries.put("docProps/core.xml", "<invalid");
        file.entries.put("word/vbaProject.bin", "");

        assertThat(file.importFile().omissions()).containsEntry(Omission.METADATA, 2);
    }

    @Test
    void readsStrictNamespaces() {
        TestFile file = new TestFile("<p><hyperlink r:id='a'>" + createRun("<b/>", "a") + "</hyperlink></p>")
                .withLink("a", "https://example.com");
        Delta expected = Delta.builder()
                .insert("a", BOLD.with("link", "https://example.com"))
                .insert("\n")
                .build();

        file.withReplacement(xml -> xml.replaceAll(
                "schemas.openxmlformats.org/(wordprocessingml|officeDocument)/2006", "purl.oclc.org/ooxml/$1"));

        assertThat(decodeDisplayedContent(file.importFile())).isEqualTo(expected);
    }

    @Test
    void manualListsEveryOmission() throws IOException {
        String manual = Files.readString(Path.of("..", "docs", "lawyers", "word-files.md"));

        assertThat(Omission.values()).allMatch(omission -> manual.contains("`" + omission.getCode() + "`"));
    }

    private static String createFormField(String type, String data) {
        return "<r><fldChar @fldCharType='begin'><ffData>" + data + "</ffData></fldChar><instrText>" + type
                + "</instrText><fldChar @fldCharType='end'/></r>";
    }
}
