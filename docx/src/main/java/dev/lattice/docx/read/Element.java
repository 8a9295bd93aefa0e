package dev.lattice.docx.read;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.regex.Pattern;

/**
 * An XML element. An absent one is {@link #ABSENT}, and an absent attribute is empty.
 *
 * @param name the local name, with the prefix {@code m:} for math, and {@code other:} outside WordprocessingML
 * @param attributes by local name, with the prefix {@code r:} for relationships
 * @param text empty unless the element is one that holds a run's text
 */
record Element(String name, Map<String, String> attributes, List<Element> children, String text) {
    static final Element ABSENT = new Element("", Map.of(), List.of(), "");

    private static final Pattern INTEGER = Pattern.compile("[-+]?[0-9]{1,9}");

    boolean isPresent() {
        return this != ABSENT;
    }

    Element getChild(String childName) {
        for (Element child : children) {
            if (child.name.equals(childName)) {
                return child;
            }
        }
        return ABSENT;
    }

    List<Element> getChildren(String childName) {
        return children.stream().filter(child -> child.name.equals(childName)).toList();
    }

    boolean hasDescendant(String descendantName) {
        return children.stream()
                .anyMatch(child -> child.name.equals(descendantName) || child.hasDescendant(descendantName));
    }

    String getAttribute(String attributeName) {
        return attributes.getOrDefault(attributeName, "");
    }

    String getValue() {
        return getAttribute("val");
    }

    OptionalInt findInteger(String attributeName) {
        return parseInteger(getAttribute(attributeName));
    }

    OptionalInt findInteger() {
        return findInteger("val");
    }

    /** Returns the value of an on/off property, which is on if it has no value. */
    boolean isOn() {
        return isPresent() && !List.of("0", "false", "off", "none").contains(getValue());
    }

    boolean isAttributeOn(String attributeName) {
        return List.of("1", "true", "on").contains(getAttribute(attributeName));
    }

    static OptionalInt parseInteger(String text) {
        return INTEGER.matcher(text).matches() ? OptionalInt.of(Integer.parseInt(text)) : OptionalInt.empty();
    }
}
