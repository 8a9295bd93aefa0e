package dev.lattice.simulation;

import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.comment.ThreadList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Describes answers without what depends on a cluster's simulated delays: times, log positions and the batching of entries. */
final class AnswerText {
    private AnswerText() {}

    static String describeResponse(ApiResponse response) {
        byte[] bytes = response.body().joinChunks();
        String text = response.contentType().contains("wordprocessingml")
                ? readArchive(bytes)
                : new String(bytes, StandardCharsets.UTF_8);
        return response.status() + " " + new TreeMap<>(response.headers()) + " "
                + text.replaceAll("\\b1\\d{12}\\b|\"cursor\":\"[^\"]+\"|w:date=\"[^\"]+\"|dateUtc=\"[^\"]+\"", "");
    }

    /** The entries come first, because the other messages can overtake them. A gateway may repeat a request to list. */
    static String describeMessages(List<ServerMessage> messages) {
        List<String> entries = new ArrayList<>();
        Set<String> others = new TreeSet<>();
        for (ServerMessage message : messages) {
            if (message instanceof ServerMessage.Edits edits) {
                for (byte[] encoded : edits.entries()) {
                    Entry entry = Entry.readFrom(new ByteReader(encoded));
                    entries.add(
                            List.of(entry.user(), entry.clientId(), entry.clientSeq(), DeltaCodec.decode(entry.delta()))
                                    .toString());
                }
            } else if (message instanceof ServerMessage.Opened opened) {
                others.add(List.of(
                                opened.headSeq(),
                                opened.schemaVersion(),
                                HexFormat.of().formatHex(opened.resumeToken()))
                        .toString());
            } else if (message instanceof ServerMessage.Comments comments) {
                others.add(
                        ThreadList.readFrom(new ByteReader(comments.threads())).toString());
            } else if (!(message instanceof ServerMessage.Heartbeat
                    || message instanceof ServerMessage.TokenAccepted
                    || message instanceof ServerMessage.Pong)) {
                others.add(message.getClass().getSimpleName() + " "
                        + HexFormat.of().formatHex(message.toBytes()));
            }
        }
        return String.join("\n", entries) + "\n" + String.join("\n", others);
    }

    static String readArchive(byte[] bytes) {
        var text = new StringBuilder();
        try (var archive = new ZipInputStream(new ByteArrayInputStream(bytes))) {
            for (ZipEntry file = archive.getNextEntry(); file != null; file = archive.getNextEntry()) {
                text.append(file.getName()).append(new String(archive.readAllBytes(), StandardCharsets.UTF_8));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toString();
    }
}
