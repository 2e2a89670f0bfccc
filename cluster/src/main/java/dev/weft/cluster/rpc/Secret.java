package dev.weft.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.SettingsException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** What the nodes of one cluster share, and prove to each other. It never crosses the network. */
public final class Secret {
    /** The secret of a cluster that listens on loopback only. Everyone knows it. */
    public static final Secret NONE = new Secret("a cluster on loopback needs no secret");

    private static final int CHARACTERS_MIN = 32;

    private final byte[] key;

    private Secret(String text) {
        key = text.getBytes(UTF_8);
    }

    public static Secret of(String text) {
        if (text.length() < CHARACTERS_MIN) {
            throw new SettingsException("The cluster's secret must have at least " + CHARACTERS_MIN + " characters");
        }
        return new Secret(text);
    }

    /** Writes a new secret to a new file that only its owner can read. */
    public static Secret create(Path file) throws IOException {
        byte[] random = new byte[32];
        new SecureRandom().nextBytes(random);
        String text = HexFormat.of().formatHex(random);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text + "\n");
        DurableFiles.sync(file);
        DurableFiles.sync(file.toAbsolutePath().getParent());
        return of(text);
    }

    public static Secret read(Path file) {
        try {
            return of(Files.readString(file).strip());
        } catch (IOException e) {
            throw new SettingsException("Cannot read the cluster's secret from " + file, e);
        }
    }

    /** A key for one purpose, such as the SQL engine's shared secret, that tells nothing of the others. */
    public String derive(String purpose) {
        return HexFormat.of().formatHex(sign(("derive " + purpose).getBytes(UTF_8)));
    }

    byte[] sign(byte[] message) {
        return Hashing.hmacSha256(key).hashBytes(message).asBytes();
    }
}
