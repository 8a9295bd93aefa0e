package dev.lattice.conflict;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The entries whose screen precedes the {@link Window}. While one is pending, {@link Screens} derives the later screens of its client
 * from its logged form, which is inexact across a deletion. See journal/bugs/pending-edit-before-window.md.
 */
final class MissingScreens {
    private final Window window;

    /** For each client, the {@code screenSeq} of each such entry. */
    private final Map<Client, NavigableMap<Long, Long>> screenSeqs = new HashMap<>();

    private long lastSeq;

    MissingScreens(Window window) {
        this.window = window;
    }

    /** Records {@code edit}, which is the head, if {@code screenSeq} precedes the window. */
    void addEdit(Edit edit, long screenSeq) {
        if (screenSeq < window.baseSeq) {
            screenSeqs.computeIfAbsent(edit.client, client -> new TreeMap<>()).put(edit.seq, screenSeq);
            lastSeq = edit.seq;
        }
    }

    /**
     * Returns the missing screen of the first edit that was pending on version {@code screenSeq} for the client of {@code logged}, or
     * {@link Long#MAX_VALUE} if none is needed. {@code logged} is the head or the next entry.
     */
    long findRequiredSeq(LoggedEdit logged, long screenSeq) {
        if (screenSeqs.isEmpty() || screenSeq >= lastSeq) {
            return Long.MAX_VALUE;
        }
        var client = new Client(logged.user(), logged.clientId());
        Edit head = window.getEdit(window.getHeadSeq());
        // If all later entries are its own, they are on the screen as logged.
        boolean isAsLogged = head.client.equals(client) && screenSeq >= head.foreignSeq;
        NavigableMap<Long, Long> ownSeqs = isAsLogged ? null : screenSeqs.get(client);
        Map.Entry<Long, Long> first = ownSeqs == null ? null : ownSeqs.higherEntry(screenSeq);
        return first == null ? Long.MAX_VALUE : first.getValue();
    }
}
