package dev.lattice.docx.write;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Writes one part as UTF-8. */
final class XmlWriter {
    private final Writer writer;

    private XmlWriter(OutputStream output) {
        writer = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    }

    static void writePart(OutputStream output, Consumer<XmlWriter> writeRoot) throws IOException {
        var xml = new XmlWriter(output);
        writeRoot.accept(xml.appendMarkup("<?xml version=\"1.0\" encoding=\"UTF-8\" standalone=\"yes\"?>\n"));
        xml.writer.flush();
    }

    XmlWriter appendMarkup(String markup) {
        try {
            writer.write(markup);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return this;
    }

    /** Appends an element's text or an attribute's value. XML cannot hold the noncharacters U+FFFE and U+FFFF. */
    XmlWriter appendText(String text) {
        return appendMarkup(text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;")
                .replace('\uFFFE', '\uFFFD')
                .replace('\uFFFF', '\uFFFD'));
    }

    /** Appends {@code <w:NAME w:val="VALUE"/>}. */
    XmlWriter appendProperty(String name, Object value) {
        return appendMarkup("<w:" + name + " w:val=\"")
                .appendText(value.toString())
                .appendMarkup("\"/>");
    }
}
