package dev.lattice.docx;

/** The media type and the limits of DOCX files. See docs/lawyers/word-files.md. */
public final class DocxFormat {
    public static final String MEDIA_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml.document";

    /** Of all parts that an import reads or an export writes, uncompressed. */
    public static final int MAX_XML_BYTES = 64 << 20;

    public static final int MAX_ENTRY_COUNT = 10_000;

    /** The default limit of POI. */
    public static final int MAX_XML_ENTRY_COUNT = 1_000;

    /** Of one import, however large the heap: collecting more would pause the node's other work. */
    public static final int MAX_MEMORY_BYTES = 128 << 20;

    /** Of XML elements, of fields and of styles that are based on each other. */
    public static final int MAX_NESTING_DEPTH = 200;

    /** One level of {@code indent}, in twentieths of a point. */
    public static final int INDENT_TWIPS = 720;

    /** DrawingML measures in English metric units. */
    public static final int EMUS_PER_TWIP = 635;

    /** Of one image. As a {@code data:} URL, it is within the schema's limit. */
    public static final int MAX_IMAGE_BYTES = 2_990_000;

    private DocxFormat() {}
}
