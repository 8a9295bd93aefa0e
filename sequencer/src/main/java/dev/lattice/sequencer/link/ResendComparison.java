package dev.lattice.sequencer.link;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.document.Edits;
import dev.lattice.store.ClientKey;
import dev.lattice.store.DocumentReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Optional;

/**
 * Compares an edit with the entry that was logged under its ID. The log holds only the transformed edit, which may have
 * come over a stream, as a continuation or pipelined.
 */
record ResendComparison(DocumentReader reader, ClientKey client, long clientSeq, long baseSeq, byte[] delta) {
    /** A wrong {@code SAME} loses the edit, and a wrong {@code DIFFERENT} makes its sender save it twice. */
    enum Result {
        SAME,
        DIFFERENT,
        UNKNOWN
    }

    /** In components and characters. A pipelined edit is at most a few seconds behind its entry. */
    private static final long MAX_PIPELINE_COST = 4_000_000;

    Result compareWithEntry(long seq) {
        if (baseSeq < 1 || baseSeq >= seq) {
            return Result.DIFFERENT;
        }
        var loggedDeltas = new ArrayList<byte[]>(1);
        reader.visitEntries(seq - 1, seq, (entrySeq, entry) -> loggedDeltas.add(entry.delta()));
        byte[] logged = loggedDeltas.get(0);
        if (clientSeq > 1 && reader.findEdit(client, clientSeq - 1, baseSeq, seq - 1) != 0) {
            return comparePipelinedEdit(DeltaCodec.decode(logged), seq);
        }
        for (boolean continuation : new boolean[] {false, true}) {
            Optional<byte[]> expected = Edits.rebaseEdit(reader, delta, continuation, baseSeq, seq - 1);
            if (expected.isEmpty()) {
                return Result.UNKNOWN;
            } else if (Arrays.equals(logged, expected.get())) {
                return Result.SAME;
            }
        }
        return Result.DIFFERENT;
    }

    /**
     * Transforming a pipelined edit needs its predecessors as they were sent. So the entry is transformed back instead, to
     * the sender's copy. That cannot recover the order of ties, or changes to text that others deleted.
     */
    private Result comparePipelinedEdit(Delta logged, long seq) {
        Delta edit;
        try {
            edit = DeltaCodec.decode(delta);
        } catch (InvalidDeltaException exception) {
            return Result.DIFFERENT;
        }
        if (!edit.getInsertedText().equals(logged.getInsertedText())) {
            return Result.DIFFERENT;
        }
        Optional<Delta> rollback = computeRollback(seq - 1);
        if (rollback.isEmpty()) {
            return Result.UNKNOWN;
        } else if (rollback.get().transform(logged, false).equals(edit)
                || rollback.get().transform(logged, true).equals(edit)) {
            return Result.SAME;
        }
        return hasOtherAuthors(seq - 1) ? Result.UNKNOWN : Result.DIFFERENT;
    }

    private boolean hasOtherAuthors(long lastSeq) {
        boolean[] found = {false};
        reader.visitEntries(baseSeq, lastSeq, (seq, entry) -> {
            found[0] = !client.isAuthorOf(entry);
            return !found[0];
        });
        return found[0];
    }

    /** Returns the delta that removes the other clients' entries after {@code baseSeq} from version {@code lastSeq}, unless that is too costly. */
    private Optional<Delta> computeRollback(long lastSeq) {
        var state = new Object() {
            Delta rollback = Delta.EMPTY;
            long cost;
        };
        reader.visitEntries(baseSeq, lastSeq, (seq, entry) -> {
            Delta change = DeltaCodec.decode(entry.delta());
            long deletedLength = change.getInsertedLength() - (long) change.getLengthChange();
            state.cost += deletedLength
                    + change.getComponentCount()
                    + state.rollback.getComponentCount()
                    + state.rollback.getInsertedLength();
            if (state.cost > MAX_PIPELINE_COST) {
                return false;
            }
            state.rollback = client.isAuthorOf(entry)
                    ? change.transform(state.rollback, true)
                    : invertPositions(change).compose(state.rollback);
            return true;
        });
        return state.cost > MAX_PIPELINE_COST ? Optional.empty() : Optional.of(state.rollback);
    }

    /** Returns the inverse of {@code change}, with spaces in place of the deleted text and without formats. */
    private static Delta invertPositions(Delta change) {
        DeltaBuilder inverse = Delta.builder();
        for (Component component : change.getComponents()) {
            if (component.isInsert()) {
                inverse.delete(component.length());
            } else if (component.isDelete()) {
                inverse.insert(" ".repeat(component.length()));
            } else {
                inverse.retain(component.length());
            }
        }
        return inverse.build();
    }
}
