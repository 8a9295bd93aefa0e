package dev.lattice.docx.read;

import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.xml.Element;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Replaces those fields of a header or a footer by their result that read what an export lacks: document properties, variables or
 * other files. Word and LibreOffice update such a field when they lay out a page, and would show nothing or an error.
 */
final class HeaderFields {
    private static final Pattern EXTERNAL_TYPE = Pattern.compile(
            "\\b(?:AUTHOR|COMMENTS|CREATEDATE|DDE|DDEAUTO|DOCPROPERTY|DOCVARIABLE|EDITTIME|FILENAME|INCLUDEPICTURE|INCLUDETEXT|INFO"
                    + "|KEYWORDS|LASTSAVEDBY|LINK|PRINTDATE|REVNUM|SAVEDATE|SUBJECT|TEMPLATE|TITLE)\\b",
            Pattern.CASE_INSENSITIVE);
    /** The arguments of these may be any word, such as the style Title. */
    private static final Pattern INTERNAL_TYPE =
            Pattern.compile("\\s*(?:HYPERLINK|PAGEREF|REF|SEQ|STYLEREF)\\b", Pattern.CASE_INSENSITIVE);

    private final Omissions omissions;
    /** Of each outermost field, with those of the fields in it. */
    private final List<StringBuilder> instructions = new ArrayList<>();

    private int depth;
    private int fieldIndex = -1;
    private boolean isRemoved;
    private boolean isInInstruction;

    private HeaderFields(Omissions omissions) {
        this.omissions = omissions;
    }

    static Element replaceExternalFields(Element root, Omissions omissions) {
        var fields = new HeaderFields(omissions);
        root.replaceAll(fields::collectInstruction);
        fields.depth = 0;
        return root.replaceAll(fields::replaceElement);
    }

    private Element collectInstruction(Element element) {
        String type = element.getAttribute("fldCharType");
        if (type.equals("begin") && depth++ == 0) {
            instructions.add(new StringBuilder());
        } else if (type.equals("end")) {
            depth = Math.max(0, depth - 1);
        } else if (depth > 0 && (element.name().equals("instrText") || !type.isEmpty())) {
            instructions.get(instructions.size() - 1).append(type.isEmpty() ? element.text() : " ");
        }
        return element;
    }

    private Element replaceElement(Element element) {
        String type = element.getAttribute("fldCharType");
        if (type.equals("begin") && depth++ == 0) {
            isRemoved = reportIfExternal(instructions.get(++fieldIndex));
            isInInstruction = true;
        }
        isInInstruction &= !(type.equals("separate") && depth == 1);
        boolean isDropped = depth > 0
                && isRemoved
                && (!type.isEmpty()
                        || element.name().equals("instrText")
                        || (isInInstruction && element.name().equals("t")));
        depth = type.equals("end") ? Math.max(0, depth - 1) : depth;
        // Rejecting the deletion of an instruction would restore one that was not checked.
        return isDropped || element.name().equals("delInstrText")
                ? Element.ABSENT
                : element.withChildren(element.children().stream()
                        .flatMap(child ->
                                child.name().equals("fldSimple") && reportIfExternal(child.getAttribute("instr"))
                                        ? child.children().stream()
                                        : Stream.of(child))
                        .toList());
    }

    private boolean reportIfExternal(CharSequence instruction) {
        boolean isExternal = !INTERNAL_TYPE.matcher(instruction).lookingAt()
                && EXTERNAL_TYPE.matcher(instruction).find();
        omissions.addOmissions(Omission.FIELDS, isExternal ? 1 : 0);
        return isExternal;
    }
}
