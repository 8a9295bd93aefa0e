package dev.lattice.gateway.auth;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a token permits on a document. Each role includes the earlier ones. */
public enum Role {
    VIEWER,
    COMMENTER,
    SUGGESTER,
    EDITOR,
    ADMIN;

    private final String wireName = name().toLowerCase(Locale.ROOT);

    public static Optional<Role> findByWireName(@Nullable String wireName) {
        return Arrays.stream(values())
                .filter(role -> role.wireName.equals(wireName))
                .findFirst();
    }

    /** Returns whether the role may submit edits. The owner limits those of a suggester. */
    public boolean canEdit() {
        return compareTo(SUGGESTER) >= 0;
    }

    public String getWireName() {
        return wireName;
    }
}
