package dev.lattice.conflict;

import java.util.List;

final class WrittenText {
    WrittenText(Window window, Disputes disputes) {}

    void endDisputes(Edit edit, List<Change> changes) {}
}
