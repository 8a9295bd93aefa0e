package dev.lattice.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.codec.OutlineCodec;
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

    private record PendingEdit(Edit edit, Delta delta, boolean isContinuation) {}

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
        long maxUnitCount = window.work.getUnitCount() + MAX_WORK_UNITS;
        List<PendingEdit> edits = new ArrayList<>(state.pendingEdits);
        int firstIndex = 0;
        for (long seq = state.screenSeq + 1; seq <= screenSeq; seq++) {
            Edit entry = window.getEdit(seq);
            if (entry == edits.get(firstIndex).edit) {
                firstIndex++;
            } else if (!transformEdits(edits.subList(firstIndex, edits.size()), entry.delta, maxUnitCount)) {
                return null;
            }
        }
        return new ArrayList<>(edits.subList(firstIndex, edits.size()));
    }

    /** Derives the pending edits from their logged forms. That is exact unless a concurrent entry has deleted text at them. */
    private @Nullable List<PendingEdit> transformBackward(Edit lastEdit, long screenSeq) {
        long maxUnitCount = window.work.getUnitCount() + MAX_WORK_UNITS;
        List<PendingEdit> edits = new ArrayList<>();
        for (long seq = lastEdit.seq; seq > screenSeq; seq--) {
            Edit entry = window.getEdit(seq);
            if (entry.client == lastEdit.client) {
                window.work.addUnits(1 + edits.size() / 256);
                edits.add(0, new PendingEdit(entry, entry.delta, false));
            } else if (!transformEdits(edits, invertPositions(entry.delta), maxUnitCount)) {
                return null;
            }
        }
        return edits;
    }

    private boolean transformEdits(List<PendingEdit> edits, Delta entry, long maxUnitCount) {
        Delta remote = entry;
        for (var iterator = edits.listIterator(); iterator.hasNext(); ) {
            PendingEdit pending = iterator.next();
            window.work.addUnits((pending.delta.getComponentCount() + remote.getComponentCount() + 2) / 3);
            if (window.work.getUnitCount() > maxUnitCount) {
                return false;
            }
            Delta transformed = remote.transformSubmitted(pending.delta, pending.isContinuation);
            remote = iterator.hasNext() ? pending.delta.transformLogged(remote, pending.isContinuation) : remote;
            iterator.set(new PendingEdit(pending.edit, transformed, pending.isContinuation));
        }
        return true;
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
}
