package dev.lattice.docx.xml;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.MemoryMeter;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** Parses one part into {@link Element}s, in metered memory. Strict and transitional namespaces give the same names. */
public final class XmlReader {
    private static final Set<String> TEXT_ELEMENTS =
            Set.of("t", "delText", "instrText", "delInstrText", "m:t", "other:posOffset", "other:align");
    private static final Set<String> THREAD_ATTRIBUTES = Set.of("paraId", "paraIdParent", "done");
    static final int ELEMENT_BYTES = 120;
    static final int STRING_BYTES = 64;
    /** A buffer of UTF-16 code units that doubles, and its copy. */
    private static final int BUFFER_BYTES_PER_CHARACTER = 6;

    private final MemoryMeter meter;
    private final Consumer<Element> bodyVisitor;
    private final Set<String> symbols = new HashSet<>();
    /** The distinct properties in the current child of the body. The cells of a large table repeat a few. */
    private final Map<Element, Element> sharedProperties = new HashMap<>();

    private long treeBytes;
    private long tokenBytes;
    private long maxTokenBytes;
    private boolean isCommentPart;

    /** @param bodyVisitor receives each child of {@code body}, which is then released instead of being added to the tree */
    public XmlReader(MemoryMeter meter, Consumer<Element> bodyVisitor) {
        this.meter = meter;
        this.bodyVisitor = bodyVisitor;
    }

    public Element readRoot(InputStream input) throws XMLStreamException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        // The parser buffers a whole tag, comment or CDATA section before it reports it.
        XMLStreamReader parser = factory.createXMLStreamReader(new ProxyInputStream(input) {
            @Override
            protected void afterRead(int byteCount) {
                tokenBytes += Math.max(byteCount, 0);
                if (tokenBytes > maxTokenBytes) {
                    meter.addBytes(BUFFER_BYTES_PER_CHARACTER * (tokenBytes - maxTokenBytes));
                    maxTokenBytes = tokenBytes;
                }
            }
        });
        Element root = Element.ABSENT;
        while (parser.hasNext()) {
            if (readEvent(parser) == XMLStreamConstants.START_ELEMENT) {
                isCommentPart = parser.getLocalName().startsWith("comments");
                root = readElement(parser, 1, false);
            }
        }
        return root;
    }

    private int readEvent(XMLStreamReader parser) throws XMLStreamException {
        tokenBytes = 0;
        int event = parser.next();
        if (event == XMLStreamConstants.DTD) {
            throw DocxException.createInvalid("The file has a document type declaration, which DOCX does not allow");
        }
        if (event == XMLStreamConstants.PROCESSING_INSTRUCTION) {
            chargeSymbol(parser.getPITarget());
        }
        return event;
    }

    private Element readElement(XMLStreamReader parser, int depth, boolean inheritsSpace) throws XMLStreamException {
        DocxException.requireAtMost("elementDepth", depth, DocxFormat.MAX_NESTING_DEPTH);
        chargeTree(ELEMENT_BYTES);
        chargeName(parser.getPrefix(), parser.getLocalName());
        for (int index = 0; index < parser.getNamespaceCount(); index++) {
            chargeName("xmlns", Objects.toString(parser.getNamespacePrefix(index), ""));
            chargeSymbol(Objects.toString(parser.getNamespaceURI(index), ""));
        }
        String prefix = Namespaces.getPrefix(Objects.toString(parser.getNamespaceURI(), ""));
        String name = switch (prefix) {
            case "w" -> parser.getLocalName();
            case "m" -> "m:" + parser.getLocalName();
            default -> "other:" + parser.getLocalName();
        };
        Map<String, String> attributes = readAttributes(parser);
        boolean preservesSpace = attributes
                .getOrDefault("xml:space", inheritsSpace ? "preserve" : "")
                .equals("preserve");
        if (preservesSpace && TEXT_ELEMENTS.contains(name) && !attributes.containsKey("xml:space")) {
            attributes = new HashMap<>(attributes);
            attributes.put("xml:space", "preserve");
        }
        List<Element> children = new ArrayList<>();
        StringBuilder text = TEXT_ELEMENTS.contains(name) ? new StringBuilder() : null;
        Consumer<Element> addChild = depth == 2 && name.equals("body") ? bodyVisitor : children::add;
        for (int event = readEvent(parser); event != XMLStreamConstants.END_ELEMENT; event = readEvent(parser)) {
            if (event == XMLStreamConstants.START_ELEMENT) {
                long previousBytes = treeBytes;
                Element child = shareProperties(readElement(parser, depth + 1, preservesSpace), previousBytes);
                if (child.name().equals("other:AlternateContent")) {
                    selectAlternative(child).children().forEach(addChild);
                } else {
                    addChild.accept(child);
                }
                if (addChild == bodyVisitor) {
                    sharedProperties.clear();
                    chargeTree(previousBytes - treeBytes);
                }
            } else if (text != null && event != XMLStreamConstants.COMMENT && parser.hasText()) {
                chargeTree((long) BUFFER_BYTES_PER_CHARACTER * parser.getTextLength());
                text.append(parser.getTextCharacters(), parser.getTextStart(), parser.getTextLength());
            }
        }
        return new Element(prefix, name, attributes, List.copyOf(children), text == null ? "" : text.toString());
    }

    /** Returns an earlier element that equals {@code element}, if that holds properties, and releases its memory. */
    private Element shareProperties(Element element, long previousBytes) {
        Element shared = element.name().endsWith("Pr") ? sharedProperties.putIfAbsent(element, element) : null;
        if (shared == null) {
            return element;
        }
        chargeTree(previousBytes - treeBytes);
        return shared;
    }

    private Map<String, String> readAttributes(XMLStreamReader parser) {
        Map<String, String> attributes = new HashMap<>();
        for (int index = 0; index < parser.getAttributeCount(); index++) {
            String name = parser.getAttributeLocalName(index);
            chargeName(parser.getAttributePrefix(index), name);
            String value = parser.getAttributeValue(index);
            String namespace = Objects.toString(parser.getAttributeNamespace(index), "");
            String prefix = Namespaces.getPrefix(namespace);
            boolean isUnqualified =
                    namespace.isEmpty() || prefix.equals("w") || prefix.equals("m") || isThreadAttribute(name);
            // Word writes the IDs of its editing sessions on every paragraph, run and row.
            if ((isUnqualified || !prefix.isEmpty()) && !name.startsWith("rsid")) {
                chargeTree(STRING_BYTES + 2L * value.length());
                attributes.put(isUnqualified ? name : prefix + ":" + name, value);
            }
        }
        return attributes.size() > 1 ? attributes : Map.copyOf(attributes);
    }

    /** These attributes of Word's extensions link comments to threads. Elsewhere they are dropped, since an export could not write them back. */
    private boolean isThreadAttribute(String name) {
        return isCommentPart && THREAD_ATTRIBUTES.contains(name);
    }

    /** The fallback says the same in older markup, except that it may lose a text box or a custom number format. */
    private static Element selectAlternative(Element alternatives) {
        Element choice = alternatives.getChild("other:Choice");
        Element fallback = alternatives.getChild("other:Fallback");
        return fallback.children().isEmpty() || choice.hasDescendant("txbxContent") || choice.hasDescendant("numFmt")
                ? choice
                : fallback;
    }

    private void chargeTree(long byteCount) {
        meter.addBytes(byteCount);
        treeBytes += byteCount;
    }

    private void chargeName(@Nullable String prefix, String localName) {
        chargeSymbol(prefix + ":" + localName);
    }

    /** The parser keeps each distinct name until the end of the part. */
    private void chargeSymbol(String symbol) {
        if (symbols.add(symbol)) {
            meter.addBytes(6L * STRING_BYTES + 10L * symbol.length());
        }
    }
}
