package dev.lattice.docx;

import dev.lattice.docx.xml.Element;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Separates the words of list labels, such as "Fallback %1", from the part {@code numbering}, since they are deleted with their list. */
public final class LabelWords {
    private static final Pattern NUMBER = Pattern.compile("%[1-9]");
    private static final Pattern TWO_CHARACTERS = Pattern.compile("[\\p{L}\\p{N}].*[\\p{L}\\p{N}]", Pattern.DOTALL);

    private LabelWords() {}

    /**
     * Returns, for each list with words in a label, its {@code abstractNum} and then its {@code num} elements. A list that is
     * linked to a style is left out: it belongs to that style's definition, which no edit deletes.
     */
    public static List<List<Element>> listDefinitionsWithWords(Element numbering) {
        Map<String, List<Element>> lists = new LinkedHashMap<>();
        for (Element list : numbering.getChildren("abstractNum")) {
            lists.put(list.getAttribute("abstractNumId"), new ArrayList<>(List.of(list)));
        }
        for (Element number : numbering.getChildren("num")) {
            lists.getOrDefault(number.getChild("abstractNumId").getValue(), new ArrayList<>())
                    .add(number);
        }
        return lists.values().stream()
                .filter(list -> Stream.of("pStyle", "styleLink", "numStyleLink").noneMatch(list.get(0)::hasDescendant))
                .filter(list -> list.stream()
                        .anyMatch(definition -> !removeWords(definition).equals(definition)))
                .toList();
    }

    /** @param lists some of the result of {@link #listDefinitionsWithWords} */
    public static Element removeWords(Element numbering, List<List<Element>> lists) {
        return replaceDefinitions(
                numbering,
                lists.stream()
                        .flatMap(List::stream)
                        .map(LabelWords::removeWords)
                        .toList());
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
