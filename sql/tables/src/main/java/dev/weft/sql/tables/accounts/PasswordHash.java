package dev.weft.sql.tables.accounts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** A password as it is stored: {@code pbkdf2-sha256:ROUNDS:SALT:KEY}, the last two in hexadecimal. */
public record PasswordHash(@JsonValue String text) {
    /** The number of rounds that OWASP advises for PBKDF2 with SHA-256. */
    private static final int ROUNDS = 600_000;

    private static final int SALT_BYTES = 16;
    private static final int KEY_BITS = 256;
    /**
     * The form of a valid hash. It allows from 100,000 to 999,999 rounds, so that a hash from a client is neither weak
     * nor a way to waste our time.
     */
    private static final Pattern FORM = Pattern.compile("pbkdf2-sha256:[1-9][0-9]{5}:[0-9a-f]{32}:[0-9a-f]{64}");

    private static final SecureRandom RANDOM = new SecureRandom();

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public PasswordHash {
        if (!isWellFormed(text)) {
            throw new IllegalArgumentException("Not a password's hash");
        }
    }

    public static boolean isWellFormed(String text) {
        return FORM.matcher(text).matches();
    }

    /** Hashes a password with a new salt. This is slow by design. */
    public static PasswordHash of(String password) {
        byte[] salt = new byte[SALT_BYTES];
        RANDOM.nextBytes(salt);
        return of(salt, stretch(password, salt, ROUNDS));
    }

    /** A hash that takes as long to try as any other, and matches no password. */
    public static PasswordHash decoy() {
        return of(new byte[SALT_BYTES], new byte[KEY_BITS / Byte.SIZE]);
    }

    /**
     * Checks a password against this hash. This is slow by design. A client does not say how it has encoded a password, so one that was
     * read as UTF-8 may also have been meant as ISO-8859-1.
     */
    public boolean matches(String password) {
        return Stream.of(password, new String(password.getBytes(UTF_8), ISO_8859_1))
                .distinct()
                .anyMatch(this::isOf);
    }

    private boolean isOf(String password) {
        String[] parts = text.split(":");
        HexFormat hex = HexFormat.of();
        return MessageDigest.isEqual(
                hex.parseHex(parts[3]), stretch(password, hex.parseHex(parts[2]), Integer.parseInt(parts[1])));
    }

    private static PasswordHash of(byte[] salt, byte[] key) {
        HexFormat hex = HexFormat.of();
        return new PasswordHash("pbkdf2-sha256:" + ROUNDS + ":" + hex.formatHex(salt) + ":" + hex.formatHex(key));
    }

    private static byte[] stretch(String password, byte[] salt, int rounds) {
        try {
            return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(password.toCharArray(), salt, rounds, KEY_BITS))
                    .getEncoded();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every JDK has PBKDF2", e);
        }
    }
}
