package dev.lattice.docx.read;

import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Omissions;

/** What the readers of one file share. */
record ReadContext(Styles styles, Numbering numbering, Sections sections, MemoryMeter meter, Omissions omissions) {
    private static final int NODE_BYTES = 160;

    /** Reserves the memory of one node of the model. */
    void chargeNode(int textLength) {
        meter.addBytes(NODE_BYTES + 2L * textLength);
    }
}
