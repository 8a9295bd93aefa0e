package dev.lattice.conflict;

import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives sources for clients that cannot declare them: an insert that equals one whole deletion of its user is that text, if the text
 * is still absent. So their cuts, drags and undos keep their disputes.
 */
final class UndeclaredMoves {
    /** A single character is a keystroke. */
    static final int MIN_LENGTH = 2;

    /** {@link Identities} compares the text itself. */
    private record Key(String user, int length, int textHash) {}

    private final Window window;
    private final Map<Key, Address> deletions = new HashMap<>();

    UndeclaredMoves(Window window) {
        this.window = window;
    }

    /** Records the deletions of {@code edit}, which is started and not finished, and returns the sources of its inserts. */
    List<Source> deriveSources(Edit edit, List<Change> changes) {
        for (Change change : changes) {
            if (!change.isFormat() && change.baseLength() >= MIN_LENGTH) {
                deletions.put(
                        createKey(edit, window.content.getText(change.index(), change.getEndIndex())),
                        Address.inVersion(edit.seq - 1, change.index(), change.baseLength()));
            }
        }
        List<Source> sources = new ArrayList<>(0);
        for (Change change : changes) {
            int offset = change.insertOffset();
            Address address = change.insertLength() < MIN_LENGTH
                    ? null
                    : deletions.remove(
                            createKey(edit, edit.insertedText.substring(offset, offset + change.insertLength())));
            IdList ids = address == null ? null : window.resolveAddress(address, edit.client);
            if (address != null && ids != null && window.selectPresent(ids).isEmpty()) {
                sources.add(new Source(offset, false, address));
            }
        }
        return sources;
    }

    private Key createKey(Edit edit, String text) {
        window.work.addUnits(1 + text.length() / 16);
        return new Key(edit.client.user(), text.length(), text.hashCode());
    }
}
