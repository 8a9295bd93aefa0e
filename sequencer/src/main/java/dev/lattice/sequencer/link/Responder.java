package dev.lattice.sequencer.link;

import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.Job;
import java.util.function.Consumer;

/** Receives the one answer of a request, whose memory and tasks belong to {@code job}. */
record Responder(Job job, Consumer<DocumentResponse> onResponse) implements Consumer<DocumentResponse> {
    @Override
    public void accept(DocumentResponse response) {
        onResponse.accept(response);
    }
}
