package dev.lattice.docx.xml;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The namespaces that an export can write, with their prefixes. Strict and transitional ones have the same prefix. */
public final class Namespaces {
    public static final String RELATIONSHIPS = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";

    private static final Map<String, String> URIS = new TreeMap<>(Map.ofEntries(
            Map.entry("w", "http://schemas.openxmlformats.org/wordprocessingml/2006/main"),
            Map.entry("r", RELATIONSHIPS),
            Map.entry("m", "http://schemas.openxmlformats.org/officeDocument/2006/math"),
            Map.entry("a", "http://schemas.openxmlformats.org/drawingml/2006/main"),
            Map.entry("wp", "http://schemas.openxmlformats.org/drawingml/2006/wordprocessingDrawing"),
            Map.entry("pic", "http://schemas.openxmlformats.org/drawingml/2006/picture"),
            Map.entry("wps", "http://schemas.microsoft.com/office/word/2010/wordprocessingShape"),
            Map.entry("wpg", "http://schemas.microsoft.com/office/word/2010/wordprocessingGroup"),
            Map.entry("v", "urn:schemas-microsoft-com:vml"),
            Map.entry("o", "urn:schemas-microsoft-com:office:office"),
            Map.entry("w10", "urn:schemas-microsoft-com:office:word")));

    /** For the start tag of a part's root. */
    public static final String DECLARATIONS = URIS.entrySet().stream()
            .map(entry -> " xmlns:" + entry.getKey() + "=\"" + entry.getValue() + "\"")
            .collect(Collectors.joining());

    private static final Map<String, String> PREFIXES = createPrefixes();

    private Namespaces() {}

    /** Returns the empty string for any other namespace. */
    static String getPrefix(String uri) {
        return PREFIXES.getOrDefault(uri, "");
    }

    private static Map<String, String> createPrefixes() {
        Map<String, String> prefixes = new HashMap<>(Map.of("http://www.w3.org/XML/1998/namespace", "xml"));
        URIS.forEach((prefix, uri) -> {
            prefixes.put(uri, prefix);
            prefixes.put(uri.replaceFirst("schemas.openxmlformats.org/(\\w+)/2006", "purl.oclc.org/ooxml/$1"), prefix);
        });
        return prefixes;
    }
}
