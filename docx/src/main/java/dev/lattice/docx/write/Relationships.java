package dev.lattice.docx.write;

import dev.lattice.docx.model.ImageType;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlWriter;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The relationships of one part. A part is written twice, so adding one again changes nothing. */
final class Relationships {
    private static final String WORD_2013_TYPES = "http://schemas.microsoft.com/office/2011/relationships";

    private record Target(String type, String path) {}

    private final Map<String, Target> targets = new LinkedHashMap<>();
    private final Map<Target, String> ids = new HashMap<>();
    private final Map<String, String> imagePaths;

    /** @param imagePaths of the whole file, by {@code data:} URL */
    Relationships(Map<String, String> imagePaths) {
        this.imagePaths = imagePaths;
    }

    void addPart(String id, String type, String path) {
        targets.put(id, new Target(type, path));
    }

    boolean hasId(String id) {
        return targets.containsKey(id);
    }

    boolean isEmpty() {
        return targets.isEmpty();
    }

    /** Returns the ID, unless {@code link} is no absolute URI, which would make the package invalid. */
    Optional<String> addLink(String link) {
        try {
            return new URI(link).isAbsolute()
                    ? Optional.of(addTarget(new Target("hyperlink", link)))
                    : Optional.empty();
        } catch (URISyntaxException exception) {
            return Optional.empty();
        }
    }

    /** Returns the ID, unless {@code url} is no {@code data:} URL of an image. */
    Optional<String> addImage(String url) {
        return ImageType.findTypeOfUrl(url).map(type -> {
            String path = imagePaths.computeIfAbsent(
                    url, key -> "media/image" + (imagePaths.size() + 1) + "." + type.getExtension());
            return addTarget(new Target("image", path));
        });
    }

    /** The schema does not check the length of the Base64, so a last character that encodes no byte is ignored. */
    static byte[] decodeImage(String url) {
        String text = url.substring(url.indexOf(',') + 1).replaceAll("[^A-Za-z0-9+/]+", "");
        return Base64.getDecoder().decode(text.length() % 4 == 1 ? text.substring(0, text.length() - 1) : text);
    }

    void writeTo(XmlWriter xml) {
        xml.appendMarkup("<Relationships xmlns=\"http://schemas.openxmlformats.org/package/2006/relationships\">");
        targets.forEach((id, target) -> xml.appendMarkup("<Relationship Id=\"" + id + "\" Type=\"")
                .appendMarkup((target.type.equals("commentsExtended") ? WORD_2013_TYPES : Namespaces.RELATIONSHIPS)
                        + "/" + target.type + "\" Target=\"")
                .appendText(target.path)
                .appendMarkup(target.type.equals("hyperlink") ? "\" TargetMode=\"External\"/>" : "\"/>"));
        xml.appendMarkup("</Relationships>");
    }

    private String addTarget(Target target) {
        String id = ids.computeIfAbsent(target, key -> "part-" + key.type + (ids.size() + 1));
        targets.put(id, target);
        return id;
    }
}
