package dev.lattice.docx.read;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.MemoryMeter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.poi.openxml4j.util.ZipEntrySource;
import org.jspecify.annotations.Nullable;

/** Gives POI the XML entries of an archive in memory. It inflates only what is read, within the limits, and checks the CRC. */
final class ZipSource implements ZipEntrySource {
    private static final Pattern METADATA_NAME =
            Pattern.compile("(docprops/\\w+|customxml/item\\d+|_xmlsignatures/\\w+)\\.xml|\\w+/vbaproject\\.bin");
    private static final int CENTRAL_HEADER_SIGNATURE = 0x02014b50;
    private static final int CENTRAL_HEADER_BYTES = 46;
    private static final int NAME_LENGTH_OFFSET = 28;
    private static final int EXTRA_LENGTH_OFFSET = 30;
    private static final int COMMENT_LENGTH_OFFSET = 32;
    /** The heap that a byte of the ZIP directory or of a part that POI parses can take. */
    private static final int EXPANSION_FACTOR = 30;

    private final ZipFile archive;
    private final MemoryMeter meter;
    private final Map<String, ZipArchiveEntry> entries = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, ZipArchiveEntry> allEntries = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private int metadataCount;
    private long xmlBytes;
    private boolean isParsedByPoi = true;

    ZipSource(byte[] file, MemoryMeter meter) throws IOException {
        this.meter = meter;
        chargeDirectory(file);
        archive = ZipFile.builder()
                .setSeekableByteChannel(new SeekableInMemoryByteChannel(file))
                .setIgnoreLocalFileHeader(true)
                .get();
        for (ZipArchiveEntry entry : Collections.list(archive.getEntries())) {
            String name = entry.getName().toLowerCase(Locale.ROOT);
            metadataCount += METADATA_NAME.matcher(name).matches() ? 1 : 0;
            allEntries.put(name, entry);
            // POI refuses a package for irregular document properties, which an import does not need.
            if ((name.endsWith(".xml") || name.endsWith(".rels"))
                    && !name.startsWith("docprops/")
                    && entries.put(name, entry) != null) {
                throw DocxException.createDamaged("two parts have the same name");
            }
        }
        DocxException.requireAtMost("xmlEntryCount", entries.size(), DocxFormat.MAX_XML_ENTRY_COUNT);
    }

    /** The library reads the whole directory before it reports its size, so this counts every possible header. */
    private void chargeDirectory(byte[] file) {
        ByteBuffer bytes = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
        int entryCount = 0;
        for (int offset = 0; offset + CENTRAL_HEADER_BYTES <= file.length; offset++) {
            if (file[offset] == 'P' && bytes.getInt(offset) == CENTRAL_HEADER_SIGNATURE) {
                DocxException.requireAtMost("entryCount", ++entryCount, DocxFormat.MAX_ENTRY_COUNT);
                long headerBytes = (long) CENTRAL_HEADER_BYTES
                        + bytes.getChar(offset + NAME_LENGTH_OFFSET)
                        + bytes.getChar(offset + EXTRA_LENGTH_OFFSET)
                        + bytes.getChar(offset + COMMENT_LENGTH_OFFSET);
                meter.addBytes(EXPANSION_FACTOR * headerBytes);
            }
        }
    }

    /** Returns any entry, including those that POI does not get. */
    @Nullable
    ZipArchiveEntry findAnyEntry(String path) {
        return allEntries.get(path);
    }

    int getMetadataCount() {
        return metadataCount;
    }

    /** Marks the end of POI's parsing. The reader of each later part meters its own memory. */
    void finishOpening() {
        isParsedByPoi = false;
    }

    @Override
    public Enumeration<ZipArchiveEntry> getEntries() {
        return Collections.enumeration(entries.values());
    }

    @Override
    public @Nullable ZipArchiveEntry getEntry(String path) {
        return entries.get(path);
    }

    @Override
    public InputStream getInputStream(ZipArchiveEntry entry) throws IOException {
        if (entry.getGeneralPurposeBit().usesEncryption()) {
            throw WordPackage.createEncryptionError();
        }
        if ((entry.getMethod() != ZipEntry.STORED && entry.getMethod() != ZipEntry.DEFLATED) || entry.getSize() < 0) {
            throw DocxException.createDamaged("a part has an invalid size or compression method");
        }
        DocxException.requireAtMost("xmlBytes", entry.getSize(), DocxFormat.MAX_XML_BYTES);
        xmlBytes += entry.getSize();
        DocxException.requireAtMost("xmlBytes", xmlBytes, DocxFormat.MAX_XML_BYTES);
        if (isParsedByPoi) {
            meter.addBytes(EXPANSION_FACTOR * entry.getSize());
        }
        var checksum = new CRC32();
        return new ProxyInputStream(new CheckedInputStream(archive.getInputStream(entry), checksum)) {
            private long remainingBytes = entry.getSize();

            @Override
            protected void afterRead(int byteCount) {
                remainingBytes -= Math.max(byteCount, 0);
                if (remainingBytes < 0 || (byteCount < 0 && checksum.getValue() != entry.getCrc())) {
                    throw DocxException.createDamaged("a part does not match its size or checksum");
                }
            }
        };
    }

    @Override
    public void close() throws IOException {
        archive.close();
    }

    @Override
    public boolean isClosed() {
        return false;
    }
}
