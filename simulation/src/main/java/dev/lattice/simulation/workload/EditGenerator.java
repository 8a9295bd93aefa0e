package dev.lattice.simulation.workload;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.ContiguityCheck;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.check.EditIntent;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Creates the edits of all users: keystrokes, pastes, deletions and formatting, concentrated so that they conflict. */
final class EditGenerator {
    /** An edit, and what it means in the copy that it was made for. */
    record GeneratedEdit(Delta delta, EditIntent intent) {}

    /** A control character, which the schema forbids. */
    static final String INVALID_TEXT = "\u0001";

    private static final int FIRST_SUPPLEMENTARY_CODE_POINT = 0x20000;
    private static final int LAST_BASIC_CODE_POINT = 0xD7A3;
    private static final int CONFLICT_RANGE_LENGTH = 12;
    private static final int MAX_PASTE_LENGTH = 3000;
    private static final List<Attributes> FORMATS = List.of(
            Attributes.of("bold", true),
            Attributes.of("bold", null),
            Attributes.of("script", "sub"),
            Attributes.of("script", "super"));
    private static final Attributes INSERTION = Attributes.of("ins", "a:user");
    private static final List<Attributes> SUGGESTION_CHANGES = List.of(
            Attributes.of("del:a", "user"),
            Attributes.of("del:b", "other"),
            Attributes.of("format:a", "user\tbold\t\ttrue").with("bold", true),
            Attributes.of("ins", null).with("del:a", null).with("format:a", null));

    private final ScheduleContext context;
    private final RandomGenerator random;
    private final boolean usesStructure;
    private final ContiguityCheck contiguityCheck = new ContiguityCheck();
    private final List<DocumentHistory> samePositionHistories = new ArrayList<>();
    private int nextBasicCodePoint = EditIntent.FIRST_UNIQUE_CODE_POINT;
    private int nextSupplementaryCodePoint = FIRST_SUPPLEMENTARY_CODE_POINT;

    /** @param usesStructure whether pastes have the tables, lists and objects of schema version 2 */
    EditGenerator(ScheduleContext context, boolean usesStructure) {
        this.usesStructure = usesStructure;
        this.context = context;
        this.random = context.getRandom();
    }

    DocumentRequest.Create createCreation(String user) {
        byte[] content = DeltaCodec.encode(Delta.insertAt(0, createUniqueText(8) + "\n"));
        return new DocumentRequest.Create(user, content, random.nextLong(1, 1L << Integer.SIZE));
    }

    /** Restricts the document to runs of typing that begin at its start or its end, and so compete for two indexes. */
    void restrictToRuns(DocumentHistory history) {
        samePositionHistories.add(history);
    }

    /** Checks that each run of typing is contiguous in the documents of {@link #restrictToRuns}. */
    void checkContiguity() {
        for (DocumentHistory history : samePositionHistories) {
            contiguityCheck.checkText(
                    history.getDocumentId(),
                    history.getContent(history.getCommittedSeq()).getText());
            context.countPath("check.contiguity");
        }
    }

    /** Types or backspaces at {@code caret}, which follows the user's own typing, or else makes another edit. */
    GeneratedEdit createEditAtCaret(DocumentHistory history, Document content, int caret) {
        if (random.nextInt(samePositionHistories.contains(history) ? 8 : 2) == 0) {
            return createEdit(history, content);
        }
        int previousIndex = alignIndex(content, caret - 1);
        if (random.nextInt(6) == 0) {
            return createReplacement(content, previousIndex, caret, "");
        }
        String text = createUniqueText(1);
        contiguityCheck.recordContinuation(content.getText(previousIndex, caret).codePointAt(0), text);
        context.countPath("client.edit.continuation");
        return createReplacement(content, caret, caret, text);
    }

    GeneratedEdit createEdit(DocumentHistory history, Document content) {
        if (samePositionHistories.contains(history)) {
            String text = createUniqueText(random.nextInt(1, 3));
            contiguityCheck.recordStart(text);
            int index = random.nextBoolean() ? 0 : content.getLength() - 1;
            return createReplacement(content, index, index, text);
        }
        int startIndex = pickIndex(content);
        int choice = random.nextInt(100);
        if (choice < 55) {
            return createReplacement(content, startIndex, startIndex, createUniqueText(random.nextInt(1, 3)));
        }
        if (choice < 58) {
            String paste =
                    createUniqueText(1) + "x".repeat(random.nextInt(MAX_PASTE_LENGTH)) + "\n" + createUniqueText(1);
            if (!usesStructure) {
                return createReplacement(content, startIndex, startIndex, paste);
            }
            context.countPath("client.edit.structure");
            Delta structured = StructuredText.addStructure(paste);
            DeltaBuilder edit = Delta.builder().retain(startIndex);
            structured.getComponents().forEach(run -> edit.insert(run.text(), run.attributes()));
            return new GeneratedEdit(
                    edit.build(),
                    createReplacement(content, startIndex, startIndex, structured.getInsertedText())
                            .intent());
        }
        int maxLength = choice < 62 ? 2 * MAX_PASTE_LENGTH : 4;
        int endIndex = alignIndex(content, startIndex + random.nextInt(1, maxLength));
        if (choice < 88 || content.getText(startIndex, endIndex).contains("\n")) {
            return createReplacement(content, startIndex, endIndex, createUniqueText(random.nextInt(2)));
        }
        Delta format = Delta.builder()
                .retain(startIndex)
                .retain(endIndex - startIndex, selectFormat(startIndex))
                .build();
        return new GeneratedEdit(format, new EditIntent("", "", ""));
    }

    /** Inserts {@code length} characters at the start. They are not unique, so the document is no longer restricted to runs. */
    GeneratedEdit createPaste(DocumentHistory history, Document content, String text) {
        samePositionHistories.remove(history);
        return createReplacement(content, 0, 0, createUniqueText(1) + text + createUniqueText(1));
    }

    /** Creates an edit that the owner must reject. */
    GeneratedEdit createInvalidEdit() {
        return new GeneratedEdit(Delta.insertAt(0, INVALID_TEXT), new EditIntent("", "", ""));
    }

    private GeneratedEdit createReplacement(Document content, int startIndex, int endIndex, String text) {
        String textBefore = content.getText(alignIndex(content, Math.max(0, startIndex - 3)), startIndex);
        String textAfter = content.getText(endIndex, alignIndex(content, endIndex + 3));
        return new GeneratedEdit(
                Delta.builder()
                        .retain(startIndex)
                        .insert(text, usesStructure && text.hashCode() % 3 == 0 ? INSERTION : Attributes.NONE)
                        .delete(endIndex - startIndex)
                        .build(),
                new EditIntent(text, content.getText(startIndex, endIndex), textBefore + text + textAfter));
    }

    /** With structure, a format may be a suggested deletion, or the resolution of a suggestion. */
    private Attributes selectFormat(int startIndex) {
        Attributes format = context.pickElement(FORMATS);
        return usesStructure && startIndex % 2 == 0 ? SUGGESTION_CHANGES.get(FORMATS.indexOf(format)) : format;
    }

    private int pickIndex(Document content) {
        return alignIndex(
                content, random.nextInt(random.nextInt(4) == 0 ? content.getLength() : CONFLICT_RANGE_LENGTH));
    }

    /** Returns the nearest index at or before {@code index} that precedes the final newline and splits no surrogate pair. */
    private static int alignIndex(Document content, int index) {
        int boundedIndex = Math.min(index, content.getLength() - 1);
        return Character.isLowSurrogate(content.getCharAt(boundedIndex)) ? boundedIndex - 1 : boundedIndex;
    }

    private String createUniqueText(int codePointCount) {
        var text = new StringBuilder();
        for (int index = 0; index < codePointCount; index++) {
            boolean basic = random.nextInt(8) > 0 && nextBasicCodePoint <= LAST_BASIC_CODE_POINT;
            text.appendCodePoint(basic ? nextBasicCodePoint++ : nextSupplementaryCodePoint++);
        }
        return text.toString();
    }
}
