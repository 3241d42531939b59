package io.kestrel.tickets.privacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** AES-256-GCM for one field. The text is "v1." and then, in base64, a random nonce, the ciphertext and its tag. */
final class FieldCipher {
    /** Events outlive any choice of cipher, so each field names its format. */
    private static final String FORMAT = "v1.";

    private static final int KEY_BYTES = 32;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final SecureRandom RANDOM = new SecureRandom();

    private FieldCipher() {}

    static byte[] newKey() {
        return randomBytes(KEY_BYTES);
    }

    /** The field's name is authenticated too, so one field's text cannot be passed off as another's. */
    static String encrypt(byte[] key, String field, String value) {
        byte[] nonce = randomBytes(NONCE_BYTES);
        try {
            byte[] encrypted = cipher(Cipher.ENCRYPT_MODE, key, nonce, field).doFinal(value.getBytes(UTF_8));
            ByteBuffer whole = ByteBuffer.allocate(nonce.length + encrypted.length)
                    .put(nonce)
                    .put(encrypted);
            return FORMAT + Base64.getEncoder().encodeToString(whole.array());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt the field " + field, e);
        }
    }

    static String decrypt(byte[] key, String field, String text) {
        byte[] whole =
                text.startsWith(FORMAT) ? Base64.getDecoder().decode(text.substring(FORMAT.length())) : new byte[0];
        if (whole.length < NONCE_BYTES + TAG_BITS / Byte.SIZE)
            throw new IllegalArgumentException("the field " + field + " is not encrypted in a known format");
        try {
            Cipher cipher = cipher(Cipher.DECRYPT_MODE, key, whole, field);
            return new String(cipher.doFinal(whole, NONCE_BYTES, whole.length - NONCE_BYTES), UTF_8);
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("this is not the fan's " + field + ", or it has been altered", e);
        }
    }

    private static Cipher cipher(int mode, byte[] key, byte[] startsWithNonce, String field)
            throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BITS, startsWithNonce, 0, NONCE_BYTES));
        cipher.updateAAD(field.getBytes(UTF_8));
        return cipher;
    }

    private static byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
