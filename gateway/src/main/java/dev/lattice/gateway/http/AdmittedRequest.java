package dev.lattice.gateway.http;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.codec.ByteChunks;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A request whose head was accepted, and whose body may now be read. */
public interface AdmittedRequest {
    int getMaxBodyBytes();

    /**
     * Calls {@code onResponse} or {@code onRefused}, possibly before returning.
     *
     * @param reserveMemory sets the bytes that the call holds, or throws a {@link RefusalException}
     */
    void execute(
            ByteChunks body,
            LongConsumer reserveMemory,
            Consumer<ApiResponse> onResponse,
            Consumer<RefusalException> onRefused);
}
