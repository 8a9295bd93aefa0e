package dev.lattice.docx;

import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.protocol.content.ListDefinition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/** Collects the {@link Template} of an import. */
final class TemplateBuilder {
    /** An entry with one of these has text of the file, or the ID of an encrypted element. */
    private static final List<String> TEXT_ATTRIBUTES = List.of("box", "numbering");

    /** The target, type and result of a page reference, or of a link, whose bookmark Word has named. A long contract has thousands. */
    private static final Pattern PLAIN_REFERENCE = Pattern.compile("(_[A-Za-z]{3}\\d+)?\\|(PAGEREF)?\\|[\\divxlc]*");

    private static final List<String> TEXT_ELEMENTS =
            List.of("tblCaption", "tblDescription", "txbxContent", "headerReference", "footerReference");

    private final MemoryMeter meter;
    private final byte @Nullable [] salt;
    private final Map<Element, String> ids = new HashMap<>();
    private final List<Element> children = new ArrayList<>();
    private final Set<String> encryptedIds = new LinkedHashSet<>();
    /** The IDs of the encrypted headers and footers, by those of the file. */
    private final Map<String, String> headerIds = new HashMap<>();
    /** The IDs of the encrypted list definitions, by {@link LabelWords#getListId}. */
    private final Map<String, String> numberingIds = new HashMap<>();

    /** @param salt that of {@link EntryCipher#deriveId}, or null to encrypt nothing */
    TemplateBuilder(List<Element> parts, byte @Nullable [] salt, MemoryMeter meter) {
        this.meter = meter;
        this.salt = salt;
        // No edit deletes the last section.
        Element root = Element.create("template", Map.of(), parts);
        List<String> lastHeaderIds = Headers.listDisplayedIds(root.getChild("sectPr"), root.getChild("settings"));
        for (Element part : parts) {
            if (salt != null && part.name().equals("part") && !lastHeaderIds.contains(part.getAttribute("id"))) {
                headerIds.put(part.getAttribute("id"), addEncrypted(salt, part));
            } else {
                children.add(salt != null && part.name().equals("numbering") ? encryptLabels(salt, root) : part);
            }
        }
    }

    /** Returns the entry's ID. */
    String addEntry(Map<String, String> attributes, Element... properties) {
        return ids.computeIfAbsent(Element.create("entry", attributes, List.of(properties)), entry -> {
            meter.addBytes(entry.estimateBytes());
            if (salt != null && hasText(entry)) {
                return addEncrypted(salt, entry.replaceAll(this::replaceHeaderId));
            }
            String id = ElementWriter.computeId(entry);
            children.add(entry.withAttribute("id", id));
            return id;
        });
    }

    /** Returns {@code attributes} with the IDs that decrypt the labels of {@code list}, if it has any. */
    Map<String, String> addNumberingIds(Map<String, String> attributes, ListDefinition list) {
        String keys = Stream.of(list.counterId(), list.instanceId())
                .map(numberingIds::get)
                .filter(Objects::nonNull)
                .collect(Collectors.joining(" "));
        Map<String, String> result = new HashMap<>(attributes);
        if (!keys.isEmpty()) {
            result.put("numbering", keys);
        }
        return result;
    }

    /** Returns the value of the attribute, unless an export could not read it. */
    Optional<String> formatValue() {
        Element root = Element.create("template", Map.of(), children);
        if (root.estimateBytes() > Template.MAX_MEMORY_BYTES) {
            return Optional.empty();
        }
        String value = Base64.getEncoder().encodeToString(encodeElement(root, Namespaces.DECLARATIONS));
        meter.addBytes(root.estimateBytes());
        Template template = Template.parseValue(value, byteCount -> meter.checkCaller());
        boolean isReadable = !template.isEmpty()
                && encryptedIds.stream().map(template::getEntry).allMatch(Element::isPresent);
        return isReadable ? Optional.of(value) : Optional.empty();
    }

    private static boolean hasText(Element entry) {
        String reference = String.join(
                "|", entry.getAttribute("target"), entry.getAttribute("field"), entry.getAttribute("result"));
        return !PLAIN_REFERENCE.matcher(reference).matches()
                || TEXT_ATTRIBUTES.stream()
                        .anyMatch(name -> !entry.getAttribute(name).isEmpty())
                || TEXT_ELEMENTS.stream().anyMatch(entry::hasDescendant);
    }

    private Element replaceHeaderId(Element element) {
        String id = element.name().endsWith("erReference") ? headerIds.get(element.getAttribute("r:id")) : null;
        return id == null ? element : element.withAttribute("r:id", id);
    }

    /** Returns the part {@code numbering} of {@code root} without the words of its labels. */
    private Element encryptLabels(byte[] salt, Element root) {
        Element numbering = root.getChild("numbering");
        List<Element> definitions = LabelWords.listDefinitionsWithWords(
                numbering, root.removeChildren(numbering::equals).children());
        definitions.forEach(
                definition -> numberingIds.put(LabelWords.getListId(definition), addEncrypted(salt, definition)));
        return LabelWords.removeWords(numbering, definitions);
    }

    /** Returns the ID that decrypts {@code element}. */
    private String addEncrypted(byte[] salt, Element element) {
        byte[] plaintext = encodeElement(element, "");
        String id = EntryCipher.deriveId(salt, plaintext);
        if (encryptedIds.add(id)) {
            String data = Base64.getEncoder().encodeToString(EntryCipher.applyCipher(id, plaintext));
            Element encrypted =
                    Element.create("encrypted", Map.of("id", EntryCipher.deriveLookupId(id), "data", data), List.of());
            meter.addBytes(encrypted.estimateBytes());
            children.add(encrypted);
        }
        return id;
    }

    private static byte[] encodeElement(Element element, String declarations) {
        var bytes = new ByteArrayOutputStream();
        try (var output = new DeflaterOutputStream(bytes)) {
            XmlWriter.writeFragment(output, xml -> ElementWriter.writeElement(xml, element, declarations, id -> true));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return bytes.toByteArray();
    }
}
