package dev.lattice.docx;

import static dev.lattice.docx.TestFile.createRun;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.docx.write.DocxExport;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentThread;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class CommentTest {
    private static final String EXTENSION_NAMESPACE = " xmlns:e='http://schemas.microsoft.com/office/word/2012/wordml'";

    @Test
    void importsThreadsAsWordWritesThem() {
        DocxImport result = new TestFile("<p>" + createRun("Pay ")
                        + "<commentRangeStart @id='0'/><commentRangeStart @id='1'/>" + createRun("250")
                        + "</p><p>" + createRun("now") + "<commentRangeEnd @id='0'/>" + createReference(0)
                        + "<commentRangeEnd @id='1'/>" + createReference(1)
                        + createRun(" or lat") + createReference(2) + createRun("er.") + "</p>")
                .withPart(
                        "comments",
                        createComment(
                                        0,
                                        "Bea",
                                        "2027-01-05T09:30:00Z",
                                        "<p>" + createRun("Too")
                                                + "<r><tab/></r><del><r><delText>low</delText></r></del></p><p x:paraId='A'>"
                                                + createRun("high") + "</p>")
                                + createComment(
                                        1,
                                        "Sam",
                                        "2027-01-05T10:30:00",
                                        "<p x:paraId='B'>" + createRun("Agreed") + "</p>")
                                + createComment(2, "", "yesterday", "<p>" + createRun("When?") + "</p>")
                                + createComment(3, "Sam", "", "<p>" + createRun("In a header") + "</p>"))
                .withPart(
                        "commentsExtended",
                        "<e:commentEx%1$s e:paraId='A' e:done='1'/><e:commentEx%1$s e:paraId='B' e:paraIdParent='A' e:done='1'/>"
                                .formatted(EXTENSION_NAMESPACE))
                .importFile();

        assertThat(describeThreads(result))
                .containsExactly("[250\nnow] resolved Bea: Too\t\nhigh / Sam: Agreed", "[later] : When?");
        assertThat(result.threads().stream()
                        .flatMap(thread -> thread.comments().stream())
                        .map(Comment::timeMillis))
                .containsExactly(1_799_141_400_000L, 1_799_145_000_000L, 0L);
        assertThat(result.omissions()).isEqualTo(Map.of(Omission.COMMENTS, 1));
    }

    @Test
    void omitsAThreadPastALimit() {
        DocxImport result = new TestFile("<p>" + createRun("Pay") + createReference(0) + "</p>")
                .withPart(
                        "comments",
                        createComment(
                                0, "Bea", "", "<p>" + createRun("x".repeat(Comment.MAX_TEXT_LENGTH + 1)) + "</p>"))
                .importFile();

        assertThat(result.threads()).isEmpty();
        assertThat(result.omissions()).isEqualTo(Map.of(Omission.COMMENTS, 1));
    }

    @Test
    void keepsTextNamesAndPrivacyThroughAnExport() {
        var thread = CommentThread.createThread(
                "Buyer & Co",
                4,
                7,
                true,
                List.of(
                        new Comment(1, "bea", "Bea <B>", 1_000, "One\n\ttwo & 😀", false),
                        new Comment(2, "ben", "Ben", 2_000, "Three", false)));

        DocxImport result = importExport(Delta.insertAt(0, "Pay 250 now\n"), List.of(thread));

        assertThat(describeThreads(result))
                .containsExactly("[250] resolved private Bea <B>: One\n\ttwo & 😀 / Ben: Three");
    }

    /** Every range, also an empty one, keeps its characters other than newlines, and no comment changes the content. */
    @Test
    void keepsEveryRangeOfAStructuredContent() {
        Delta content = Delta.builder()
                .insert("\nab")
                .insert("cd", Attributes.of("link", "https://example.com/"))
                .insert(String.valueOf(Schema.OBJECT_CHARACTER), Attributes.of("footnote", "n1"))
                .insert("\n\nef")
                .insert("\n", Attributes.of("cell", "t/0/0"))
                .insert("\n", Attributes.of("cell", "t/0/1").with("merged", "left"))
                .insert("g\nhi")
                .insert("\n", Attributes.of("note", "n1"))
                .insert("\n", Attributes.of("note", "end"))
                .build();
        String text = content.getInsertedText();
        int noteStart = text.indexOf("hi");
        Delta plainImport = TestFile.decodeContent(TestFile.importExport(content));
        for (int start = 0; start < text.length(); start++) {
            for (int end = start; end <= text.length(); end++) {
                var thread = CommentThread.createThread(
                        "", start, end, false, List.of(new Comment(1, "bea", "Bea", 0, "Why?", false)));
                DocxImport result = importExport(content, List.of(thread));

                assertThat(TestFile.decodeContent(result)).isEqualTo(plainImport);
                assertThat(result.threads()).hasSize(1);
                String expected = text.substring(
                                start,
                                text.substring(start, Math.max(start, noteStart))
                                                .isBlank()
                                        ? end
                                        : Math.min(end, noteStart))
                        .strip();
                if (!expected.isEmpty()) {
                    assertThat(readQuote(result, result.threads().get(0)).strip())
                            .as("start=%d, end=%d", start, end)
                            .isEqualTo(expected);
                }
            }
        }
    }

    private static DocxImport importExport(Delta content, List<CommentThread> threads) {
        var output = new ByteArrayOutputStream();
        DocxExport.writeFile(content.getComponents(), threads, Map.of(), output, byteCount -> {});
        return DocxImport.convertFile(output.toByteArray(), byteCount -> {});
    }

    private static String createReference(int id) {
        return "<r><commentReference @id='" + id + "'/></r>";
    }

    private static String createComment(int id, String author, String date, String paragraphs) {
        return "<comment @id='%d' @author='%s' @date='%s'>%s</comment>".formatted(id, author, date, paragraphs);
    }

    private static String readQuote(DocxImport result, CommentThread thread) {
        return TestFile.decodeContent(result).getInsertedText().substring(thread.start(), thread.end());
    }

    private static List<String> describeThreads(DocxImport result) {
        return result.threads().stream()
                .map(thread -> "[" + readQuote(result, thread) + "] " + (thread.isResolved() ? "resolved " : "")
                        + (thread.isPrivate() ? "private " : "")
                        + thread.comments().stream()
                                .map(comment -> comment.name() + ": " + comment.text())
                                .collect(Collectors.joining(" / ")))
                .toList();
    }
}
