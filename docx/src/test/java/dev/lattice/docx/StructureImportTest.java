package dev.lattice.docx;

import static dev.lattice.docx.TestFile.createField;
import static dev.lattice.docx.TestFile.createLevel;
import static dev.lattice.docx.TestFile.createList;
import static dev.lattice.docx.TestFile.createParagraph;
import static dev.lattice.docx.TestFile.createRun;
import static dev.lattice.docx.TestFile.decodeContent;
import static dev.lattice.docx.TestFile.exportEntries;
import static dev.lattice.docx.TestFile.renderLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports cross-references, tables, notes, images and page layout, and exports them again. */
class StructureImportTest {
    private static final String NUMBERING = createList(
            1,
            createLevel(0, "upperRoman", "Article %1.", "")
                    + createLevel(1, "decimal", "%1.%2", "<isLgl/>")
                    + createLevel(2, "lowerLetter", "(%3)", ""));
    private static final String GIF = "GIF89a pixels";
    private static final String GIF_URL = "data:image/gif;base64,R0lGODlhIHBpeGVscw==";

    @ParameterizedTest
    @CsvSource({
        "REF fees \\w \\h, 1.1(a), {1.1(a)}",
        "REF fees \\r, (a), {(a)}",
        "REF fees \\r, 1.1(a), {1.1(a)}",
        "REF FEES \\n, \u200E(a), {(a)}",
        "REF top \\r \\* MERGEFORMAT, Article I, {Article I}",
        "REF top \\n \\t, I, {I}",
        "REF fees \\h, Fees, {Fees}",
        "REF fees \\w, '', {1.1(a)}",
        "REF fees \\w \\p, 1.1(a) above, {1.1(a)} {above}"
    })
    void keepsAReferenceAutomatic(String instruction, String result, String expectedText) {
        DocxImport imported =
                createContract(createField(instruction, createRun(result))).importFile();

        assertThat(renderLines(imported)).last().isEqualTo("[(b)]See " + expectedText);
        assertThat(imported.omissions()).containsOnlyKeys(Omission.BOOKMARKS);
    }

    @ParameterizedTest
    @CsvSource({
        "REF fees \\w, 3.4(c), {1.1(a)}, OUTDATED_REFERENCES", "REF gone \\w, 3.4, 3.4, REFERENCES",
        "REF fees, Charges, Charges, REFERENCES", "REF top \\w \\* Upper, ARTICLE I, ARTICLE I, REFERENCES",
        "REF fees \\p, oben, oben, REFERENCES", "PAGEREF fees, 7, 7, REFERENCES"
    })
    void reportsAReferenceThatDiffersFromItsTarget(
            String instruction, String result, String expectedText, Omission expectedOmission) {
        DocxImport imported =
                createContract(createField(instruction, createRun(result))).importFile();

        assertThat(renderLines(imported)).last().isEqualTo("[(b)]See " + expectedText);
        assertThat(imported.omissions()).containsEntry(expectedOmission, 1);
    }

    @Test
    void movesNumbersAndReferencesOfTheExportWhenAClauseIsInserted() {
        Document document = Document.fromContent(decodeContent(
                createContract(createField("REF fees \\w", createRun("1.1(a)"))).importFile()));
        int index = document.getText().indexOf("\n") + 1;
        Attributes clause = document.getSlice(index, index + 1).getComponent(0).attributes();

        document.apply(
                Delta.builder().retain(index).insert("New").insert("\n", clause).build());

        assertThat(renderLines(TestFile.importExport(document.toDelta())))
                .containsExactly("[Article I.]Terms", "[1.1]New", "[1.2]", "[(a)]Fees are due", "[(b)]See {1.2(a)}");
        assertThat(exportEntries(document.toDelta()).get("word/document.xml"))
                .containsPattern("REF _\\w+ \\\\w \\\\h")
                .contains(">1.2(a)<");
    }

    @Test
    void numbersATableOfContentsAutomaticallyAndKeepsItsField() {
        String entry = "<hyperlink @anchor='top'>" + createRun("Article I.") + createRun(" Terms ")
                + createField("PAGEREF top", createRun("1")) + "</hyperlink>";
        DocxImport imported = createContract("</p><p>" + createField("TOC \\o \"1-2\"", entry))
                .importFile();

        assertThat(renderLines(imported)).last().isEqualTo("{Article I}. Terms 1");
        assertThat(imported.omissions()).isEqualTo(Map.of(Omission.REFERENCES, 1, Omission.BOOKMARKS, 1));
        assertThat(exportEntries(decodeContent(imported)).get("word/document.xml"))
                .contains("TOC \\o &quot;1-2&quot;");
    }

    @Test
    void writesPageFieldsAndInternalLinksBackUnlessTheyWereEdited() {
        Document document =
                Document.fromContent(decodeContent(createContract(createField("PAGEREF fees \\h", createRun("7"))
                                + createRun(" of ") + createField("NUMPAGES", createRun("1") + createRun("2"))
                                + createField("DATE", createRun("May")) + "<hyperlink @anchor='top'>" + createRun("Top")
                                + "</hyperlink>")
                        .importFile()));

        assertThat(exportEntries(document.toDelta()).get("word/document.xml"))
                .containsPattern(
                        "w:name=\"(_\\w+)\".*w:name=\"(_\\w+)\".*PAGEREF \\2 .*NUMPAGES.*>12<.*w:anchor=\"\\1\"")
                .doesNotContain("DATE");

        document.apply(Delta.deleteAt(document.getText().indexOf("12"), 1));
        document.apply(Delta.deleteAt(0, document.getText().indexOf("See")));

        assertThat(exportEntries(document.toDelta()).get("word/document.xml")).doesNotContain("fldChar", "w:anchor");
    }

    @Test
    void keepsMergedRaggedAndNestedTables() {
        String body = "<tbl><tblGrid><gridCol @w='1000'/><gridCol @w='2000'/><gridCol @w='3000'/></tblGrid>"
                + "<tr><trPr><tblHeader/></trPr>" + createCell("<gridSpan @val='2'/><vMerge @val='restart'/>", "Fee")
                + "<sdt><sdtContent>" + createCell("<shd @fill='EEEEEE'/>", "100") + "</sdtContent></sdt></tr>"
                + "<tr>" + createCell("<gridSpan @val='2'/><vMerge/>", "").replace(createRun(""), "") + "<tc>"
                + createParagraph("", "Buyer") + "<tbl><tr>" + createCell("", "Bo") + "</tr></tbl><p/></tc></tr>"
                + "<tr><trPr><gridBefore @val='1'/></trPr>" + createCell("", "Ann") + "</tr></tbl>";

        DocxImport imported = new TestFile(body).importFile();

        assertThat(renderLines(imported)).containsExactly("<2x2:Fee|~|100;~|~|Buyer/<Bo>/;|Ann|>", "");
        assertThat(exportEntries(decodeContent(imported)).get("word/document.xml"))
                .contains(
                        "<w:gridCol w:w=\"2000\"/>",
                        "<w:tblHeader/>",
                        "w:fill=\"EEEEEE\"",
                        "<w:gridBefore w:val=\"1\"/>");
    }

    @Test
    void reportsATableThatIsNestedTooDeeply() {
        String body = "<tbl><tr><tc>".repeat(9) + createParagraph("", "Fee") + "</tc></tr></tbl>".repeat(9);

        DocxImport imported = new TestFile(body).importFile();

        assertThat(renderLines(imported)).first().isEqualTo("<".repeat(8) + "Fee>" + "/>".repeat(7));
        assertThat(imported.omissions()).isEqualTo(Map.of(Omission.TABLES, 1));
    }

    @Test
    void numbersNotesInOrderOfReference() {
        String body = """
                <p><r><t>a</t></r><bookmarkStart @id='1' @name='_Ref1'/><r><footnoteReference @id='9'/></r><bookmarkEnd @id='1'/>\
                <r><t>b</t><endnoteReference @id='2'/><footnoteReference @id='3' @customMarkFollows='1'/><t>*</t>\
                <footnoteReference @id='2'/></r>%s</p>
                <sectPr><footnotePr><numStart @val='5'/></footnotePr></sectPr>
                """.formatted(createField("NOTEREF _Ref1", createRun("5")));
        String note = "<%1$s @id='%2$d'><p><r><%1$sRef/><t xml:space='preserve'>%3$s</t></r></p></%1$s>";

        DocxImport imported = new TestFile(body)
                .withPart(
                        "footnotes",
                        note.formatted("footnote", 2, " Second")
                                + note.formatted("footnote", 9, " First</t></r></p><p><r><t>More")
                                + note.formatted("footnote", 3, "* Star"))
                .withPart("endnotes", note.formatted("endnote", 2, " Last"))
                .importFile();

        assertThat(renderLines(imported))
                .containsExactly("a{5}b{i}{*}{6}{5}", "^5 First/More", "^i Last", "^* Star", "^6 Second");
        assertThat(imported.omissions()).isEmpty();
    }

    @Test
    void keepsImagesWithTheirSizeAndPosition() {
        String drawing = """
                <r><drawing><wp:anchor behindDoc='1'><wp:positionH><wp:posOffset>77</wp:posOffset></wp:positionH>\
                <wp:extent cx='635000' cy='317500'/><wp:docPr id='1' descr='Seal'/><a:graphic><a:graphicData>\
                <pic:pic><a:blip r:embed='%s'/></pic:pic></a:graphicData></a:graphic></wp:anchor></drawing></r>""";
        String shape =
                "<r><pict><v:shape style='width:10pt;height:.5in'><v:imagedata r:id='seal'/></v:shape></pict></r>";

        DocxImport imported = new TestFile(
                        "<p>" + drawing.formatted("seal") + shape + drawing.formatted("text") + "</p>")
                .withImage("seal", GIF)
                .withImage("text", "no image")
                .importFile();

        Attributes image = Attributes.of("image", GIF_URL);
        Delta expected = Delta.builder()
                .insert("\uFFFC", image.with("width", 1000).with("height", 500).with("alt", "Seal"))
                .insert("\uFFFC", image.with("width", 200).with("height", 720))
                .insert("\n")
                .build();
        assertThat(TestFile.decodeDisplayedContent(imported)).isEqualTo(expected);
        assertThat(imported.omissions()).isEqualTo(Map.of(Omission.IMAGES, 1));
        assertThat(TestFile.decodeDisplayedContent(TestFile.importExport(decodeContent(imported))))
                .isEqualTo(expected);
        Map<String, String> entries = exportEntries(decodeContent(imported));
        assertThat(entries).containsEntry("word/media/image1.gif", GIF);
        assertThat(entries.get("word/document.xml")).contains("<wp:posOffset>77</wp:posOffset>");
    }

    @Test
    void writesATextBoxBackUnlessItsTextHasGrown() {
        String content = createParagraph("", "Seal") + "<tbl><tr>" + createCell("", "By") + "</tr></tbl><p/>";
        DocxImport imported = new TestFile("<p>" + createRun("Sign")
                        + "<r><pict><v:rect style='top:7pt'><v:textbox><txbxContent>" + content
                        + "</txbxContent></v:textbox></v:rect></pict></r></p>" + createParagraph("", "End"))
                .importFile();
        Document document = Document.fromContent(decodeContent(imported));

        assertThat(renderLines(imported)).containsExactly("Sign", "Seal", "<By>", "", "End");
        assertThat(exportEntries(document.toDelta()).get("word/document.xml"))
                .containsPattern("Sign.*top:7pt.*<w:txbxContent>.*Seal.*By.*</w:txbxContent>.*End");

        document.apply(Delta.insertAt("Sign\nSeal".length(), " and stamp"));

        assertThat(exportEntries(document.toDelta()).get("word/document.xml"))
                .contains("Seal and stamp")
                .doesNotContain("txbxContent");
    }

    @Test
    void reportsTheImagesThatDoNotFitADocument() {
        String shape = "<r><pict><v:shape><v:imagedata r:id='%s'/></v:shape></pict></r>";
        DocxImport imported = new TestFile(
                        "<p>" + shape.formatted("huge") + (shape.formatted("scan") + createRun("x")).repeat(3) + "</p>")
                .withImage("huge", GIF + " ".repeat(DocxFormat.MAX_IMAGE_BYTES))
                .withImage("scan", GIF + " ".repeat(2_500_000))
                .importFile();

        assertThat(renderLines(imported)).containsExactly("{image}x{image}xx");
        assertThat(imported.omissions()).isEqualTo(Map.of(Omission.IMAGES, 2));
    }

    @Test
    void writesBackStylesSectionsAndHeaders() {
        String body =
                "<p><pPr><pStyle @val='Term'/><spacing @after='77'/><sectPr><headerReference @type='default' r:id='header'/>"
                        + "<pgSz @w='11906'/></sectPr></pPr>" + createRun("<sz @val='19'/>", "Most of the text")
                        + createRun("<color @val='FF0000'/>", "Red")
                        + "<r><sym @font='Wingdings' @char='F0A8'/></r></p><p/><sectPr><footerReference @type='default' r:id='footer'/></sectPr>";

        DocxImport imported = new TestFile(body)
                .withPart("styles", "<style @styleId='Term'><rPr><rFonts @ascii='Garamond'/></rPr></style>")
                .withPart("header", createParagraph("", "Draft"))
                .withPart("footer", "<p><fldSimple @instr='PAGE'/><altChunk r:id='other'/></p>")
                .importFile();

        assertThat(imported.omissions()).isEmpty();
        assertThat(decodeContent(imported).getComponent(0).attributes().isEmpty())
                .isTrue();
        Map<String, String> entries = exportEntries(decodeContent(imported));
        assertThat(entries.get("word/document.xml"))
                .contains(
                        "\"Term\"",
                        "w:after=\"77\"",
                        "w:w=\"11906\"",
                        "<w:sz w:val=\"19\"/>",
                        "\"FF0000\"",
                        "w:char=\"F0A8\"")
                .containsPattern("headerReference.*headerReference.*footerReference");
        assertThat(entries.get("word/styles.xml")).contains("Garamond");
        assertThat(entries.get("word/header1.xml")).contains(">Draft<");
        assertThat(entries.get("word/footer2.xml")).contains("PAGE").doesNotContain("altChunk");
    }

    @Test
    void replacesTheFieldsOfAFooterThatReadDocumentPropertiesByTheirText() {
        String condition =
                "IF </instrText></r>" + createField("DOCVARIABLE show", createRun("on")) + "<r><instrText> = on A B";
        String footer = "<p>" + createField("DOCPROP</instrText><instrText>ERTY Number", createRun("No. 7"))
                + createField(condition, createRun("A")) + "<fldSimple @instr='TITLE'>" + createRun("Lease")
                + "</fldSimple>"
                + createField("STYLEREF Title", createRun("Terms")) + "</p>";

        DocxImport imported = new TestFile("<p/><sectPr><footerReference @type='default' r:id='footer'/></sectPr>")
                .withPart("footer", footer)
                .importFile();

        assertThat(imported.omissions()).isEqualTo(Map.of(Omission.FIELDS, 3));
        String exported = exportEntries(decodeContent(imported)).getOrDefault("word/footer1.xml", "");
        assertThat(exported.replaceAll("<[^>]*>", "").strip()).isEqualTo("No. 7ALeaseSTYLEREF TitleTerms");
        assertThat(exported)
                .containsOnlyOnce("\"begin\"")
                .containsOnlyOnce("\"end\"")
                .doesNotContain("fldSimple");
    }

    @Test
    void exportsEditedFormatsAgainstTheStylesOfTheSource() {
        String styles = "<style @styleId='Term'><pPr><jc @val='center'/><numPr><numId @val='1'/></numPr></pPr>"
                + "<rPr><b/><caps/><shd @fill='123456'/></rPr></style>";
        Document document =
                Document.fromContent(decodeContent(new TestFile(createParagraph("<pStyle @val='Term'/>", "Fee"))
                        .withPart("styles", styles)
                        .withPart("numbering", NUMBERING)
                        .importFile()));

        document.apply(Delta.builder()
                .retain(
                        3,
                        Attributes.of("bold", null)
                                .with("caps", null)
                                .with("highlight", null)
                                .with("italic", true))
                .retain(1, Attributes.of("align", null).with("block", null).with("list", null))
                .build());

        assertThat(TestFile.decodeDisplayedContent(TestFile.importExport(document.toDelta())))
                .isEqualTo(Delta.builder()
                        .insert("Fee", Attributes.of("italic", true))
                        .insert("\n")
                        .build());
    }

    @ParameterizedTest
    @CsvSource({"A", "AAAA", "eJwDAAAAAAE="})
    void exportsADocumentWhoseTemplateIsMalformed(String template) {
        Delta content = Delta.builder()
                .insert("Fee", Attributes.of("runStyle", "other"))
                .insert(
                        "\n",
                        Attributes.of("template", template)
                                .with("style", "other")
                                .with("section", "other"))
                .build();

        assertThat(renderLines(TestFile.importExport(content))).containsExactly("Fee");
    }

    private static TestFile createContract(String reference) {
        String clause = "<p><pPr><numPr><ilvl @val='%d'/><numId @val='1'/></numPr></pPr>%s</p>";
        String body = "<bookmarkStart @id='1' @name='top'/><bookmarkEnd @id='1'/>"
                + clause.formatted(0, createRun("Terms"))
                + clause.formatted(1, "")
                + clause.formatted(
                        2,
                        "<bookmarkStart @id='2' @name='Fees'/>" + createRun("Fees") + "<bookmarkEnd @id='2'/>"
                                + createRun(" are due"))
                + clause.formatted(2, createRun("See ") + reference);
        return new TestFile(body).withPart("numbering", NUMBERING);
    }

    private static String createCell(String properties, String text) {
        return "<tc><tcPr>" + properties + "</tcPr>" + createParagraph("", text) + "</tc>";
    }
}
