package dev.lattice.docx;

import static dev.lattice.docx.TestFile.createParagraph;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.poi.poifs.filesystem.POIFSFileSystem;
import org.junit.jupiter.api.Test;

class InvalidFileTest {
    private static final int CENTRAL_HEADER_BYTES = 46;
    private static final int SIZE_OFFSET = 24;

    private final TestFile file = new TestFile(createParagraph("", "Pay 100"));

    @Test
    void refusesOtherFormats() throws IOException {
        assertRefusal(new byte[0], ErrorCode.INVALID_DOCX, "not a Word document");
        assertRefusal("%PDF-1.7".getBytes(StandardCharsets.UTF_8), ErrorCode.INVALID_DOCX, "not a Word document");
        assertRefusal(createOleFile("WordDocument"), ErrorCode.INVALID_DOCX, "older Office format");
        assertRefusal(createOleFile("EncryptedPackage"), ErrorCode.INVALID_DOCX, "encrypted");
        file.withReplacement(xml -> xml.replace("wordprocessingml.document", "spreadsheetml.sheet"));
        assertRefusal(file.toBytes(), ErrorCode.INVALID_DOCX, "not a Word document");
    }

    @Test
    void refusesDamagedFiles() {
        assertRefusal(Arrays.copyOf(file.toBytes(), 400), ErrorCode.INVALID_DOCX, "damaged");
        assertRefusal(new TestFile("<p>").toBytes(), ErrorCode.INVALID_DOCX, "not readable XML");
        assertRefusal(
                new TestFile("<p><r><fldChar @fldCharType='begin'/><t>Pay</t></r></p>").toBytes(),
                ErrorCode.INVALID_DOCX,
                "field has no end");
        TestFile clause = new TestFile("<p><pPr><numPr><numId @val='1'/></numPr></pPr></p>").withPart("numbering", "");
        clause.entries.remove("word/numbering.xml");
        assertRefusal(clause.toBytes(), ErrorCode.INVALID_DOCX, "numbering is missing");
    }

    @Test
    void refusesEntityDeclarations() {
        file.withReplacement(xml -> xml.replace("<document", "<!DOCTYPE document [<!ENTITY fee '200'>]><document")
                .replace("100", "&fee;"));

        assertRefusal(file.toBytes(), ErrorCode.INVALID_DOCX, "document type declaration");
    }

    @Test
    void refusesFilesPastALimit() {
        assertRefusal(new TestFile("<sdt>".repeat(10_000)).toBytes(), ErrorCode.DOCUMENT_TOO_LARGE, "elementDepth=201");
        assertRefusal(
                new TestFile("<p><r>" + "<fldChar @fldCharType='begin'/>".repeat(201) + "</r></p>").toBytes(),
                ErrorCode.DOCUMENT_TOO_LARGE,
                "fieldDepth=201");
        assertRefusal(
                setLastEntrySize(file.toBytes(), DocxFormat.MAX_XML_BYTES + 1),
                ErrorCode.DOCUMENT_TOO_LARGE,
                "xmlBytes");
        assertRefusal(setLastEntrySize(file.toBytes(), 10), ErrorCode.INVALID_DOCX, "does not match its size");
        assertRefusal(
                new TestFile("").withLink("a", " ".repeat(5_000_000)).toBytes(),
                ErrorCode.DOCUMENT_TOO_LARGE,
                "memoryBytes");
        IntStream.range(0, DocxFormat.MAX_ENTRY_COUNT).forEach(index -> file.entries.put(index + ".png", ""));
        assertRefusal(file.toBytes(), ErrorCode.DOCUMENT_TOO_LARGE, "entryCount=10001");
    }

    @Test
    void reservesMemoryForEachKindOfExpansion() {
        String names = IntStream.range(0, 100_000)
                .mapToObj(index -> "<n" + index + "/>")
                .collect(Collectors.joining());
        String padding = " ".repeat(1_000_000);
        for (TestFile expanding : new TestFile[] {
            new TestFile("<p/>".repeat(100_000)),
            new TestFile(names),
            new TestFile("<!--" + padding + "-->"),
            new TestFile(createParagraph("", padding)),
            file.withLink("a", padding)
        }) {
            long[] usedBytes = {0};
            var refusal = new IllegalStateException();
            assertThatThrownBy(() -> DocxImport.convertFile(expanding.toBytes(), byteCount -> {
                        usedBytes[0] += byteCount;
                        if (usedBytes[0] > 2_000_000) {
                            throw refusal;
                        }
                    }))
                    .isSameAs(refusal);
        }
    }

    @Test
    void aChangedByteGivesTheSameContentOrARefusal() {
        byte[] original = file.toBytes();
        Delta expected = TestFile.decodeContent(file.importFile());
        var random = new Random(1);
        int refusalCount = 0;
        for (int index = 0; index < original.length; index++) {
            byte[] changed = original.clone();
            changed[index] = (byte) (changed[index] ^ (1 << random.nextInt(Byte.SIZE)));
            try {
                assertThat(TestFile.decodeContent(DocxImport.convertFile(changed, byteCount -> {})))
                        .isEqualTo(expected);
            } catch (DocxException exception) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isGreaterThan(original.length / 2);
    }

    private static byte[] setLastEntrySize(byte[] archive, int size) {
        int headerOffset =
                new String(archive, StandardCharsets.ISO_8859_1).lastIndexOf("word/main.xml") - CENTRAL_HEADER_BYTES;
        return ByteBuffer.wrap(archive)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(headerOffset + SIZE_OFFSET, size)
                .array();
    }

    private static byte[] createOleFile(String streamName) throws IOException {
        var output = new ByteArrayOutputStream();
        try (var fileSystem = new POIFSFileSystem()) {
            fileSystem.createDocument(new ByteArrayInputStream(new byte[1]), streamName);
            fileSystem.writeFilesystem(output);
        }
        return output.toByteArray();
    }

    private static void assertRefusal(byte[] bytes, ErrorCode expectedCode, String expectedMessage) {
        assertThatThrownBy(() -> DocxImport.convertFile(bytes, byteCount -> {}))
                .isInstanceOfSatisfying(
                        DocxException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode))
                .hasMessageContaining(expectedMessage);
    }
}
