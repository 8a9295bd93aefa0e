package dev.lattice.docx;

import static dev.lattice.docx.TestFile.createParagraph;
import static dev.lattice.docx.TestFile.createRun;
import static dev.lattice.docx.TestFile.decodeContent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.docx.compare.DraftComparison;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.ot.SuggesterRules;
import dev.lattice.ot.Suggestion;
import dev.lattice.ot.SuggestionResolver;
import dev.lattice.ot.SuggestionResolver.Decision;
import dev.lattice.ot.SuggestionTracker;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Suggestions as tracked changes, in both directions, and the comparison of a returned draft. */
class TrackedChangesTest {
    private static final Attributes CLAUSE = Attributes.of("block", "ordered");
    private static final List<String> WORDS = List.of("the ", "Seller ", "shall ", "not ", "pay ", "250 ", "😀", ", ");
    private static final Delta CONTRACT = Delta.builder()
            .insert("Pay 250 within 30 days.", Attributes.of("bookmark:a", true))
            .insert("\n", CLAUSE)
            .insert("The Seller is liable under ")
            .insert("\uFFFC", Attributes.of("ref", "a"))
            .insert("\n", CLAUSE)
            .insert("Fee")
            .insert("\n", Attributes.of("cell", "t/a/x"))
            .insert("100")
            .insert("\n", Attributes.of("cell", "t/a/y"))
            .insert("Signed.\n")
            .build();

    @Test
    void importsEachAuthorsAdjacentChangesAsOneSuggestion() {
        DocxImport result = new TestFile("<p><del w:author='Ann'><r><delText>30</delText></r></del><ins w:author='Ann'>"
                        + createRun("60") + "</ins>"
                        + createRun("<b/><rPrChange w:author='Bo'><rPr/></rPrChange>", " days") + "</p>"
                        + createParagraph("<jc w:val='center'/><pPrChange w:author='Ann'><pPr/></pPrChange>", "Title")
                        + "<tbl><tr><trPr><del w:author='Bo'/></trPr><tc>" + createParagraph("", "Row")
                        + "</tc></tr></tbl>")
                .importFile();

        assertThat(describeSuggestions(decodeContent(result)))
                .containsExactly(
                        "word:Ann 30|60 {}", "word:Bo | {bold=true}", "word:Ann | {align=center}", "word:Bo Row\n| {}");
        assertThat(result.omissions()).isEmpty();
    }

    @Test
    void exportsRowsFieldsAndFormatsAsTrackedChanges() {
        Delta edit = Delta.builder()
                .retain(4)
                .retain(3, Attributes.of("bold", true))
                .retain(16)
                .retain(1, Attributes.of("indent", 1))
                .retain(27)
                .delete(1)
                .retain(9)
                .insert("\n", Attributes.of("cell", "t/b/x"))
                .insert("\n", Attributes.of("cell", "t/b/y"))
                .build();

        String xml =
                TestFile.exportEntries(suggestEdit(CONTRACT, edit, "a", "ann")).get("word/document.xml");

        assertThat(xml)
                .containsPattern("<w:b/><w:bCs/><w:rPrChange [^>]*w:author=\"ann\"><w:rPr/></w:rPrChange></w:rPr>")
                .containsPattern("<w:pPrChange [^>]*><w:pPr><w:numPr><w:ilvl w:val=\"0\"/>")
                .containsPattern("<w:del [^>]*>.*<w:delInstrText.*<w:delText[^>]*>1.1</w:delText>.*</w:del>")
                .containsPattern("<w:trPr><w:ins ");
    }

    @Test
    void keepsBothReadingsThroughAnExportAndAnImport() {
        for (long seed = 0; seed < 100; seed++) {
            var random = new SplittableRandom(seed);
            Delta content = addSuggestions(random, createText(random), "ann", "bo");

            Delta imported = decodeContent(TestFile.importExport(content));

            for (Decision decision : List.of(Decision.ACCEPT, Decision.REJECT)) {
                assertThat(selectFormats(resolve(imported, decision, id -> true)))
                        .as("seed=" + seed)
                        .isEqualTo(selectFormats(resolve(content, decision, id -> true)));
            }
        }
    }

    @Test
    void suggestsExactlyTheDifferencesOfAReturnedDraft() {
        for (long seed = 0; seed < 200; seed++) {
            var random = new SplittableRandom(seed);
            Delta text = createText(random);
            Delta sent = seed % 2 == 0 ? text : addSuggestions(random, text, "ann");
            Delta untracked = sent.compose(createEdit(random, sent));
            Delta returned = addSuggestions(random, untracked, "counsel");

            Delta edit = compareDrafts(sent, returned, author -> "sam").edit();

            Document result = Document.fromContent(sent);
            SuggesterRules.validateEdit(edit, result, "sam");
            result.apply(edit);
            assertThat(resolve(result.toDelta(), Decision.REJECT, id -> id.endsWith(":sam")))
                    .as("seed=" + seed)
                    .isEqualTo(sent);
            assertThat(resolve(result.toDelta(), Decision.ACCEPT, id -> true).getInsertedText())
                    .as("seed=" + seed)
                    .isEqualTo(resolve(returned, Decision.ACCEPT, id -> true).getInsertedText());
        }
    }

    @Test
    void distinguishesTrackedChangesFromUntrackedOnesAndFromThoseThatWereSent() {
        Delta sent = suggestEdit(
                CONTRACT, Delta.builder().retain(15).insert("60").delete(2).build(), "a", "ann");
        Delta tracked = suggestEdit(
                sent, Delta.builder().retain(4).insert("3").delete(1).build(), "b", "Jane");
        Delta returned =
                tracked.compose(Delta.insertAt(tracked.getInsertedText().indexOf("liable"), "not "));

        DraftComparison.Result result = compareDrafts(sent, returned, author -> author);

        assertThat(describeSuggestions(sent.compose(result.edit())))
                .containsExactly("word:Jane 2|3 {}", "ann 30|60 {}", "word:Untracked change |not  {}");
        assertThat(List.of(result.trackedCount(), result.untrackedCount())).containsExactly(1, 1);
        assertThat(compareDrafts(sent, sent, author -> author).edit()).isEqualTo(Delta.EMPTY);
    }

    @Test
    void fitsNewClausesReferencesRowsAndNotesToTheSentVersion() {
        Delta returned = CONTRACT.compose(Delta.builder()
                .retain(53)
                .insert("Subject to ")
                .insert("\uFFFC", Attributes.of("ref", "a"))
                .insert("\uFFFC", Attributes.of("footnote", "n"))
                .insert("\n", CLAUSE)
                .insert("Tax")
                .insert("\n", Attributes.of("cell", "t/b/x"))
                .insert("\n", Attributes.of("cell", "t/b/y"))
                .retain(15)
                .insert("\nNote")
                .retain(1, Attributes.of("note", "n"))
                .build());

        Delta result = CONTRACT.compose(
                compareDrafts(CONTRACT, returned, author -> author).edit());

        assertThat(LayoutRenderer.renderBlocks(resolve(result, Decision.ACCEPT, id -> true)))
                .isEqualTo(LayoutRenderer.renderBlocks(returned));
        assertThat(LayoutRenderer.renderBlocks(resolve(result, Decision.REJECT, id -> true)))
                .isEqualTo(LayoutRenderer.renderBlocks(CONTRACT));
    }

    @Test
    void ignoresAnEmptyCellThatFillsAGap() {
        Delta sent = CONTRACT.compose(Delta.insertAt(61, "\n", Attributes.of("cell", "t/b/x")));
        Delta returned = sent.compose(Delta.insertAt(62, "\n", Attributes.of("cell", "t/b/y")));
        Delta imported = decodeContent(TestFile.importExport(returned));

        assertThat(imported.getInsertedLength()).isEqualTo(sent.getInsertedLength() + 1);
        assertThat(compareDrafts(sent, returned, author -> author).edit()).isEqualTo(Delta.EMPTY);
    }

    @Test
    void suggestsAReferenceWhoseTargetHasChanged() {
        Delta returned = CONTRACT.compose(Delta.builder()
                .retain(24)
                .retain(3, Attributes.of("bookmark:b", true))
                .retain(24)
                .retain(1, Attributes.of("ref", "b"))
                .build());

        Delta result = CONTRACT.compose(
                compareDrafts(CONTRACT, returned, author -> author).edit());

        assertThat(describeSuggestions(result)).containsExactly("word:Untracked change \uFFFC|2 {}");
    }

    @Test
    void importsADeletedReferenceAsOne() {
        Delta sent = suggestEdit(
                CONTRACT, Delta.builder().retain(51).insert("law").delete(1).build(), "a", "ann");

        assertThat(describeSuggestions(decodeContent(TestFile.importExport(sent))))
                .containsExactly("word:ann \uFFFC|law {}");
        assertThat(compareDrafts(sent, sent, author -> author).edit()).isEqualTo(Delta.EMPTY);
    }

    @Test
    void suggestsATableOfExistingTextSoThatARejectionLeavesNothing() {
        Delta sent = Delta.builder().insert("Fee 100\nSigned.\n").build();
        Delta returned = sent.compose(Delta.insertAt(4, "\n", Attributes.of("cell", "t/a/x")));

        Delta edit = compareDrafts(sent, returned, author -> "sam").edit();

        SuggesterRules.validateEdit(edit, Document.fromContent(sent), "sam");
        assertThat(resolve(sent.compose(edit), Decision.REJECT, id -> true)).isEqualTo(sent);
    }

    private static DraftComparison.Result compareDrafts(
            Delta sent, Delta returned, UnaryOperator<String> selectAuthor) {
        return DraftComparison.compareDrafts(
                sent,
                decodeContent(TestFile.importExport(returned)),
                new DraftComparison.Options("r", Map.of(), selectAuthor),
                byteCount -> {},
                new Omissions());
    }

    private static Delta createText(SplittableRandom random) {
        DeltaBuilder text = Delta.builder();
        for (int line = 0; line < 4; line++) {
            random.ints(random.nextInt(6), 0, WORDS.size()).forEach(index -> text.insert(WORDS.get(index)));
            text.insert("\n", random.nextBoolean() ? CLAUSE : Attributes.NONE);
        }
        return text.build();
    }

    private static Delta createEdit(SplittableRandom random, Delta content) {
        String text = content.getInsertedText();
        int start = alignIndex(text, random.nextInt(text.length()));
        int end = alignIndex(text, Math.min(start + random.nextInt(12), text.length() - 1));
        DeltaBuilder edit = Delta.builder().retain(start);
        if (random.nextInt(4) == 0 && !text.substring(start, end).contains("\n")) {
            return edit.retain(end - start, Attributes.of("italic", true)).build();
        }
        return edit.insert(random.nextInt(4) == 0 ? "\n" : WORDS.get(random.nextInt(WORDS.size())))
                .delete(end - start)
                .build();
    }

    private static int alignIndex(String text, int index) {
        return Character.isLowSurrogate(text.charAt(index)) ? index - 1 : index;
    }

    private static Delta addSuggestions(SplittableRandom random, Delta base, String... authors) {
        Delta content = base;
        for (int index = 0; index < 3; index++) {
            String author = authors[index % authors.length];
            content = suggestEdit(content, createEdit(random, content), author + index, author);
        }
        return content;
    }

    private static Delta suggestEdit(Delta content, Delta edit, String id, String author) {
        return content.compose(new SuggestionTracker(id, author).trackEdit(edit, Document.fromContent(content)));
    }

    private static Delta resolve(Delta content, Decision decision, Predicate<String> isSelected) {
        return content.compose(new SuggestionResolver(decision, isSelected).createEdit(content.getComponents()));
    }

    private static Delta selectFormats(Delta content) {
        return TestFile.removeAttributes(content, "template", "style", "runStyle", "list");
    }

    private static List<String> describeSuggestions(Delta content) {
        return Suggestion.listSuggestions(content.getComponents()).stream()
                .map(suggestion -> "%s %s|%s %s"
                        .formatted(
                                suggestion.author(),
                                suggestion.deletedText(),
                                suggestion.insertedText(),
                                suggestion.formats()))
                .toList();
    }
}
