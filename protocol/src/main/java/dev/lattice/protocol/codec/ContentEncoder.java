package dev.lattice.protocol.codec;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Utf8RunVisitor;
import java.util.HashMap;
import java.util.Map;

/** Encodes inserts as {@link DeltaCodec} does, piece by piece and into small arrays. It validates nothing. */
public final class ContentEncoder implements Utf8RunVisitor {

    private final ByteChunks.Builder runs = new ByteChunks.Builder();
    private final ByteChunks.Builder runText = new ByteChunks.Builder();
    private final ByteWriter header = new ByteWriter();
    private final Map<Attributes, byte[]> encodedAttributes = new HashMap<>();
    private Attributes runAttributes = Attributes.NONE;
    private int runCount;

    @Override
    public void visitRun(byte[] utf8, int start, int end, Attributes attributes) {
        if (!attributes.equals(runAttributes)) {
            finishRun();
            runAttributes = attributes;
        }
        runText.appendBytes(utf8, start, end - start);
    }

    /** Appends a range of {@code text}, which must be well-formed UTF-16. */
    public void appendText(CharSequence text, int start, int end, Attributes attributes) {
        Utf8Pieces.encodeText(text, start, end, utf8 -> visitRun(utf8, 0, utf8.length, attributes));
    }

    public boolean isEmpty() {
        return runCount == 0 && runText.size() == 0;
    }

    /** Returns the encoded delta, and resets this encoder. */
    public ByteChunks build() {
        finishRun();
        byte[] count = new ByteWriter().writeVarint(runCount).toByteArray();
        runCount = 0;
        return new ByteChunks.Builder()
                .appendBytes(count)
                .appendChunks(runs.build())
                .build();
    }

    private void finishRun() {
        if (runText.size() == 0) {
            return;
        }
        runCount++;
        header.clear();
        DeltaCodec.writeInsertHeader(header, runText.size(), runAttributes);
        runs.appendBytes(header.getBuffer(), 0, header.size()).appendChunks(runText.build());
        if (!runAttributes.isEmpty()) {
            runs.appendBytes(encodedAttributes.computeIfAbsent(
                    runAttributes,
                    key -> DeltaCodec.writeAttributes(new ByteWriter(), key).toByteArray()));
        }
    }
}
