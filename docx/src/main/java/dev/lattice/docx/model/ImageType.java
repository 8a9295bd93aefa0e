package dev.lattice.docx.model;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.apache.poi.poifs.filesystem.FileMagic;

/** The image formats of the schema. */
public enum ImageType {
    PNG("image/png"),
    JPEG("image/jpeg"),
    GIF("image/gif"),
    BMP("image/bmp"),
    TIFF("image/tiff"),
    EMF("image/x-emf"),
    WMF("image/x-wmf");

    private static final int MAGIC_BYTES = 64;

    private final String mediaType;

    ImageType(String mediaType) {
        this.mediaType = mediaType;
    }

    public static Optional<ImageType> detectType(byte[] image) {
        // POI knows only some of the markers that can follow the start of a JPEG file.
        boolean isJpeg = image.length > 1 && image[0] == (byte) 0xFF && image[1] == (byte) 0xD8;
        String name = isJpeg
                ? JPEG.name()
                : FileMagic.valueOf(Arrays.copyOf(image, MAGIC_BYTES)).name();
        return Arrays.stream(values()).filter(type -> type.name().equals(name)).findFirst();
    }

    public static Optional<ImageType> findTypeOfUrl(String url) {
        return Arrays.stream(values())
                .filter(type -> url.startsWith(type.getUrlPrefix()))
                .findFirst();
    }

    public String getMediaType() {
        return mediaType;
    }

    public String getExtension() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String getUrlPrefix() {
        return "data:" + mediaType + ";base64,";
    }
}
