package dev.lattice.docx;

/** The media type and the limits of DOCX files. See docs/docx.md. */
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

    /** Of a Word list, and of Lattice's clauses. */
    public static final int LEVEL_COUNT = 9;

    private DocxFormat() {}
}
