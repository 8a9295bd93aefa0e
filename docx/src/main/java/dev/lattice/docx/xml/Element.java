package dev.lattice.docx.xml;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;

/**
 * An immutable XML element. An absent one is {@link #ABSENT}, and an absent attribute is empty. Its hash and its size take
 * constant time, because many runs and cells share one element of properties, which may be large.
 */
public final class Element {
    public static final Element ABSENT = new Element("", "", Map.of(), List.of(), "");

    private static final Pattern INTEGER = Pattern.compile("[-+]?[0-9]{1,9}");

    private final String prefix;
    private final String name;
    private final Map<String, String> attributes;
    private final List<Element> children;
    private final String text;
    private final int hash;
    private final long byteCount;

    Element(String prefix, String name, Map<String, String> attributes, List<Element> children, String text) {
        this.prefix = prefix;
        this.name = name;
        this.attributes = attributes;
        this.children = children;
        this.text = text;
        hash = Objects.hash(name, attributes, children, text);
        long totalBytes = XmlReader.ELEMENT_BYTES + 2L * text.length();
        for (String value : attributes.values()) {
            totalBytes += XmlReader.STRING_BYTES + 2L * value.length();
        }
        for (Element child : children) {
            totalBytes += child.byteCount;
        }
        byteCount = totalBytes;
    }

    /** Returns that of {@link Namespaces}, or the empty string for any other namespace. */
    public String prefix() {
        return prefix;
    }

    /** Returns the local name, with the prefix {@code m:} for math, and {@code other:} outside WordprocessingML. */
    public String name() {
        return name;
    }

    /** Returns them by local name, with a prefix if their namespace is not the usual one of the element. */
    public Map<String, String> attributes() {
        return attributes;
    }

    public List<Element> children() {
        return children;
    }

    /** Returns the empty string unless the element is one that holds a run's text. */
    public String text() {
        return text;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof Element element
                        && hash == element.hash
                        && prefix.equals(element.prefix)
                        && name.equals(element.name)
                        && text.equals(element.text)
                        && attributes.equals(element.attributes)
                        && children.equals(element.children));
    }

    @Override
    public int hashCode() {
        return hash;
    }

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

    /** Returns the child {@code childName}. If there are several, it has the properties of all, and the last of each name. */
    public Element mergeProperties(String childName) {
        List<Element> containers = getChildren(childName);
        if (containers.size() < 2) {
            return getChild(childName);
        }
        Map<String, Element> properties = new LinkedHashMap<>();
        containers.forEach(
                container -> container.children.forEach(property -> properties.put(property.name, property)));
        return containers.get(0).withChildren(List.copyOf(properties.values()));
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
        return byteCount;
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
        return isPresent()
                && !List.of("0", "false", "off", "none")
                        .contains(getValue().strip().toLowerCase(Locale.ROOT));
    }

    public boolean isAttributeOn(String attributeName) {
        return List.of("1", "true", "on")
                .contains(getAttribute(attributeName).strip().toLowerCase(Locale.ROOT));
    }

    public static OptionalInt parseInteger(String text) {
        return INTEGER.matcher(text).matches() ? OptionalInt.of(Integer.parseInt(text)) : OptionalInt.empty();
    }
}
