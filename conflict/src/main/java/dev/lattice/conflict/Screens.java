package dev.lattice.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rebuilds what each client displayed, by transforming its pending edits as it did. */
final class Screens {
    /** The work for one screen, beyond which its edit is marked instead. */
    private static final long MAX_WORK_UNITS = 2_000_000;

    private record PendingEdit(Edit edit, Delta delta, boolean isContinuation) {
        PendingEdit withDelta(Delta newDelta) {
            return new PendingEdit(edit, newDelta, isContinuation);
        }
    }

    /** A client after its last edit: {@code screen} is version {@code screenSeq}, followed by {@code pendingEdits}. */
    private record ClientState(
            Edit lastEdit,
            long screenSeq,
            List<PendingEdit> pendingEdits,
            @Nullable IdRope screen) {}

    private final Window window;
    private final Map<Client, ClientState> states = new HashMap<>();

    Screens(Window window) {
        this.window = window;
    }

    /** Returns the screen to which {@code edit}, the head, was applied, or null if it is unknown. */
    @Nullable
    IdRope buildScreen(Edit edit, long screenSeq) {
        ClientState state = states.get(edit.client);
        if (screenSeq < window.baseSeq) {
            return null;
        }
        if (state != null && state.screen != null && state.screenSeq == screenSeq) {
            return state.screen;
        }
        List<PendingEdit> pendingEdits = new ArrayList<>();
        if (state != null && state.lastEdit.seq > screenSeq) {
            pendingEdits =
                    state.screen != null && state.screenSeq < screenSeq ? transformForward(state, screenSeq) : null;
            pendingEdits = pendingEdits == null ? transformBackward(state.lastEdit, screenSeq) : pendingEdits;
        }
        IdRope screen = pendingEdits == null ? null : applyEdits(window.getVersion(screenSeq), pendingEdits);
        states.put(
                edit.client, new ClientState(edit, screenSeq, pendingEdits == null ? List.of() : pendingEdits, screen));
        return screen;
    }

    /** Follows {@link #buildScreen}, if {@code outline} turned that screen into {@code result}. */
    void addEdit(Edit edit, Delta outline, boolean isContinuation, IdRope result) {
        ClientState state = Objects.requireNonNull(states.get(edit.client));
        state.pendingEdits.add(new PendingEdit(edit, outline, isContinuation));
        states.put(edit.client, new ClientState(edit, state.screenSeq, state.pendingEdits, result));
    }

    /** Notes an edit whose screen is unknown. */
    void skipEdit(Edit edit) {
        states.put(edit.client, new ClientState(edit, 0, List.of(), null));
    }

    private @Nullable IdRope applyEdits(IdRope version, List<PendingEdit> pendingEdits) {
        IdRope screen = version;
        for (PendingEdit pending : pendingEdits) {
            if (!fitsScreen(pending.delta, screen)) {
                return null;
            }
            window.work.addUnits(5L * pending.delta.getComponentCount());
            screen = screen.applyDelta(pending.delta, pending.edit.inserted);
        }
        return screen;
    }

    /** Returns whether {@code delta} stays within {@code screen}, and leaves its last character at the end. */
    static boolean fitsScreen(Delta delta, IdRope screen) {
        return delta.getBaseLength() < screen.getLength()
                || (delta.getBaseLength() == screen.getLength()
                        && delta.getComponent(delta.getComponentCount() - 1).isRetain());
    }

    private @Nullable List<PendingEdit> transformForward(ClientState state, long screenSeq) {
        var pipeline = new Pipeline(state.pendingEdits);
        for (long seq = state.screenSeq + 1; seq <= screenSeq; seq++) {
            if (seq == pipeline.getFirstSeq()) {
                pipeline.removeFirst();
            } else if (!pipeline.tryShift(
                            window.getStartIndex(seq), window.getEndIndex(seq), window.getLengthChange(seq))
                    && !pipeline.transformEdits(window.getEdit(seq).delta)) {
                return null;
            }
        }
        return pipeline.listEdits();
    }

    /** Derives the pending edits from their logged forms. That is exact unless a concurrent entry has deleted text at them. */
    private @Nullable List<PendingEdit> transformBackward(Edit lastEdit, long screenSeq) {
        var pipeline = new Pipeline(List.of());
        Edit ownEdit = lastEdit;
        for (long seq = lastEdit.seq; seq > screenSeq; seq--) {
            int lengthChange = window.getLengthChange(seq);
            if (ownEdit != null && ownEdit.seq == seq) {
                pipeline.addFirst(new PendingEdit(ownEdit, ownEdit.delta, false));
                ownEdit = ownEdit.previousOwnEdit;
            } else if (!pipeline.tryShift(
                            window.getStartIndex(seq), window.getEndIndex(seq) + lengthChange, -lengthChange)
                    && !pipeline.transformEdits(invertPositions(window.getEdit(seq).delta))) {
                return null;
            }
        }
        return pipeline.listEdits();
    }

    private Delta invertPositions(Delta delta) {
        DeltaBuilder inverse = Delta.builder();
        for (Component component : delta.getComponents()) {
            if (component.isDelete()) {
                window.work.addUnits(component.length() / 256);
                inverse.append(OutlineCodec.createPlaceholder(component.length()));
            } else if (component.isInsert()) {
                inverse.delete(component.length());
            } else {
                inverse.retain(component.length());
            }
        }
        return inverse.build();
    }

    /** Pending edits that are being transformed. An entry outside their range costs an addition, whatever their number. */
    private final class Pipeline {
        private final long maxUnitCount = window.work.getUnitCount() + MAX_WORK_UNITS;
        private final ArrayDeque<PendingEdit> edits;

        /** The edits change only this range of the version to which the first applies. */
        private int startIndex;

        private int endIndex;
        private boolean hasRange;

        /** The range includes this offset, and {@link #edits} do not yet. */
        private int offset;

        Pipeline(List<PendingEdit> edits) {
            this.edits = new ArrayDeque<>(edits);
        }

        long getFirstSeq() {
            return edits.element().edit.seq;
        }

        void removeFirst() {
            edits.remove();
            hasRange = false;
        }

        void addFirst(PendingEdit edit) {
            applyOffset();
            window.work.addUnits(1);
            edits.addFirst(edit);
            hasRange = false;
        }

        List<PendingEdit> listEdits() {
            applyOffset();
            return new ArrayList<>(edits);
        }

        /** Transforms the edits by an entry that changes only {@code [entryStart, entryEnd]}, or returns false if that is too near. */
        boolean tryShift(int entryStart, int entryEnd, int lengthChange) {
            if (!hasRange) {
                computeRange();
            }
            if ((entryStart <= endIndex && entryEnd >= startIndex) || window.work.getUnitCount() > maxUnitCount) {
                return false;
            }
            // As for a transformation, so that the limit does not depend on positions.
            window.work.addUnits(2L * edits.size());
            if (entryEnd < startIndex && startIndex <= endIndex) {
                offset += lengthChange;
                startIndex += lengthChange;
                endIndex += lengthChange;
            }
            return true;
        }

        private void computeRange() {
            startIndex = Integer.MAX_VALUE;
            endIndex = -1;
            int lengthChange = 0;
            for (PendingEdit pending : edits) {
                if (!pending.delta.isEmpty()) {
                    startIndex = Math.min(startIndex, pending.delta.getStartIndex() + offset);
                    endIndex = Math.max(endIndex, pending.delta.getBaseLength() + offset - lengthChange);
                    lengthChange += pending.delta.getLengthChange();
                }
            }
            hasRange = true;
        }

        private void applyOffset() {
            for (int count = offset == 0 ? 0 : edits.size(); count > 0; count--) {
                PendingEdit pending = edits.remove();
                edits.add(pending.delta.isEmpty() ? pending : pending.withDelta(pending.delta.shiftBy(offset)));
            }
            offset = 0;
        }

        /** Returns false beyond the work limit. */
        boolean transformEdits(Delta entry) {
            applyOffset();
            hasRange = false;
            Delta remote = entry;
            for (int count = edits.size(); count > 0; count--) {
                PendingEdit pending = edits.remove();
                window.work.addUnits((pending.delta.getComponentCount() + remote.getComponentCount() + 2) / 3);
                if (window.work.getUnitCount() > maxUnitCount) {
                    return false;
                }
                edits.add(pending.withDelta(remote.transformSubmitted(pending.delta, pending.isContinuation)));
                remote = count > 1 ? pending.delta.transformLogged(remote, pending.isContinuation) : remote;
            }
            return true;
        }
    }
}
