package dev.lattice.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Supplies the JWT of a client, at first and whenever the previous one is refused or about to expire. */
@FunctionalInterface
public interface TokenProvider {
    /** Passes a token, or null if none is available now, to {@code callback} on the client's event loop. */
    void requestToken(Consumer<@Nullable String> callback);

    static TokenProvider fromConstant(String token) {
        return callback -> callback.accept(token);
    }
}
