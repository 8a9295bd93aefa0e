package dev.lattice.docx.xml;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;

/**
 * An XML element. An absent one is {@link #ABSENT}, and an absent attribute is empty.
 *
 * @param prefix that of {@link Namespaces}, or empty for any other namespace
 * @param name the local name, with the prefix {@code m:} for math, and {@code other:} outside WordprocessingML
 * @param attributes by local name, with a prefix if their namespace is not the usual one of the element
 * @param text empty unless the element is one that holds a run's text
 */
public record Element(String prefix, String name, Map<String, String> attributes, List<Element> children, String text) {
    public static final Element ABSENT = new Element("", "", Map.of(), List.of(), "");

    private static final Pattern INTEGER = Pattern.compile("[-+]?[0-9]{1,9}");

    public boolean isPresent() {
        return this != ABSENT;
    }

    public Element getChild(String childName) {
        for (Element child : children) {
            if (child.name.equals(childName)) {
                return child;
            }
        }
        return ABSENT;
    }

    public List<Element> getChildren(String childName) {
        return children.stream().filter(child -> child.name.equals(childName)).toList();
    }

    public boolean hasDescendant(String descendantName) {
        return findDescendant(descendantName).isPresent();
    }

    public Element findDescendant(String descendantName) {
        for (Element child : children) {
            Element found = child.name.equals(descendantName) ? child : child.findDescendant(descendantName);
            if (found.isPresent()) {
                return found;
            }
        }
        return ABSENT;
    }

    /** Parses a constant. */
    public static Element parseXml(String xml) {
        try {
            return new XmlReader(byteCount -> {}, child -> {})
                    .readRoot(new ByteArrayInputStream(xml.getBytes(StandardCharsets.UTF_8)));
        } catch (XMLStreamException exception) {
            throw new IllegalArgumentException(exception);
        }
    }

    /** Creates an element of WordprocessingML, without the absent ones of {@code children}. */
    public static Element create(String name, Map<String, String> attributes, List<Element> children) {
        return new Element(
                "w",
                name,
                attributes,
                children.stream().filter(Element::isPresent).toList(),
                "");
    }

    /** Creates an element of WordprocessingML with the attribute {@code val}. */
    public static Element createProperty(String name, Object value) {
        return create(name, Map.of("val", value.toString()), List.of());
    }

    /** Returns about how much memory this element and its descendants take. */
    public long estimateBytes() {
        long byteCount = XmlReader.ELEMENT_BYTES + 2L * text.length();
        for (String value : attributes.values()) {
            byteCount += XmlReader.STRING_BYTES + 2L * value.length();
        }
        return byteCount + children.stream().mapToLong(Element::estimateBytes).sum();
    }

    public Element withChildren(List<Element> newChildren) {
        return isPresent() ? new Element(prefix, name, attributes, newChildren, text) : this;
    }

    public Element withAttribute(String attributeName, String value) {
        Map<String, String> newAttributes = new HashMap<>(attributes);
        newAttributes.put(attributeName, value);
        return new Element(prefix, name, newAttributes, children, text);
    }

    public Element removeChildren(Predicate<Element> isRemoved) {
        return withChildren(children.stream().filter(isRemoved.negate()).toList());
    }

    /** Applies {@code replace} to this element and to each descendant, children first. */
    public Element replaceAll(UnaryOperator<Element> replace) {
        return replace.apply(withChildren(
                children.stream().map(child -> child.replaceAll(replace)).toList()));
    }

    public String getAttribute(String attributeName) {
        return attributes.getOrDefault(attributeName, "");
    }

    public String getValue() {
        return getAttribute("val");
    }

    public OptionalInt findInteger(String attributeName) {
        return parseInteger(getAttribute(attributeName));
    }

    public OptionalInt findInteger() {
        return findInteger("val");
    }

    /** Returns the value of an on/off property, which is on if it has no value. */
    public boolean isOn() {
        return isPresent() && !List.of("0", "false", "off", "none").contains(getValue());
    }

    public boolean isAttributeOn(String attributeName) {
        return List.of("1", "true", "on").contains(getAttribute(attributeName));
    }

    public static OptionalInt parseInteger(String text) {
        return INTEGER.matcher(text).matches() ? OptionalInt.of(Integer.parseInt(text)) : OptionalInt.empty();
    }
}
