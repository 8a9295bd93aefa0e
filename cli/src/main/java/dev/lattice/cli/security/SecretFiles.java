package dev.lattice.cli.security;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Files that only their owner may read. */
public final class SecretFiles {
    private static final int SECRET_BYTES = 32;

    private SecretFiles() {}

    /** Creates {@code file}, which must not exist. */
    public static void writePrivateFile(Path file, String content) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, content, StandardOpenOption.SYNC);
    }

    public static void generateSecret(Path file) throws IOException {
        var secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        writePrivateFile(file, HexFormat.of().formatHex(secret) + "\n");
    }

    /** Returns the UTF-8 bytes of the file's text, without surrounding white space. */
    public static byte[] readSecret(Path file) {
        try {
            byte[] secret = Files.readString(file).strip().getBytes(StandardCharsets.UTF_8);
            if (secret.length < SECRET_BYTES) {
                throw new IllegalArgumentException("The secret in %s has %d bytes; at least %d are required"
                        .formatted(file, secret.length, SECRET_BYTES));
            }
            return secret;
        } catch (IOException exception) {
            throw new IllegalArgumentException("Cannot read the secret file: " + exception, exception);
        }
    }
}
