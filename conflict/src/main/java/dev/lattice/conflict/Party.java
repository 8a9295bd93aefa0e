package dev.lattice.conflict;

import dev.lattice.protocol.Conflict;
import java.util.ArrayList;
import java.util.List;

/**
 * A client's last hunk in a dispute. It holds no IDs, so it outlasts the window.
 *
 * @param editSeq 0 if no edit is known
 * @param readableSeq {@link Action#firstReadableSeq}
 * @param screenIndex as in {@link Hunk}
 */
record Party(Client client, long editSeq, long seenSeq, long readableSeq, int screenIndex) {
    static Party fromUser(String user) {
        return new Party(new Client(user, ""), 0, 0, 0, -1);
    }

    /** Returns the later party of each client, up to {@link Conflict#MAX_USER_COUNT}, in the order of their first appearance. A full list stays as it is: it gives no wordings. */
    static List<Party> mergeParties(List<Party> parties, List<Party> additions) {
        List<Party> merged = parties;
        for (Party addition :
                parties == additions || parties.size() == Conflict.MAX_USER_COUNT ? List.<Party>of() : additions) {
            int index = 0;
            while (index < merged.size() && !merged.get(index).client.equals(addition.client)) {
                index++;
            }
            boolean isNew = index == merged.size();
            if (isNew ? index < Conflict.MAX_USER_COUNT : addition.supersedes(merged.get(index))) {
                merged = merged == parties ? new ArrayList<>(parties) : merged;
                if (isNew) {
                    merged.add(addition);
                } else {
                    merged.set(index, addition);
                }
            }
        }
        return merged;
    }

    /** Returns a number that no other hunk of the document has. */
    long getHunkKey() {
        return Window.createId(editSeq, screenIndex + 1);
    }

    private boolean supersedes(Party other) {
        return editSeq > other.editSeq
                || (editSeq == other.editSeq
                        && (seenSeq < other.seenSeq || (other.screenIndex < 0 && screenIndex >= 0)));
    }
}
