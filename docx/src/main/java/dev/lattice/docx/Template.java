package dev.lattice.docx;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlReader;
import dev.lattice.ot.Component;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * What the editor does not show of a Word file, and an export writes back. It is the value of the attribute {@code template}: the
 * Base64 of one deflated XML element, whose children are
 *
 * <ul>
 *   <li>the roots of the parts {@code styles}, {@code numbering}, {@code settings}, {@code theme} and {@code fonts}
 *   <li>the {@code sectPr} of the last section
 *   <li>a {@code part} for each header and footer, with its root, and a {@code link} or {@code image} for each relationship
 *   <li>an {@code entry} for each value of {@code style}, {@code runStyle}, {@code cellStyle} and {@code section}, with its
 *       direct formatting
 *   <li>an {@code encrypted} instead of each part, entry or list definition that has text which a user can delete. Its {@code data} is that
 *       element in the template's own encoding, without declarations of namespaces, under an {@link EntryCipher}
 * </ul>
 */
public final class Template {
    /** Both limits include the decrypted elements. */
    static final int MAX_XML_BYTES = 16 << 20;

    static final int MAX_MEMORY_BYTES = 48 << 20;

    private final MemoryMeter callerMeter;
    private final Element root;
    private final Map<String, Element> entries = new HashMap<>();
    private final Map<String, Element> headers = new HashMap<>();
    private final Map<String, String> ciphertexts = new HashMap<>();
    private long xmlBytes;
    private long memoryBytes;

    private Template(String value, MemoryMeter callerMeter) {
        this.callerMeter = callerMeter;
        root = value.isEmpty() ? Element.ABSENT : decodeElement(value, bytes -> bytes, "", "");
        root.getChildren("entry").forEach(entry -> entries.put(entry.getAttribute("id"), entry));
        root.getChildren("part").forEach(part -> headers.putIfAbsent(part.getAttribute("id"), part));
        root.getChildren("encrypted")
                .forEach(each -> ciphertexts.put(each.getAttribute("id"), each.getAttribute("data")));
    }

    /**
     * Returns an empty template for a value that is empty, malformed or too large, so that every document can be exported.
     *
     * @param callerMeter what it throws is passed on, because a busy node must not export other bytes
     */
    public static Template parseValue(String value, MemoryMeter callerMeter) {
        return new Template(value, callerMeter);
    }

    public boolean isEmpty() {
        return !root.isPresent();
    }

    public Element getPart(String name) {
        return root.getChild(name);
    }

    /** Returns an absent element for an ID of another document's template. */
    public Element getEntry(String id) {
        return entries.computeIfAbsent(id, this::decryptElement);
    }

    /** Returns the {@code part} of the header or footer with the relationship {@code id}, or an absent element. */
    Element getHeader(String id) {
        return headers.computeIfAbsent(id, this::decryptElement);
    }

    /** Returns the entries that the attribute {@code key} names in {@code content}, in order of their first use. */
    List<Element> listEntries(Iterable<Component> content, String key) {
        return listIds(content, key).stream()
                .map(this::getEntry)
                .filter(Element::isPresent)
                .toList();
    }

    /** Returns every entry that is not encrypted, and then those of the lines of {@code content}. */
    public List<Element> listStyleEntries(Iterable<Component> content) {
        return Stream.concat(root.getChildren("entry").stream(), listEntries(content, "style").stream())
                .toList();
    }

    /** Returns the part {@code numbering}, with the words of the labels that {@code content} has. */
    public Element getNumbering(Iterable<Component> content) {
        List<Element> definitions = listEntries(content, "style").stream()
                .flatMap(entry -> Stream.of(entry.getAttribute("numbering").split(" ", -1)))
                .distinct()
                .map(this::getEntry)
                .filter(Element::isPresent)
                .toList();
        return LabelWords.replaceDefinitions(getPart("numbering"), definitions);
    }

    /** Returns the ID of each encrypted entry that {@code key} names in {@code content}, by the ID that it would have without encryption. */
    public Map<String, String> mapEncryptedIds(Iterable<Component> content, String key) {
        Map<String, String> encryptedIds = new HashMap<>();
        for (String id : listIds(content, key)) {
            Element entry = getEntry(id);
            if (entry.isPresent() && entry.getAttribute("id").isEmpty()) {
                Map<String, String> attributes = new HashMap<>(entry.attributes());
                attributes.remove("numbering");
                encryptedIds.put(ElementWriter.computeId(Element.create("entry", attributes, entry.children())), id);
            }
        }
        return encryptedIds;
    }

    private static Set<String> listIds(Iterable<Component> content, String key) {
        Set<String> ids = new LinkedHashSet<>();
        content.forEach(run -> ids.add(run.attributes().getString(key)));
        return ids;
    }

    private Element decryptElement(String id) {
        String ciphertext = ciphertexts.isEmpty() ? null : ciphertexts.get(EntryCipher.deriveLookupId(id));
        if (ciphertext == null) {
            return Element.ABSENT;
        }
        String startTag = "<w:decrypted" + Namespaces.DECLARATIONS + ">";
        return decodeElement(ciphertext, bytes -> EntryCipher.applyCipher(id, bytes), startTag, "</w:decrypted>")
                .children()
                .stream()
                .findFirst()
                .orElse(Element.ABSENT);
    }

    private Element decodeElement(String base64, UnaryOperator<byte[]> decrypt, String startTag, String endTag) {
        long previousBytes = memoryBytes;
        try (BoundedInputStream input = BoundedInputStream.builder()
                .setInputStream(new InflaterInputStream(new ByteArrayInputStream(
                        decrypt.apply(Base64.getDecoder().decode(base64)))))
                .setMaxCount(MAX_XML_BYTES - xmlBytes)
                .get()) {
            try {
                Element element = new XmlReader(this::chargeMemory, child -> {})
                        .readRoot(new SequenceInputStream(Collections.enumeration(List.of(
                                IOUtils.toInputStream(startTag, UTF_8), input, IOUtils.toInputStream(endTag, UTF_8)))));
                // The parser's own memory is free again.
                chargeMemory(Math.min(0, previousBytes + element.estimateBytes() - memoryBytes));
                return element;
            } finally {
                xmlBytes += input.getCount();
            }
        } catch (IOException | XMLStreamException | DocxException | IllegalArgumentException exception) {
            return Element.ABSENT;
        }
    }

    private void chargeMemory(long byteCount) {
        memoryBytes += byteCount;
        if (memoryBytes > MAX_MEMORY_BYTES) {
            throw new IllegalArgumentException("templateBytes=" + memoryBytes + " exceeds the limit");
        }
        callerMeter.addBytes(byteCount);
    }
}
