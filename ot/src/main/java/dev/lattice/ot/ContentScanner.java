package dev.lattice.ot;

import org.jspecify.annotations.Nullable;

/**
 * Validates and hashes a document's content in UTF-8, as {@link Document#fromContent} would after decoding it. It
 * allocates nothing for valid content. Its methods throw {@link InvalidDeltaException}.
 */
public final class ContentScanner implements Utf8RunVisitor {
    /** The checksum of a content, and the lowest schema version that has all its constructs. */
    public record Summary(int checksum, int schemaVersion) {}

    /** The lowest code point that needs each number of UTF-8 bytes. */
    private static final int[] MIN_CODE_POINTS = {0, 0, 0x80, 0x800, 0x10000};

    private @Nullable Attributes runAttributes;
    private long length;
    private long formatBytes;
    private int checksum;
    private int schemaVersion = Schema.INITIAL_VERSION;
    private boolean endsInNewline;

    @Override
    public void visitRun(byte[] utf8, int start, int end, Attributes attributes) {
        continueRun(attributes);
        scanText(utf8, start, end, attributes);
    }

    /** Checks the content as a whole, and returns its summary. */
    public Summary finishContent() {
        Schema.requireContentLimits(length, formatBytes);
        Schema.requireFinalNewline(endsInNewline);
        return new Summary(checksum, schemaVersion);
    }

    /** Returns the number of UTF-16 code units so far. */
    long getLength() {
        return length;
    }

    /** Returns the checksum of the text since the previous call. */
    int takeChecksum() {
        int result = checksum;
        checksum = 0;
        return result;
    }

    /** Starts a run, unless the current one has {@code attributes}. */
    void continueRun(Attributes attributes) {
        if (attributes.equals(runAttributes)) {
            return;
        }
        Schema.validateInsertAttributes(attributes);
        runAttributes = attributes;
        schemaVersion = Math.max(schemaVersion, attributes.getSchemaVersion());
        formatBytes += attributes.getFormatBytes();
    }

    /** Scans a non-empty part of the current run that consists of whole code points. */
    void scanText(byte[] utf8, int start, int end, Attributes attributes) {
        int attributeTerm = attributes.getChecksum();
        int result = checksum;
        int unitCount = end - start;
        int newlineCount = 0;
        int objectCount = 0;
        int index = start;
        while (index < end) {
            // Bytes are signed, so the differences are non-negative exactly for printable ASCII.
            while (index < end - 3
                    && ((utf8[index] - ' ')
                                    | (utf8[index + 1] - ' ')
                                    | (utf8[index + 2] - ' ')
                                    | (utf8[index + 3] - ' '))
                            >= 0) {
                result = Checksums.appendFourUnits(
                        result, utf8[index], utf8[index + 1], utf8[index + 2], utf8[index + 3], attributeTerm);
                index += 4;
            }
            for (; index < end && utf8[index] >= ' '; index++) {
                result = Checksums.appendUnit(result, utf8[index], attributeTerm);
            }
            if (index == end) {
                break;
            }
            int codePoint = utf8[index];
            int byteCount = 1;
            if (codePoint < 0) {
                byteCount = Integer.numberOfLeadingZeros(~codePoint << 24);
                codePoint = decodeCodePoint(utf8, index, byteCount, end);
                objectCount += codePoint == Schema.OBJECT_CHARACTER ? 1 : 0;
            } else if (codePoint == '\n') {
                newlineCount++;
            } else if (codePoint != '\t') {
                throw Schema.createControlCharacterViolation(codePoint, length + unitCount - (end - index));
            }
            index += byteCount;
            unitCount -= byteCount - Character.charCount(codePoint);
            if (Character.isSupplementaryCodePoint(codePoint)) {
                result = Checksums.appendUnit(result, Character.highSurrogate(codePoint), attributeTerm);
                codePoint = Character.lowSurrogate(codePoint);
            }
            result = Checksums.appendUnit(result, codePoint, attributeTerm);
        }
        Schema.validateScope(
                (newlineCount > 0 ? CharacterKinds.NEWLINE : 0)
                        | (objectCount > 0 ? CharacterKinds.OBJECT : 0)
                        | (newlineCount + objectCount < unitCount ? CharacterKinds.TEXT : 0),
                attributes);
        checksum = result;
        length += unitCount;
        endsInNewline = utf8[end - 1] == '\n';
    }

    private int decodeCodePoint(byte[] utf8, int start, int byteCount, int end) {
        boolean isWellFormed = byteCount >= 2 && byteCount <= 4 && byteCount <= end - start;
        int codePoint = utf8[start] & (0x7F >> byteCount);
        for (int index = start + 1; isWellFormed && index < start + byteCount; index++) {
            isWellFormed = PackedLeaf.isContinuationByte(utf8[index]);
            codePoint = codePoint << 6 | (utf8[index] & 0x3F);
        }
        if (!isWellFormed
                || codePoint < MIN_CODE_POINTS[byteCount]
                || codePoint > Character.MAX_CODE_POINT
                || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
            throw InvalidDeltaException.createInvalidDelta(
                    "Malformed delta: the text after index=" + length + " is not well-formed UTF-8");
        }
        return codePoint;
    }
}
