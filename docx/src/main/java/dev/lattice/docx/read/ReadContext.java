package dev.lattice.docx.read;

import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.xml.Element;
import dev.lattice.protocol.content.ClauseCounter;
import java.util.Map;

/** What the readers of one file share. */
record ReadContext(
        WordPackage file,
        Styles styles,
        Numbering numbering,
        ClauseCounter counter,
        Sections sections,
        Map<Element, Element> sharedElements,
        MemoryMeter meter,
        Omissions omissions) {
    private static final int NODE_BYTES = 160;

    /** Returns an equal element whose memory stays reserved after its paragraph or table has been read. */
    Element retainElement(Element element) {
        return sharedElements.computeIfAbsent(element, key -> {
            meter.addBytes(key.estimateBytes());
            return key;
        });
    }

    /** Reserves the memory of one node of the model. */
    void chargeNode(int textLength) {
        meter.addBytes(NODE_BYTES + 2L * textLength);
    }
}
