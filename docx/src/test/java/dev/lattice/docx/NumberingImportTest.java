package dev.lattice.docx;

import static dev.lattice.docx.TestFile.createLevel;
import static dev.lattice.docx.TestFile.createList;
import static dev.lattice.docx.TestFile.createParagraph;
import static dev.lattice.docx.TestFile.renderLines;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NumberingImportTest {
    private static final String CLAUSE_LEVELS = createLevel(0, "decimal", "%1", "")
            + createLevel(1, "decimal", "%1.%2", "")
            + createLevel(2, "lowerLetter", "(%3)", "");

    @Test
    void keepsNumbersAutomatic() {
        DocxImport result = importItems(createList(1, CLAUSE_LEVELS), "1:0 1:1 1:2 1:2 1:0 1:2");

        assertThat(renderLines(result)).containsExactly("[1]", "[1.1]", "[(a)]", "[(b)]", "[2]", "[(a)]");
        assertThat(result.omissions()).doesNotContainKey(Omission.NUMBERING);
    }

    @Test
    void countsEachListByItself() {
        DocxImport result = importItems(
                createList(1, CLAUSE_LEVELS + createLevel(3, "upperLetter", "%4.", "")) + createList(2, CLAUSE_LEVELS),
                "1:0 1:1 1:3 2:0 2:1");

        assertThat(renderLines(result)).containsExactly("[1]", "[1.1]", "[A.]", "[1]", "[1.1]");
        assertThat(result.omissions()).isEmpty();
    }

    @Test
    void sharesCountersAmongConcreteListsAndRestartsOnceForAnOverride() {
        String numbering = createList(1, createLevel(0, "decimal", "%1.", ""))
                + """
                <num @numId='2'><abstractNumId @val='1'/><lvlOverride @ilvl='0'>%s</lvlOverride></num>
                <num @numId='3'><abstractNumId @val='1'/><lvlOverride @ilvl='0'><startOverride @val='7'/></lvlOverride></num>
                """.formatted(createLevel(0, "upperRoman", "Part %1", ""));

        assertThat(readLabels(numbering, "1:0 2:0 1:0 3:0 3:0 1:0 0:0 9:0"))
                .containsExactly("[1.]", "[Part II]", "[3.]", "[7.]", "[8.]", "[9.]", "", "");
    }

    @Test
    void appliesLegalNumberingRestartLevelsAndSkippedLevels() {
        String numbering = createList(
                1,
                createLevel(0, "upperRoman", "Article %1", "")
                        + createLevel(1, "decimalZero", "Section %1.%2", "<isLgl/>")
                        + createLevel(2, "lowerLetter", "(%3)", "<lvlRestart @val='1'/>")
                        + createLevel(3, "decimal", "%4)", "<lvlRestart @val='0'/>"));

        assertThat(readLabels(numbering, "1:1 1:2 1:3 1:1 1:2 1:0 1:2 1:3"))
                .containsExactly(
                        "[Section 1.01]", "[(a)]", "[1)]", "[Section 1.02]", "[(b)]", "[Article II]", "[(a)]", "[2)]");
    }

    @Test
    void numbersParagraphsThroughStylesAndListStyles() {
        String numbering = createList(
                        1,
                        createLevel(0, "decimal", "%1.", "<pStyle @val='Clause'/>")
                                + createLevel(1, "lowerRoman", "(%2)", "<pStyle @val='Sub'/><suff @val='space'/>"))
                + createList(2, "<numStyleLink @val='Legal'/>");
        String styles = """
                <style @styleId='Legal' @type='numbering'><pPr><numPr><numId @val='1'/></numPr></pPr></style>
                <style @styleId='Clause'><pPr><numPr><numId @val='2'/></numPr></pPr></style>
                <style @styleId='Sub'><basedOn @val='Clause'/></style>
                <style @styleId='Derived'><basedOn @val='Sub'/></style>
                <style @styleId='Plain'><basedOn @val='Sub'/><pPr><numPr><numId @val='0'/></numPr></pPr></style>
                """;
        String body = Arrays.stream("Clause Sub Derived Plain Clause".split(" "))
                .map(style -> createParagraph("<pStyle @val='" + style + "'/>", "x"))
                .collect(Collectors.joining());

        assertThat(renderLines(new TestFile(body)
                        .withPart("numbering", numbering)
                        .withPart("styles", styles)
                        .importFile()))
                .containsExactly("[1.]x", "[(i)]x", "[(ii)]x", "x", "[2.]x");
    }

    @ParameterizedTest
    @CsvSource({
        "lowerLetter, 28, bb, false", "upperRoman, 1994, MCMXCIV, false", "ordinal, 112, 112th, false",
        "ordinal, 23, 23rd, false", "cardinalText, 121, One hundred twenty-one, false",
                "ordinalText, 40, Fortieth, false",
        "ordinalText, 22, Twenty-second, false", "chineseCounting, 21, 二十一, false", "chicago, 6, ††, false",
        "thaiCounting, 3, 3, true", "lowerLetter, 999999999, 999999999, true"
    })
    void formatsCountOrReportsIt(String format, int start, String expectedLabel, boolean isApproximate) {
        String level = createLevel(0, format, "%1.", "").replace("start @val='1'", "start @val='" + start + "'");

        DocxImport result = importItems(createList(1, level), "1:0");

        // The schema has no start of over five digits.
        assertThat(renderLines(result))
                .containsExactly(start > 99_999 ? expectedLabel + ".\t" : "[" + expectedLabel + ".]");
        assertThat(result.omissions().containsKey(Omission.APPROXIMATE_NUMBERS)).isEqualTo(isApproximate);
    }

    @Test
    void keepsACheckBoxThatIsABullet() {
        String font = "<rPr><rFonts @ascii='Wingdings'/></rPr>";
        String numbering =
                createList(1, createLevel(0, "bullet", "\uF0A7", font) + createLevel(1, "bullet", "\uF0FE", font));

        assertThat(readLabels(numbering, "1:0 1:1")).containsExactly("[▪]", "[☑]");
    }

    @Test
    void countsAHiddenParagraphButNotADeletedOne() {
        String body = createItem("1:0", "")
                + createItem("1:0", "<del/>")
                + createItem("1:0", "<vanish/>")
                + createItem("1:0", "");

        assertThat(renderLines(new TestFile(body)
                        .withPart("numbering", createList(1, CLAUSE_LEVELS))
                        .importFile()))
                .containsExactly("1\t", "2\t", "3\t");
    }

    @Test
    void skipsAParagraphThatIsOnlyASectionBreak() {
        String body = createItem("1:0", "").replace("</pPr>", "<sectPr/></pPr>") + createItem("1:0", "");

        assertThat(renderLines(new TestFile(body)
                        .withPart("numbering", createList(1, CLAUSE_LEVELS))
                        .importFile()))
                .containsExactly("", "[1]");
    }

    @Test
    void keepsAListAutomaticAroundADeletedParagraph() {
        String body = createItem("1:0", "") + createItem("1:0", "<del/>") + createItem("1:0", "");

        assertThat(renderLines(new TestFile(body)
                        .withPart("numbering", createList(1, CLAUSE_LEVELS))
                        .importFile()))
                .containsExactly("[1]", "[2]", "[2]");
    }

    @Test
    void countsALevelThatHasNoLabel() {
        String numbering = createList(1, createLevel(0, "none", "", "") + createLevel(1, "lowerLetter", "(%2)", ""));

        assertThat(readLabels(numbering, "1:1 1:1 1:0 1:1")).containsExactly("[(a)]", "[(b)]", "[]", "[(a)]");
    }

    @Test
    void computesTheNumberOfAListField() {
        String field = "<fldSimple @instr='LISTNUM \\l 3'/>";
        String body = createItem("1:1", "").replace("</p>", field + field + "</p>");

        assertThat(renderLines(new TestFile(body)
                        .withPart("numbering", createList(1, CLAUSE_LEVELS))
                        .importFile()))
                .containsExactly("[1.1](a)(b)");
    }

    private static List<String> readLabels(String numbering, String items) {
        return renderLines(importItems(numbering, items)).stream()
                .map(String::strip)
                .toList();
    }

    /** @param items pairs of {@code numId:ilvl} */
    private static DocxImport importItems(String numbering, String items) {
        String body = Arrays.stream(items.split(" "))
                .map(item -> createItem(item, ""))
                .collect(Collectors.joining());
        return new TestFile(body).withPart("numbering", numbering).importFile();
    }

    private static String createItem(String item, String markProperties) {
        return "<p><pPr><numPr><ilvl @val='%s'/><numId @val='%s'/></numPr><rPr>%s</rPr></pPr></p>"
                .formatted(item.split(":")[1], item.split(":")[0], markProperties);
    }
}
