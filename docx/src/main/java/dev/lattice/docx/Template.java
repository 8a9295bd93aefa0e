package dev.lattice.docx;

import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlReader;
import dev.lattice.docx.xml.XmlWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import javax.xml.stream.XMLStreamException;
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
 * </ul>
 */
public final class Template {
    private static final int MAX_XML_BYTES = 16 << 20;
    private static final int MAX_MEMORY_BYTES = 48 << 20;
    private static final Template EMPTY = new Template(Element.ABSENT);

    private final Element root;
    private final Map<String, Element> entries = new LinkedHashMap<>();

    private Template(Element root) {
        this.root = root;
        root.getChildren("entry").forEach(entry -> entries.put(entry.getAttribute("id"), entry));
    }

    /**
     * Returns an empty template for a value that is empty, malformed or too large, so that every document can be exported.
     *
     * @param callerMeter what it throws is passed on, because a busy node must not export other bytes
     */
    public static Template parseValue(String value, MemoryMeter callerMeter) {
        if (value.isEmpty()) {
            return EMPTY;
        }
        long[] usedBytes = {0};
        MemoryMeter meter = byteCount -> {
            usedBytes[0] += byteCount;
            if (usedBytes[0] > MAX_MEMORY_BYTES) {
                throw new IllegalArgumentException("templateBytes=" + usedBytes[0] + " exceeds the limit");
            }
            callerMeter.addBytes(byteCount);
        };
        try (InputStream input = BoundedInputStream.builder()
                .setInputStream(new InflaterInputStream(
                        new ByteArrayInputStream(Base64.getDecoder().decode(value))))
                .setMaxCount(MAX_XML_BYTES)
                .get()) {
            return new Template(new XmlReader(meter, child -> {}).readRoot(input));
        } catch (IOException | XMLStreamException | DocxException | IllegalArgumentException exception) {
            return EMPTY;
        }
    }

    public boolean isEmpty() {
        return !root.isPresent();
    }

    public Element getPart(String name) {
        return root.getChild(name);
    }

    public List<Element> getHeadersAndFooters() {
        return root.getChildren("part");
    }

    /** Returns an absent element for an ID of another document's template. */
    public Element getEntry(String id) {
        return entries.getOrDefault(id, Element.ABSENT);
    }

    public Iterable<Element> getEntries() {
        return entries.values();
    }

    /** Collects the entries of an import. */
    static final class Builder {
        private final MemoryMeter meter;
        private final Map<Element, String> ids = new HashMap<>();
        private final List<Element> children;

        Builder(List<Element> parts, MemoryMeter meter) {
            this.meter = meter;
            children = new ArrayList<>(parts);
        }

        /** Returns the entry's ID. */
        String addEntry(Map<String, String> attributes, Element... properties) {
            return ids.computeIfAbsent(Element.create("entry", attributes, List.of(properties)), entry -> {
                meter.addBytes(entry.estimateBytes());
                String id = ElementWriter.computeId(entry);
                children.add(entry.withAttribute("id", id));
                return id;
            });
        }

        /** Returns the value of the attribute, unless an export could not read it. */
        Optional<String> formatValue() {
            Element root = Element.create("template", Map.of(), children);
            if (root.estimateBytes() > MAX_MEMORY_BYTES) {
                return Optional.empty();
            }
            var bytes = new ByteArrayOutputStream();
            try (var output = new DeflaterOutputStream(bytes)) {
                XmlWriter.writeFragment(
                        output, xml -> ElementWriter.writeElement(xml, root, Namespaces.DECLARATIONS, id -> true));
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            String value = Base64.getEncoder().encodeToString(bytes.toByteArray());
            meter.addBytes(root.estimateBytes());
            return Optional.of(value)
                    .filter(candidate -> !parseValue(candidate, byteCount -> {}).isEmpty());
        }
    }
}
