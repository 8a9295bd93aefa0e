package dev.lattice.docx;

import static dev.lattice.docx.TestFile.createField;
import static dev.lattice.docx.TestFile.createLevel;
import static dev.lattice.docx.TestFile.createList;
import static dev.lattice.docx.TestFile.createParagraph;
import static dev.lattice.docx.TestFile.createRun;
import static dev.lattice.docx.TestFile.decodeContent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.docx.compare.DraftComparison;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Suggestion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What LibreOffice 7.4 changes when it saves a file is no suggestion, and a similar change by a user still is one. */
class ResavedDraftTest {
    private static final String END = createParagraph("", "End");

    @Test
    void ignoresTheFormatsOfATableStyleWhereThatApplies() {
        String styles = "<style @styleId='Base'><pPr><jc @val='center'/></pPr></style>"
                + "<style @styleId='Grid'><basedOn @val='Base'/>"
                + "<tblStylePr @type='firstRow'><rPr><b/></rPr></tblStylePr></style>";
        String table =
                "<tbl><tblPr><tblStyle @val='Grid'/></tblPr><tr><tc><p>%s</p></tc></tr><tr><tc><p>%s</p></tc></tr></tbl>";
        String center = "<pPr><jc @val='center'/></pPr>";
        TestFile sent = new TestFile(table.formatted(createRun("Fee"), createRun("100"))).withPart("styles", styles);

        assertThat(listChanges(
                        sent,
                        new TestFile(table.formatted(center + createRun("<b/>", "Fee"), center + createRun("100")))))
                .isEmpty();
        assertThat(listChanges(sent, new TestFile(table.formatted(createRun("<i/>", "Fee"), createRun("<b/>", "100")))))
                .containsExactly("|{italic=true}", "|{bold=true}");
    }

    @Test
    void ignoresTheEmptyCellsOfAColumnThatOnlyAMergedCellHad() {
        String cell = "<tc>" + createParagraph("", "Fee") + "</tc>";
        String table = "<tbl><tr><tc><tcPr><gridSpan @val='2'/></tcPr>" + createParagraph("", "Title")
                + "</tc></tr><tr>" + cell + "%s</tr></tbl>" + END;
        var sent = new TestFile(table.formatted(""));

        assertThat(listChanges(sent, new TestFile(table.formatted("<tc><p/></tc>"))))
                .isEmpty();
        assertThat(listChanges(sent, new TestFile(table.formatted(cell)))).containsExactly("|Fee\n{}");
    }

    @Test
    void ignoresAnotherSpellingOfALink() {
        assertThat(listChanges(createLinkFile("http://Example.com"), createLinkFile("http://example.com/")))
                .isEmpty();
        assertThat(listChanges(createLinkFile("http://a.com/é%"), createLinkFile("http://a.com/%C3%A9%25")))
                .isEmpty();
        assertThat(listChanges(createLinkFile("http://a.com/b"), createLinkFile("http://a.com/B")))
                .containsExactly("|{link=http://a.com/B}");
    }

    @Test
    void ignoresTheEmptyLinesAndTheFormatsOfASectionBreak() {
        String text = createParagraph("", "Text");
        var sent = new TestFile(text + "<p/><p><pPr><jc @val='center'/><sectPr/></pPr></p>" + END);
        String sectionBreak = "<p><pPr><sectPr/></pPr></p>";

        assertThat(listChanges(sent, new TestFile(text + sectionBreak + END))).isEmpty();
        assertThat(listChanges(sent, new TestFile(text + "<p/>" + sectionBreak + END)))
                .isEmpty();
        assertThat(listChanges(new TestFile(text + "<p/>" + END), new TestFile(text + END)))
                .containsExactly("\n|{}");
    }

    @Test
    void ignoresTheFormatsOfATableOfContentsAndOfABreak() {
        String body = "<p>" + createField("TOC", "%s") + "</p><p><r><rPr>%s</rPr><br @type='page'/></r></p>" + END;
        var sent = new TestFile(body.formatted(createRun("<u @val='single'/>", "Fees"), ""));

        assertThat(listChanges(sent, new TestFile(body.formatted(createRun("Fees"), "<b/>"))))
                .isEmpty();
        assertThat(listChanges(sent, new TestFile(body.formatted(createRun("Costs"), ""))))
                .containsExactly("Fees|Costs{}");
    }

    @Test
    void suggestsOnlyTheTextThatMakesAHeadingASentence() {
        String level = "<outlineLvl @val='2'/>";
        var sent = new TestFile(createParagraph(level, "Fees") + END);

        assertThat(listChanges(sent, new TestFile(createParagraph(level, "Fees.") + END)))
                .containsExactly("|.{}");
        assertThat(listChanges(sent, new TestFile(createParagraph("", "Fees") + END)))
                .hasSize(1);
    }

    @Test
    void readsNoIndentFromTheStyleOfAListThatAParagraphLeaves() {
        String properties = "<pStyle @val='Clause'/><numPr><numId @val='0'/></numPr>";
        TestFile sent = new TestFile(createParagraph(properties, "Text"))
                .withPart(
                        "styles",
                        "<style @styleId='Clause'><pPr><numPr><numId @val='1'/></numPr><ind @left='720'/></pPr></style>")
                .withPart("numbering", createList(1, createLevel(0, "decimal", "%1", "")));

        assertThat(listChanges(sent, new TestFile(createParagraph("<ind @start='0'/>", "Text"))))
                .isEmpty();
    }

    @Test
    void reportsOnlyTheLossOfAHeaderThatIsDisplayed() {
        String body = END + "<sectPr><headerReference @type='first' r:id='header'/>%s</sectPr>";
        String header = createParagraph("", "Draft");

        assertThat(listChanges(new TestFile(body.formatted("")).withPart("header", header), new TestFile(END)))
                .isEmpty();
        assertThat(listChanges(
                        new TestFile(body.formatted("<titlePg/>")).withPart("header", header), new TestFile(END)))
                .containsExactly("CHANGED_HEADERS");
    }

    @Test
    void exportsALinkWithSeveralFormatsAsOneElement() {
        Attributes link = Attributes.of("link", "https://example.com");
        Delta content = Delta.builder()
                .insert("see ", link)
                .insert("here", link.with("bold", true))
                .insert(" now\n")
                .build();

        assertThat(TestFile.exportEntries(content).get("word/document.xml"))
                .containsOnlyOnce("<w:hyperlink ")
                .contains("here</w:t></w:r></w:hyperlink>");
    }

    private static TestFile createLinkFile(String target) {
        return new TestFile("<p><hyperlink r:id='a'>" + createRun("Terms") + "</hyperlink></p>").withLink("a", target);
    }

    /** Returns the deleted text, the inserted text and the formats of each suggestion, and then the omissions. */
    private static List<String> listChanges(TestFile sentFile, TestFile returnedFile) {
        Delta sent = decodeContent(sentFile.importFile());
        var omissions = new Omissions();
        Delta edit = DraftComparison.compareDrafts(
                        sent,
                        decodeContent(returnedFile.importFile()),
                        new DraftComparison.Options("r", Map.of(), author -> author),
                        byteCount -> {},
                        omissions)
                .edit();
        List<String> changes = new ArrayList<>();
        for (Suggestion suggestion :
                Suggestion.listSuggestions(sent.compose(edit).getComponents())) {
            changes.add(suggestion.deletedText() + "|" + suggestion.insertedText() + suggestion.formats());
        }
        omissions.getCounts().keySet().forEach(omission -> changes.add(omission.name()));
        return changes;
    }
}
