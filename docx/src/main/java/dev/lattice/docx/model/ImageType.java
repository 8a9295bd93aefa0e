package dev.lattice.docx.model;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The image formats of the schema. */
public enum ImageType {
    PNG("image/png"),
    JPEG("image/jpeg"),
    GIF("image/gif"),
    BMP("image/bmp"),
    TIFF("image/tiff"),
    EMF("image/x-emf"),
    WMF("image/x-wmf");

    private final String mediaType;

    ImageType(String mediaType) {
        this.mediaType = mediaType;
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
