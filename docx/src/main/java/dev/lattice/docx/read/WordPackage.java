package dev.lattice.docx.read;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.ImageType;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.XmlReader;
import dev.lattice.ot.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.poi.openxml4j.exceptions.InvalidFormatException;
import org.apache.poi.openxml4j.opc.OPCPackage;
import org.apache.poi.openxml4j.opc.PackagePart;
import org.apache.poi.openxml4j.opc.PackageRelationship;
import org.apache.poi.openxml4j.opc.PackageRelationshipCollection;
import org.apache.poi.openxml4j.opc.PackagingURIHelper;
import org.apache.poi.openxml4j.opc.TargetMode;
import org.apache.poi.poifs.filesystem.FileMagic;
import org.jspecify.annotations.Nullable;

/** The parts of a DOCX file. It follows no external relationship, and holds nothing but memory. */
final class WordPackage {
    private static final int MAGIC_BYTES = 64;
    /** Its bytes, their Base64 and the URL. */
    private static final int IMAGE_COPY_COUNT = 4;
    /** The name of the stream in which an OLE2 file holds an encrypted package. */
    private static final byte[] ENCRYPTED_STREAM_NAME = "EncryptedPackage".getBytes(StandardCharsets.UTF_16LE);

    private final MemoryMeter meter;
    private final ZipSource source;
    private final OPCPackage parts;
    private final PackagePart mainPart;
    private final Map<String, Optional<String>> imageUrls = new HashMap<>();
    private final Set<String> requiredTypes = new HashSet<>();
    private long imageBytes;
    private @Nullable RuntimeException meterFailure;

    WordPackage(byte[] file, MemoryMeter meter, Omissions omissions) {
        this.meter = meter;
        requireZip(file);
        try {
            source = new ZipSource(file, this::chargeOpening);
            if (source.getEntry("[Content_Types].xml") == null) {
                throw createFormatError();
            }
            parts = OPCPackage.open(source);
            mainPart = findTarget(parts.getRelationships(), "officeDocument")
                    .filter(part -> part.getContentType().matches(".*(wordprocessingml|ms-word).*"))
                    .orElseThrow(WordPackage::createFormatError);
            source.finishOpening();
            omissions.addOmissions(Omission.METADATA, source.getMetadataCount());
        } catch (IOException | InvalidFormatException | RuntimeException exception) {
            // POI wraps what its source throws, and reports some defects of a file with unchecked exceptions.
            if (meterFailure != null) {
                throw meterFailure;
            }
            DocxException cause = ExceptionUtils.throwableOfType(exception, DocxException.class);
            throw cause != null
                    ? cause
                    : DocxException.createDamaged("its ZIP archive or its list of parts is invalid");
        }
    }

    private void chargeOpening(long byteCount) {
        try {
            meter.addBytes(byteCount);
        } catch (RuntimeException exception) {
            meterFailure = exception;
            throw exception;
        }
    }

    private static void requireZip(byte[] file) {
        FileMagic magic = FileMagic.valueOf(Arrays.copyOf(file, MAGIC_BYTES));
        if (magic == FileMagic.OLE2) {
            int length = ENCRYPTED_STREAM_NAME.length;
            throw IntStream.rangeClosed(0, file.length - length)
                            .anyMatch(offset ->
                                    Arrays.equals(file, offset, offset + length, ENCRYPTED_STREAM_NAME, 0, length))
                    ? createEncryptionError()
                    : DocxException.createInvalid("The file has an older Office format, such as DOC. Save it as DOCX");
        }
        if (magic != FileMagic.OOXML) {
            throw createFormatError();
        }
    }

    static DocxException createEncryptionError() {
        return DocxException.createInvalid("The file is encrypted. Save a copy without a password");
    }

    static DocxException createFormatError() {
        return DocxException.createInvalid("The file is not a Word document in DOCX format");
    }

    PackagePart getMainPart() {
        return mainPart;
    }

    /** @param type the last segment of the relationship type, which strict and transitional files share */
    Optional<PackagePart> findPart(String type) {
        try {
            return findTarget(mainPart.getRelationships(), type);
        } catch (InvalidFormatException | IllegalArgumentException exception) {
            throw DocxException.createDamaged("the relationship of type=" + type + " is invalid");
        }
    }

    /** Refuses a file that names a part of {@code type} and lacks it. Only a reader that finds a use of that part calls it. */
    void requirePart(String type) {
        if (requiredTypes.add(type) && findPart(type).isEmpty() && hasRelationship(type)) {
            throw DocxException.createDamaged("the part of type=" + type + " is missing");
        }
    }

    private boolean hasRelationship(String type) {
        try {
            return findRelationship(mainPart.getRelationships(), type).isPresent();
        } catch (InvalidFormatException exception) {
            throw DocxException.createDamaged("the relationship of type=" + type + " is invalid");
        }
    }

    Optional<PackagePart> findPartById(String relationshipId) {
        try {
            PackageRelationship relationship = mainPart.getRelationship(relationshipId);
            return relationship == null ? Optional.empty() : resolveTarget(relationship);
        } catch (InvalidFormatException | IllegalArgumentException exception) {
            throw DocxException.createDamaged("the relationship of a header or footer is invalid");
        }
    }

    private Optional<PackagePart> findTarget(PackageRelationshipCollection relationships, String type)
            throws InvalidFormatException {
        Optional<PackageRelationship> relationship = findRelationship(relationships, type);
        return relationship.isPresent() ? resolveTarget(relationship.get()) : Optional.empty();
    }

    private static Optional<PackageRelationship> findRelationship(
            PackageRelationshipCollection relationships, String type) {
        return StreamSupport.stream(relationships.spliterator(), false)
                .filter(relationship -> relationship.getRelationshipType().endsWith("/relationships/" + type))
                .findFirst();
    }

    private Optional<PackagePart> resolveTarget(PackageRelationship relationship) throws InvalidFormatException {
        return relationship.getTargetMode() == TargetMode.EXTERNAL
                ? Optional.empty()
                : Optional.ofNullable(parts.getPart(PackagingURIHelper.createPartName(relationship.getTargetURI())));
    }

    /** Reads the relationships part itself, because POI replaces a target that {@link URI} rejects. */
    PartRelationships readRelationships(PackagePart part) {
        var result = new PartRelationships(new TreeMap<>(), new TreeMap<>());
        PackagePart relationships = parts.getPart(PackagingURIHelper.getRelationshipPartName(part.getPartName()));
        for (Element relationship : (relationships == null ? Element.ABSENT : readPart(relationships)).children()) {
            String target = relationship.getAttribute("Target");
            if (relationship.getAttribute("Type").endsWith("/hyperlink")) {
                result.links().put(relationship.getAttribute("Id"), target);
            } else if (relationship.getAttribute("Type").endsWith("/image")) {
                boolean isExternal = relationship.getAttribute("TargetMode").equals("External");
                result.imagePaths().put(relationship.getAttribute("Id"), isExternal ? "" : resolvePath(part, target));
            }
        }
        return result;
    }

    private static String resolvePath(PackagePart part, String target) {
        try {
            URI uri = part.getPartName().getURI().resolve(new URI(target.replace(" ", "%20")));
            return uri.isAbsolute() ? "" : uri.getPath().replaceFirst("^/", "");
        } catch (URISyntaxException exception) {
            return "";
        }
    }

    /** Returns an image as a {@code data:} URL, unless it is missing, of another format, or more than a document can hold. */
    Optional<String> readImage(PartRelationships relationships, String relationshipId) {
        return imageUrls.computeIfAbsent(relationships.imagePaths().getOrDefault(relationshipId, ""), path -> {
            ZipArchiveEntry entry = source.findAnyEntry(path);
            if (entry == null
                    || entry.getSize() > DocxFormat.MAX_IMAGE_BYTES
                    || imageBytes + entry.getSize() > Schema.MAX_FORMAT_BYTES) {
                return Optional.empty();
            }
            try (InputStream input = source.getInputStream(entry)) {
                imageBytes += entry.getSize();
                meter.addBytes(IMAGE_COPY_COUNT * entry.getSize());
                byte[] bytes = input.readAllBytes();
                return detectImageType(bytes)
                        .map(type -> type.getUrlPrefix() + Base64.getEncoder().encodeToString(bytes));
            } catch (IOException exception) {
                throw DocxException.createDamaged("an image is not readable");
            }
        });
    }

    private static Optional<ImageType> detectImageType(byte[] image) {
        // POI knows only some of the markers that can follow the start of a JPEG file.
        boolean isJpeg = image.length > 1 && image[0] == (byte) 0xFF && image[1] == (byte) 0xD8;
        FileMagic magic = isJpeg ? FileMagic.JPEG : FileMagic.valueOf(Arrays.copyOf(image, MAGIC_BYTES));
        return Arrays.stream(ImageType.values())
                .filter(type -> type.name().equals(magic.name()))
                .findFirst();
    }

    Element readPartOfType(String type) {
        return findPart(type).map(this::readPart).orElse(Element.ABSENT);
    }

    Element readPart(PackagePart part) {
        return readPart(part, child -> {});
    }

    /** See {@link XmlReader} for {@code bodyVisitor}. */
    Element readPart(PackagePart part, Consumer<Element> bodyVisitor) {
        try (InputStream input = part.getInputStream()) {
            return new XmlReader(meter, bodyVisitor).readRoot(input);
        } catch (IOException | XMLStreamException exception) {
            throw DocxException.createDamaged("part=" + part.getPartName().getName() + " is not readable XML");
        }
    }
}
