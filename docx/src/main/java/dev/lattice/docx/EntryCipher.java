package dev.lattice.docx;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lattice.protocol.codec.Sha256;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts an element of a {@link Template} under its own ID. Only the content that uses the element has that ID, so a version
 * without that content does not reveal the element, and an undo returns it. See journal/encrypted-template-entries.md.
 */
final class EntryCipher {
    private static final int KEY_BYTES = 16;
    private static final int LOOKUP_ID_BYTES = 9;

    private EntryCipher() {}

    /** @param salt unknown to later readers, who could otherwise confirm a guess of {@code plaintext} */
    static String deriveId(byte[] salt, byte[] plaintext) {
        MessageDigest digest = Sha256.createDigest();
        digest.update(salt);
        // The letter makes it a valid ID of a relationship.
        return "k" + encodePrefix(digest.digest(plaintext), KEY_BYTES);
    }

    /** Returns the public name of the element with {@code id}. */
    static String deriveLookupId(String id) {
        return encodePrefix(Sha256.createDigest().digest(("lookup " + id).getBytes(UTF_8)), LOOKUP_ID_BYTES);
    }

    /** Encrypts or decrypts {@code bytes}. An ID has one plaintext, so the counter may start at zero. */
    static byte[] applyCipher(String id, byte[] bytes) {
        byte[] key = Sha256.createDigest().digest(("key " + id).getBytes(UTF_8));
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(
                    Cipher.ENCRYPT_MODE,
                    new SecretKeySpec(key, 0, KEY_BYTES, "AES"),
                    new IvParameterSpec(new byte[cipher.getBlockSize()]));
            return cipher.doFinal(bytes);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("The JDK lacks AES/CTR/NoPadding", exception);
        }
    }

    private static String encodePrefix(byte[] bytes, int length) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(Arrays.copyOf(bytes, length));
    }
}
