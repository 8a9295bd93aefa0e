package dev.lattice.ot;

import static dev.lattice.ot.InvalidDeltaException.createInvalidDelta;
import static dev.lattice.ot.InvalidDeltaException.createSchemaViolation;

import dev.lattice.ot.InvalidDeltaException.Reason;
import java.util.List;

/**
 * The rules and limits of documents. Each rule concerns one character or one attribute, so two valid edits never merge
 * into an invalid document. {@link Attributes} enforces the allowlist, and {@link Document} the rules that depend on
 * existing content.
 */
public final class Schema {
    /** The version of a new document, which every client understands. */
    public static final int INITIAL_VERSION = 1;

    /** The highest version that this release understands. */
    public static final int VERSION = 2;

    /** Stands for a cross-reference, the mark of a note, an image or a break, if it has such an attribute. */
    public static final char OBJECT_CHARACTER = '\uFFFC';

    /** In UTF-16 code units, as are all lengths. */
    public static final int MAX_DOCUMENT_LENGTH = 16_000_000;

    public static final int MAX_EDIT_INSERTED_LENGTH = 4_000_000;
    public static final int MAX_EDIT_COMPONENT_COUNT = 200_000;

    /** Of one character. Only keys with IDs can reach it. */
    public static final int MAX_ATTRIBUTE_COUNT = 64;

    /** Of one component, which may remove all attributes of a character and set others. */
    static final int MAX_COMPONENT_ATTRIBUTE_COUNT = 4 * MAX_ATTRIBUTE_COUNT;

    /**
     * Bounds the memory and the encoded size of formatting, in a document and in an edit. Each run of equal attributes
     * counts {@link #FORMAT_BYTES_PER_RUN} plus the UTF-8 bytes of {@code key=value;} for each attribute.
     */
    public static final int MAX_FORMAT_BYTES = 8_000_000;

    public static final int FORMAT_BYTES_PER_RUN = 8;

    /** No valid edit or content has more components. Decoders check it before they allocate. */
    public static final int MAX_COMPONENT_COUNT = MAX_FORMAT_BYTES / FORMAT_BYTES_PER_RUN;

    private static final int TEXT_BLOCK_LENGTH = 1024;

    private Schema() {}

    /**
     * Checks the rules and limits of an edit that do not depend on the document.
     *
     * @throws InvalidDeltaException on a violation
     */
    public static void validateEdit(Delta edit) {
        requireAtMost(Reason.EDIT_TOO_LARGE, "insertedLength", edit.getInsertedLength(), MAX_EDIT_INSERTED_LENGTH);
        requireAtMost(Reason.EDIT_TOO_LARGE, "componentCount", edit.getComponentCount(), MAX_EDIT_COMPONENT_COUNT);
        requireAtMost(Reason.EDIT_TOO_LARGE, "formatBytes", edit.getFormatBytes(), MAX_FORMAT_BYTES);
        for (int index = 0; index < edit.getComponentCount(); index++) {
            Component component = edit.getComponent(index);
            if (component.isInsert()) {
                validateInsert(component);
            }
        }
    }

    /**
     * Checks that an edit stays within a document of {@code documentLength} and keeps its final newline.
     *
     * @throws InvalidDeltaException on a violation
     */
    public static void validateBounds(Delta edit, int documentLength) {
        int baseLength = edit.getBaseLength();
        if (baseLength > documentLength) {
            throw createInvalidDelta(
                    "The edit reaches index=" + baseLength + ", which exceeds documentLength=" + documentLength);
        }
        // In canonical form, only the last component can delete the last character or insert after it.
        if (baseLength == documentLength
                && !edit.isEmpty()
                && !edit.getComponent(edit.getComponentCount() - 1).isRetain()) {
            throw createSchemaViolation(
                    "The edit deletes or inserts after the final newline at index=" + (documentLength - 1));
        }
    }

    /**
     * Checks that {@code content} is a whole document.
     *
     * @throws InvalidDeltaException on a violation
     */
    public static void validateContent(Delta content) {
        if (content.getBaseLength() != 0) {
            throw createInvalidDelta("Content must have only inserts, but has baseLength=" + content.getBaseLength());
        }
        requireContentLimits(content.getInsertedLength(), content.getFormatBytes());
        List<Component> components = content.getComponents();
        components.forEach(Schema::validateInsert);
        requireFinalNewline(!components.isEmpty()
                && components.get(components.size() - 1).text().endsWith("\n"));
    }

    /** Throws an {@link InvalidDeltaException} if a content is too large. */
    public static void requireContentLimits(long length, long formatBytes) {
        requireAtMost(Reason.DOCUMENT_TOO_LARGE, "documentLength", length, MAX_DOCUMENT_LENGTH);
        requireAtMost(Reason.DOCUMENT_TOO_LARGE, "formatBytes", formatBytes, MAX_FORMAT_BYTES);
    }

    static void requireFinalNewline(boolean endsInNewline) {
        if (!endsInNewline) {
            throw createSchemaViolation("Content must end in a newline");
        }
    }

    static void requireAtMost(Reason reason, String name, long value, int limit) {
        if (value > limit) {
            throw new InvalidDeltaException(reason, name + "=" + value + " exceeds the limit of " + limit);
        }
    }

    /** Checks that {@code attributes} may be set on the range of {@code text}. Removing a key is valid anywhere. */
    static void validateScope(String text, int start, int end, Attributes attributes) {
        int allowedKinds = attributes.getAllowedKinds();
        if (allowedKinds == AttributeScope.INLINE.allowedKinds) {
            int newlineIndex = text.indexOf('\n', start);
            validateScope(newlineIndex >= 0 && newlineIndex < end ? CharacterKinds.NEWLINE : 0, attributes);
        } else if (allowedKinds != CharacterKinds.ALL) {
            for (int index = start; index < end; index++) {
                validateScope(CharacterKinds.getKind(text.charAt(index)), attributes);
            }
        }
    }

    /** Checks that {@code attributes} may be set on each of the {@link CharacterKinds} in {@code kinds}. */
    static void validateScope(int kinds, Attributes attributes) {
        int invalidKinds = kinds & ~attributes.getAllowedKinds();
        if (invalidKinds != 0) {
            String violation = (invalidKinds & CharacterKinds.NEWLINE) != 0
                    ? "an inline attribute applies to a newline"
                    : "a line attribute applies to text other than a newline, or an object attribute to text other than U+FFFC";
            throw createSchemaViolation("In keys=" + attributes.toMap().keySet() + ", " + violation);
        }
    }

    /** Returns whether the schema allows {@code value}, a well-formed text if it is one, for {@code key}, which it must have. */
    public static boolean isValidAttribute(String key, Object value) {
        return AttributeKey.fromWireName(key).isValidValue().test(value);
    }

    /** Checks the attributes that a character has after an edit. */
    static void validateAttributeCount(Attributes attributes) {
        requireAtMost(Reason.SCHEMA_VIOLATION, "attributeCount", attributes.size(), MAX_ATTRIBUTE_COUNT);
    }

    /**
     * Checks that the cluster's feature level allows content of {@code schemaVersion}.
     *
     * @throws InvalidDeltaException on a violation
     */
    public static void validateVersion(int schemaVersion, int maxSchemaVersion) {
        if (schemaVersion > maxSchemaVersion) {
            throw createSchemaViolation(
                    "The content needs schemaVersion=%d, but the cluster's feature level allows only %d; raise the level"
                            .formatted(schemaVersion, maxSchemaVersion));
        }
    }

    /** Rejects a lone surrogate, which UTF-8 cannot represent. */
    static void requireWellFormed(String text) {
        validateText(text, false);
    }

    private static void validateText(String text, boolean rejectsControlCharacters) {
        int length = text.length();
        // The nodes' limits on inlining make each charAt a call. See journal/cold-opens.md.
        var block = new char[Math.min(length, TEXT_BLOCK_LENGTH)];
        for (int start = 0; start < length; start += block.length) {
            int blockLength = Math.min(block.length, length - start);
            text.getChars(start, start + blockLength, block, 0);
            for (int index = findUnusualUnit(block, 0, blockLength);
                    index < blockLength;
                    index = findUnusualUnit(block, index + 1, blockLength)) {
                validateUnit(text, start + index, rejectsControlCharacters);
            }
        }
    }

    /** Returns the index of the first control character or surrogate from {@code start}, or {@code end}. */
    private static int findUnusualUnit(char[] units, int start, int end) {
        for (int index = start; index < end; index++) {
            if (units[index] < ' ' || (units[index] & 0xF800) == Character.MIN_SURROGATE) {
                return index;
            }
        }
        return end;
    }

    private static void validateUnit(String text, int index, boolean rejectsControlCharacters) {
        char unit = text.charAt(index);
        if (Character.isSurrogate(unit)) {
            int pairIndex = Character.isHighSurrogate(unit) ? index : index - 1;
            if (pairIndex < 0 || Character.isBmpCodePoint(text.codePointAt(pairIndex))) {
                throw createInvalidDelta(
                        "Text has the lone surrogate U+%04X at offset=%d".formatted((int) unit, index));
            }
        } else if (rejectsControlCharacters && unit != '\n' && unit != '\t') {
            requireWellFormed(text);
            throw createControlCharacterViolation(unit, index);
        }
    }

    static InvalidDeltaException createControlCharacterViolation(int unit, long offset) {
        return createSchemaViolation("Text has the control character U+%04X at offset=%d".formatted(unit, offset));
    }

    static void validateInsertAttributes(Attributes attributes) {
        if (attributes.hasNullValue()) {
            throw createSchemaViolation("A null attribute value is valid only on a retain, not on an insert");
        }
        validateAttributeCount(attributes);
    }

    static void validateInsert(Component insert) {
        String text = insert.text();
        validateText(text, true);
        validateInsertAttributes(insert.attributes());
        validateScope(text, 0, text.length(), insert.attributes());
    }
}
