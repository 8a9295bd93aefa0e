package dev.lattice.docx;

import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Separates the words of list labels, such as "Fallback %1", from the part {@code numbering}, since they are deleted with their list. */
public final class LabelWords {
    private static final Pattern NUMBER = Pattern.compile("%[1-9]");
    private static final Pattern TWO_CHARACTERS = Pattern.compile("[\\p{L}\\p{N}].*[\\p{L}\\p{N}]", Pattern.DOTALL);

    private LabelWords() {}

    /**
     * Returns the {@code abstractNum} and {@code num} elements that have words in a label.
     *
     * @param permanentParts the styles and the headers. The lists that they use are left out, since no edit of a line deletes those
     */
    public static List<Element> listDefinitionsWithWords(Element numbering, List<Element> permanentParts) {
        Set<String> numberIds = new HashSet<>();
        permanentParts.forEach(part -> collectNumberIds(part, numberIds));
        Set<String> abstractIds = numbering.getChildren("num").stream()
                .filter(number -> numberIds.contains(number.getAttribute("numId")))
                .map(number -> number.getChild("abstractNumId").getValue())
                .collect(Collectors.toSet());
        return numbering.children().stream()
                .filter(definition -> definition.name().equals("num")
                        ? !numberIds.contains(definition.getAttribute("numId"))
                        : !abstractIds.contains(definition.getAttribute("abstractNumId")))
                .filter(definition -> !removeWords(definition).equals(definition))
                .toList();
    }

    /** Returns the {@code numId} of a {@code num}, or the ID of the counter of an {@code abstractNum}. */
    public static String getListId(Element definition) {
        return definition.name().equals("num") ? definition.getAttribute("numId") : ElementWriter.computeId(definition);
    }

    /** @param definitions some of the result of {@link #listDefinitionsWithWords} */
    public static Element removeWords(Element numbering, List<Element> definitions) {
        return replaceDefinitions(
                numbering, definitions.stream().map(LabelWords::removeWords).toList());
    }

    private static void collectNumberIds(Element element, Set<String> numberIds) {
        if (element.name().equals("numId")) {
            numberIds.add(element.getValue());
        }
        element.children().forEach(child -> collectNumberIds(child, numberIds));
    }

    /** Returns {@code numbering} with {@code definitions} instead of those that have their IDs. */
    static Element replaceDefinitions(Element numbering, List<Element> definitions) {
        Map<List<String>, Element> replacements = new HashMap<>();
        definitions.forEach(definition -> replacements.put(getKey(definition), definition));
        return numbering.withChildren(numbering.children().stream()
                .map(definition -> replacements.getOrDefault(getKey(definition), definition))
                .toList());
    }

    private static List<String> getKey(Element definition) {
        return List.of(definition.name(), definition.getAttribute("abstractNumId"), definition.getAttribute("numId"));
    }

    private static Element removeWords(Element definition) {
        return definition.replaceAll(element -> element.name().equals("lvlText") && hasWords(element.getValue())
                ? element.withAttribute("val", "")
                : element);
    }

    /** A single letter is a bullet, or the like of the A in "A-1". */
    private static boolean hasWords(String pattern) {
        return TWO_CHARACTERS.matcher(NUMBER.matcher(pattern).replaceAll("")).find();
    }
}
