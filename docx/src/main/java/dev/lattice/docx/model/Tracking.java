package dev.lattice.docx.model;

import org.jspecify.annotations.Nullable;

/** The authors of the tracked insertion and deletion that contain something. A move is one of each. */
public record Tracking(
        @Nullable String insertedBy, @Nullable String deletedBy) {
    public static final Tracking NONE = new Tracking(null, null);

    /** A tracked change of formats, with what {@code T} was before it. */
    public record FormatChange<T>(String author, T previous) {}

    public boolean isDeleted() {
        return deletedBy != null;
    }
}
