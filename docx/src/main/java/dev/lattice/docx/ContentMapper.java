package dev.lattice.docx;

import dev.lattice.docx.DraftLine.Piece;
import dev.lattice.docx.model.WordDocument;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.codec.ContentEncoder;
import dev.lattice.protocol.comment.CommentThread;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Maps a {@link WordDocument} to content, and reports what that cannot hold. */
final class ContentMapper {
    private static final int MAX_UTF8_BYTES_PER_UNIT = 3;
    private static final String OBJECT = String.valueOf(Schema.OBJECT_CHARACTER);
    /** Images and the template leave this much of the limit on formats for later edits. */
    private static final int RESERVED_FORMAT_BYTES = 500_000;

    private final MemoryMeter meter;
    private final ContentEncoder encoder = new ContentEncoder();
    private @Nullable Attributes previousAttributes;
    private long length;
    private long formatBytes;

    private ContentMapper(MemoryMeter meter) {
        this.meter = meter;
    }

    static DocxImport mapDocument(
            WordDocument document, TemplateBuilder template, MemoryMeter meter, Omissions omissions) {
        var notes = new NoteMapper(document);
        List<DraftLine> lines = LineFlattener.flattenDocument(document, notes, template, meter, omissions);
        ListMapper.mapLines(lines, omissions);
        var references = new ReferenceMapper(template, meter, omissions);
        lines.forEach(new RunMapper(template, notes, references, meter, omissions)::mapLine);
        notes.trimBodies(lines);
        references.resolveReferences(lines, document.templateParts());
        SuggestionMapper.assignIds(lines);
        addLargeValues(lines, template, omissions);
        var mapper = new ContentMapper(meter);
        visitPieces(lines, mapper::appendText);
        List<CommentThread> threads = CommentMapper.mapComments(document.comments(), lines, meter, omissions);
        return new DocxImport(mapper.encoder.build(), threads, omissions.getCounts());
    }

    /** Visits the text of the content, in non-empty parts. */
    static void visitPieces(List<DraftLine> lines, BiConsumer<String, Attributes> visitor) {
        for (DraftLine line : lines) {
            line.pieces.forEach(piece -> visitPiece(piece, visitor));
            visitor.accept("\n", line.attributes);
        }
    }

    static void visitPiece(Piece piece, BiConsumer<String, Attributes> visitor) {
        for (int index = 0; index < piece.references.size(); index++) {
            if (index > 0) {
                visitor.accept(" ", piece.attributes);
            }
            visitor.accept(OBJECT, piece.attributes.withAll(piece.references.get(index)));
        }
        if (!piece.text.isEmpty()) {
            visitor.accept(piece.text, piece.attributes);
        }
    }

    /** Adds the template, and then keeps each image, if it fits beside the other formats. */
    private static void addLargeValues(List<DraftLine> lines, TemplateBuilder template, Omissions omissions) {
        long[] freeBytes = {Schema.MAX_FORMAT_BYTES - RESERVED_FORMAT_BYTES};
        Attributes[] previous = {Attributes.NONE};
        visitPieces(lines, (text, attributes) -> {
            boolean isCounted = !attributes.equals(previous[0]) && !attributes.hasValue("image");
            freeBytes[0] -= isCounted ? attributes.getFormatBytes() : 0;
            previous[0] = attributes;
        });
        DraftLine last = lines.get(lines.size() - 1);
        template.formatValue()
                .filter(value -> value.length() <= freeBytes[0] && Schema.isValidAttribute("template", value))
                .ifPresentOrElse(
                        value -> {
                            last.attributes = last.attributes.with("template", value);
                            freeBytes[0] -= value.length();
                        },
                        () -> omissions.addOmission(Omission.PAGE_LAYOUT));
        for (DraftLine line : lines) {
            for (Piece piece : line.pieces) {
                if (!piece.attributes.hasValue("image")) {
                    continue;
                }
                if (piece.attributes.getFormatBytes() <= freeBytes[0]) {
                    freeBytes[0] -= piece.attributes.getFormatBytes();
                } else {
                    piece.text = "";
                    omissions.addOmission(Omission.IMAGES);
                }
            }
        }
    }

    private void appendText(String text, Attributes attributes) {
        int addedFormatBytes = attributes.equals(previousAttributes) ? 0 : attributes.getFormatBytes();
        previousAttributes = attributes;
        length += text.length();
        formatBytes += addedFormatBytes;
        Schema.requireContentLimits(length, formatBytes);
        meter.addBytes((long) MAX_UTF8_BYTES_PER_UNIT * (text.length() + addedFormatBytes));
        encoder.appendText(text, 0, text.length(), attributes);
    }
}
