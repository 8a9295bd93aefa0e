package dev.lattice.archive.storage;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/** Makes the SDK repeat a request whose response ends early. The HTTP client of JDK 17 reports that as the body's end. */
final class ContentLengthCheck implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        try (InputStream body = context.responseBody().orElseGet(InputStream::nullInputStream)) {
            byte[] content = body.readAllBytes();
            long contentLength = context.httpResponse()
                    .firstMatchingHeader("Content-Length")
                    .map(Long::parseLong)
                    .orElse(0L);
            if (content.length < contentLength) {
                throw new EOFException(
                        "The response ends after byteCount=" + content.length + " of contentLength=" + contentLength);
            }
            return context.responseBody().map(unused -> new ByteArrayInputStream(content));
        } catch (IOException failure) {
            throw RetryableException.create(failure.getMessage(), failure);
        }
    }
}
