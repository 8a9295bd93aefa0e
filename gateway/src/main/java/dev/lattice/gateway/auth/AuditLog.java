package dev.lattice.gateway.auth;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes who has done what to which document, as one JSON object per line. See docs/integrators/backend.md. Thread-safe. */
public final class AuditLog {
    public static final String LOGGER_NAME = "dev.lattice.audit";

    private static final Logger LOGGER = LoggerFactory.getLogger(LOGGER_NAME);
    private static final JsonFactory JSON = new JsonFactory();

    private AuditLog() {}

    /**
     * @param outcome {@code ok}, or the code of a refusal
     * @param parameters must hold no token and no text of a document
     */
    public static void writeRecord(
            long timeMillis,
            String action,
            Grant grant,
            String documentId,
            String outcome,
            Map<String, String> parameters) {
        if (!LOGGER.isInfoEnabled()) {
            return;
        }
        var text = new StringWriter(256);
        try (JsonGenerator json = JSON.createGenerator(text)) {
            json.writeStartObject();
            json.writeNumberField("timestamp", timeMillis);
            json.writeStringField("loggerName", LOGGER_NAME);
            json.writeStringField("action", action);
            json.writeStringField("user", grant.user());
            json.writeStringField("role", grant.role().getWireName());
            json.writeStringField("scope", grant.scope());
            json.writeStringField("document", documentId);
            json.writeStringField("outcome", outcome);
            json.writeObjectFieldStart("parameters");
            for (Map.Entry<String, String> parameter : parameters.entrySet()) {
                json.writeStringField(parameter.getKey(), parameter.getValue());
            }
            json.writeEndObject();
            json.writeEndObject();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        LOGGER.info("{}", text.toString());
    }
}
