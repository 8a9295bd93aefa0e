package dev.lattice.docx.xml;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Writes one part as UTF-8. */
public final class XmlWriter {
    private static final int BUFFER_LENGTH = 2048;

    private final Writer writer;

    private XmlWriter(Writer writer) {
        this.writer = writer;
    }

    public static void writePart(OutputStream output, Consumer<XmlWriter> writeRoot) {
        writeFragment(
                output,
                xml -> writeRoot.accept(
                        xml.appendMarkup("<?xml version=\"1.0\" encoding=\"UTF-8\" standalone=\"yes\"?>\n")));
    }

    public static void writeFragment(OutputStream output, Consumer<XmlWriter> writeElements) {
        var xml = new XmlWriter(
                new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8), BUFFER_LENGTH));
        writeElements.accept(xml);
        try {
            xml.writer.flush();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public static String formatFragment(Consumer<XmlWriter> writeElements) {
        var text = new StringWriter();
        writeElements.accept(new XmlWriter(text));
        return text.toString();
    }

    public XmlWriter appendMarkup(String markup) {
        try {
            writer.write(markup);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return this;
    }

    /** Appends an element's text or an attribute's value. XML cannot hold U+FFFE, U+FFFF and most control characters. */
    public XmlWriter appendText(String text) {
        int start = 0;
        for (int index = 0; index < text.length(); index++) {
            char unit = text.charAt(index);
            String replacement = switch (unit) {
                case '&' -> "&amp;";
                case '<' -> "&lt;";
                case '>' -> "&gt;";
                case '"' -> "&quot;";
                case '\t', '\n', '\r' -> "&#" + (int) unit + ";";
                default -> unit < ' ' || unit >= '\uFFFE' ? "\uFFFD" : "";
            };
            if (!replacement.isEmpty()) {
                appendMarkup(text.substring(start, index)).appendMarkup(replacement);
                start = index + 1;
            }
        }
        return appendMarkup(text.substring(start));
    }

    /** Appends {@code <w:NAME w:val="VALUE"/>}. */
    public XmlWriter appendProperty(String name, Object value) {
        return appendMarkup("<w:" + name + " w:val=\"")
                .appendText(value.toString())
                .appendMarkup("\"/>");
    }
}
