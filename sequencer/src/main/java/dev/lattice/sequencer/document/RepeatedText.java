package dev.lattice.sequencer.document;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.store.BufferedDocument;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds text that a request would save a second time, because an entry after its {@code baseSeq} has inserted it at the same
 * index. The request's delta is transformed twice, with its inserts after and before logged ones. What lies between the two
 * results is exactly the text that others have inserted there.
 */
public final class RepeatedText {
    /** Exceeds a wording of 16,384 characters with its formats, and bounds the decoding on the event loop. */
    private static final int MAX_CHOICE_BYTES = 128 << 10;

    /** Each SDK that has made the same choice deletes its copy only after a round trip. */
    private static final int MAX_COPY_COUNT = 16;

    private record Insert(int baseIndex, String text) {}

    private RepeatedText() {}

    /** Returns whether {@code encodedEdit} replaces one range, which may be empty, by text and does nothing else, as the choice of a wording does. */
    public static boolean mayBeChoice(byte[] encodedEdit) {
        if (encodedEdit.length > MAX_CHOICE_BYTES) {
            return false;
        }
        Delta edit;
        try {
            edit = Edits.decodeEdit(encodedEdit);
        } catch (InvalidDeltaException exception) {
            return false;
        }
        List<Component> components = edit.getComponents();
        return edit.getInsertedLength() > 0 && components.stream().skip(1).noneMatch(Component::isRetain);
    }

    /** Both deltas apply to {@code content}. {@code leading} is the one whose inserts precede logged ones. */
    static boolean hasRepeatedInsert(Delta trailing, Delta leading, BufferedDocument content) {
        Map<Integer, Insert> leadingInserts = listInserts(leading);
        return listInserts(trailing).entrySet().stream().anyMatch(entry -> {
            Insert insert = entry.getValue();
            Insert leadingInsert = leadingInserts.get(entry.getKey());
            int copyCount = leadingInsert == null
                    ? 0
                    : (insert.baseIndex() - leadingInsert.baseIndex())
                            / insert.text().length();
            return leadingInsert != null
                    && copyCount >= 1
                    && copyCount <= MAX_COPY_COUNT
                    && insert.baseIndex() <= content.getLength()
                    && content.createSnapshot()
                            .getText(leadingInsert.baseIndex(), insert.baseIndex())
                            .equals(insert.text().repeat(copyCount));
        });
    }

    /** The key is the length of the text that {@code edit} inserts earlier, which no transformation changes. */
    private static Map<Integer, Insert> listInserts(Delta edit) {
        Map<Integer, Insert> inserts = new HashMap<>();
        var text = new StringBuilder();
        int baseIndex = 0;
        int insertedLength = 0;
        for (int index = 0; index <= edit.getComponentCount(); index++) {
            Component component = index < edit.getComponentCount() ? edit.getComponent(index) : null;
            if (component != null && component.isInsert()) {
                text.append(component.text());
                continue;
            }
            if (!text.isEmpty()) {
                inserts.put(insertedLength, new Insert(baseIndex, text.toString()));
                insertedLength += text.length();
                text.setLength(0);
            }
            baseIndex += component == null ? 0 : component.length();
        }
        return inserts;
    }
}
