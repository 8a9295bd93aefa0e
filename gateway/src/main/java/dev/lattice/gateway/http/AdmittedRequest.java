package dev.lattice.gateway.http;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A request whose head was accepted, and whose body may now be read. */
public interface AdmittedRequest {
    /** Returns whose share holds the body, or {@link Job#NO_USER}. */
    String getUser();

    int getMaxBodyBytes();

    /** Returns whether the request has a JWT that has not expired. */
    default boolean hasValidToken() {
        return false;
    }

    /** Writes the audit record of a request that ends with {@code code}, unless it has one. */
    default void recordRefusal(ErrorCode code) {}

    /**
     * Calls {@code onResponse} or {@code onRefused}, possibly before returning.
     *
     * @param getJob supplies the job that holds the body, and may throw a {@link BudgetException}
     */
    void execute(
            ByteChunks body,
            Supplier<Job> getJob,
            Consumer<ApiResponse> onResponse,
            Consumer<RefusalException> onRefused);
}
