package dev.lattice.conflict;

import dev.lattice.ot.Attributes;

/** One contiguous change of an {@link Action}, and the characters that it touches. */
final class Hunk {
    final Action action;

    /** Where it starts on the screen after the edit, or -1 if it names only characters that others have deleted. */
    final int screenIndex;

    IdList removed = IdList.EMPTY;
    IdList formatted = IdList.EMPTY;
    IdList inserted = IdList.EMPTY;
    Attributes format = Attributes.NONE;

    /** The characters next to it on its screen and as logged. These depend on positions alone. */
    IdList ends = IdList.EMPTY;

    /** Those {@link #ends} that it touches, and the rest of each word that it changes. */
    IdList neighbors = IdList.EMPTY;

    /** The {@link #neighbors} that are spaces or punctuation. */
    IdList separators = IdList.EMPTY;

    /** Newlines that are beside it on its screen or as logged, but not in both. */
    IdList newlines = IdList.EMPTY;

    /** The start of the logged change that has its inserted text, in the version of its edit, or -1. */
    int loggedIndex = -1;

    /** Whether its start or end lies within a word, before or after the edit. */
    boolean changesWord;

    Hunk(Action action, int screenIndex) {
        this.action = action;
        this.screenIndex = screenIndex;
    }

    Edit getEdit() {
        return action.edit();
    }

    IdList listTouched() {
        return new IdList.Builder()
                .addAll(removed)
                .addAll(formatted)
                .addAll(inserted)
                .addAll(neighbors)
                .addAll(newlines)
                .build();
    }

    Party toParty() {
        return new Party(getEdit().client, getEdit().seq, action.seenSeq(), action.readableSeq(), screenIndex);
    }
}
