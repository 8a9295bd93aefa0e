package dev.lattice.docx.read;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.Omission;
import dev.lattice.docx.model.Field;
import dev.lattice.docx.model.ParagraphFormat;
import dev.lattice.docx.xml.Element;
import dev.lattice.protocol.content.ListDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The fields that are open at a position of a story (ECMA-376, 17.16). Word displays their results, not their instructions. */
final class FieldStack {
    static final class OpenField {
        private final StringBuilder instruction = new StringBuilder();
        private final Element formData;
        private @Nullable Field parsed;
        private @Nullable String link;
        private boolean hasResult;

        private OpenField(Element formData, @Nullable String link) {
            this.formData = formData;
            this.link = link;
        }
    }

    private final ReadContext context;
    private final Deque<OpenField> fields = new ArrayDeque<>();
    private @Nullable ListDefinition latestList;
    private int paragraphLevel = -1;
    private int outlineLevel;

    FieldStack(ReadContext context) {
        this.context = context;
    }

    /** Sets what a field that displays a number counts from. */
    void startParagraph(@Nullable ListDefinition list, int level, int newOutlineLevel) {
        latestList = list == null ? latestList : list;
        paragraphLevel = list == null ? -1 : level;
        outlineLevel = newOutlineLevel == ParagraphFormat.BODY_LEVEL ? 0 : newOutlineLevel;
    }

    void beginField(Element formData) {
        DocxException.requireAtMost("fieldDepth", fields.size() + 1L, DocxFormat.MAX_NESTING_DEPTH);
        fields.push(new OpenField(formData, getLink()));
    }

    boolean isInField() {
        return !fields.isEmpty();
    }

    /** Returns whether the position is within an instruction. */
    boolean isInInstruction() {
        return findInstruction() != null;
    }

    private @Nullable OpenField findInstruction() {
        for (OpenField field : fields) {
            if (field.parsed == null) {
                return field;
            }
        }
        return null;
    }

    /** Adds {@code text} to the innermost instruction, as the result of a nested field is. Returns false outside one. */
    boolean tryAppendInstruction(String text) {
        OpenField field = findInstruction();
        if (field != null) {
            context.chargeNode(2 * text.length());
            field.instruction.append(text);
        } else {
            fields.forEach(open -> open.hasResult = true);
        }
        return field != null;
    }

    @Nullable
    String getLink() {
        return fields.isEmpty() ? null : fields.element().link;
    }

    /** Ends the instruction of the innermost field, and returns it unless it has ended before. */
    Optional<Field> separateField() {
        OpenField field = fields.peek();
        if (field == null || field.parsed != null) {
            return Optional.empty();
        }
        Field parsed = parseInstruction(field.instruction);
        field.parsed = parsed;
        if (parsed.type().equals("HYPERLINK")) {
            field.link = parsed.findOperand("\\l", "\\o", "\\t", "\\*").orElse("")
                    + parsed.findSwitchValue("\\l").map(anchor -> "#" + anchor).orElse("");
        }
        return Optional.of(parsed);
    }

    /** Ends the innermost field. Returns what it displays if Word computes that instead of storing a result. */
    String endField() {
        OpenField field = fields.poll();
        return field == null || field.parsed == null || field.hasResult
                ? ""
                : computeResult(field.parsed, field.formData);
    }

    private String computeResult(Field field, Element formData) {
        List<String> arguments = field.arguments();
        return switch (field.type()) {
            case "FORMCHECKBOX" -> {
                Element box = formData.getChild("checkBox");
                yield box.getChild(box.getChild("checked").isPresent() ? "checked" : "default")
                                .isOn()
                        ? "☒"
                        : "☐";
            }
            case "FORMDROPDOWN" -> {
                Element list = formData.getChild("ddList");
                int index = list.getChild("result")
                        .findInteger()
                        .orElse(list.getChild("default").findInteger().orElse(0));
                List<Element> entries = list.getChildren("listEntry");
                yield index >= 0 && index < entries.size() ? entries.get(index).getValue() : "";
            }
            case "MACROBUTTON", "GOTOBUTTON" ->
                String.join(" ", arguments.subList(Math.min(1, arguments.size()), arguments.size()));
            case "SYMBOL" ->
                Symbols.decodeSymbol(
                        field.findOperand()
                                .filter(code -> code.matches("[1-9][0-9]{0,6}|0[xX][0-9a-fA-F]{1,6}"))
                                .map(Integer::decode)
                                .orElse(-1),
                        field.findSwitchValue("\\f").orElse(""),
                        context.omissions());
            case "EQ" -> {
                context.omissions().addOmission(Omission.EQUATIONS);
                yield String.join(" ", arguments);
            }
            case "LISTNUM" -> countListNumber(field);
            case "AUTONUM" -> countNumber(getNamedList("autonum"), 0);
            case "AUTONUMLGL" -> countNumber(getNamedList("legaldefault"), outlineLevel);
            case "AUTONUMOUT" -> countNumber(getNamedList("outlinedefault"), outlineLevel);
            default -> "";
        };
    }

    private String countListNumber(Field field) {
        ListDefinition list = field.findOperand("\\l", "\\s", "\\*")
                .flatMap(context.numbering()::findNamedList)
                .orElseGet(() -> latestList == null ? getNamedList("numberdefault") : latestList);
        int defaultLevel =
                latestList != null && list.counterId().equals(latestList.counterId()) ? paragraphLevel + 2 : 1;
        int level =
                Element.parseInteger(field.findSwitchValue("\\l").orElse("")).orElse(defaultLevel);
        int index = Math.max(0, Math.min(level, ListDefinition.LEVEL_COUNT) - 1);
        Element.parseInteger(field.findSwitchValue("\\s").orElse(""))
                .ifPresent(start -> context.counter().setNextCount(list, index, start));
        return countNumber(list, index);
    }

    private ListDefinition getNamedList(String name) {
        return context.numbering().findNamedList(name).orElseThrow();
    }

    /** The standard leaves open how these fields count among paragraphs. */
    private String countNumber(ListDefinition list, int index) {
        context.omissions().addOmission(Omission.APPROXIMATE_NUMBERS);
        return context.counter().countItem(list, index).getText();
    }

    private Field parseInstruction(CharSequence instruction) {
        List<String> tokens = new ArrayList<>();
        int index = 0;
        while (index < instruction.length()) {
            if (Character.isWhitespace(instruction.charAt(index))) {
                index++;
                continue;
            }
            boolean isQuoted = instruction.charAt(index) == '"';
            var token = new StringBuilder();
            for (index += isQuoted ? 1 : 0; index < instruction.length(); index++) {
                char unit = instruction.charAt(index);
                if (unit == '"' || (!isQuoted && Character.isWhitespace(unit))) {
                    break;
                }
                boolean isEscape = isQuoted
                        && unit == '\\'
                        && index + 1 < instruction.length()
                        && "\\\"".indexOf(instruction.charAt(index + 1)) >= 0;
                token.append(isEscape ? instruction.charAt(++index) : unit);
            }
            index += isQuoted ? 1 : 0;
            context.chargeNode(token.length());
            tokens.add(token.toString());
        }
        return tokens.isEmpty()
                ? new Field("", List.of())
                : new Field(tokens.get(0).toUpperCase(Locale.ROOT), tokens.subList(1, tokens.size()));
    }
}
