package dev.weft.sql.trino.attach;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.weft.cluster.rpc.Secret;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.spi.syntax.Tokens.Kind;
import dev.weft.sql.spi.syntax.Tokens.Token;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts the credentials of attached catalogs with a key that follows from the cluster's secret. That happens as a
 * statement arrives, so the engine's list of queries, its plans, the catalog and backups hold only the encrypted form.
 */
public final class Credentials {
    private static final String PREFIX = "encrypted:";
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final Pattern MENTIONS_CATALOG = Pattern.compile("catalog", Pattern.CASE_INSENSITIVE);

    /** The properties that are no credentials. Every other is taken for one, so that a misspelt name gives nothing away. */
    private static final Set<String> PUBLIC = Set.of(
            "location",
            "read_only",
            "timestamp_precision",
            "s3.endpoint",
            "s3.region",
            "s3.path-style-access",
            "iceberg.catalog.type",
            "iceberg.rest-catalog.uri",
            "iceberg.rest-catalog.warehouse",
            "hive.metastore.uri");

    private final SecretKeySpec key;
    private final SecureRandom random = new SecureRandom();

    public Credentials(Secret secret) {
        key = new SecretKeySpec(HexFormat.of().parseHex(secret.derive("credentials of attached catalogs")), "AES");
    }

    /** Encrypts the credentials in a statement. It goes by tokens alone, so that it also covers a malformed statement. */
    String conceal(String sql) {
        if (!MENTIONS_CATALOG.matcher(sql).find()) {
            return sql;
        }
        var tokens = new Tokens(sql);
        var concealed = new StringBuilder();
        int copied = 0;
        boolean attaching = false;
        String name = "";
        while (tokens.peek().kind() != Kind.END) {
            attaching |= acceptAttaching(tokens);
            boolean assigned = tokens.accept("=");
            Token token = tokens.next();
            String text = token.text();
            if (attaching
                    && (token.kind() == Kind.STRING && !tokens.peek().is("=")
                            || assigned && (token.kind() == Kind.QUOTED_NAME || token.kind() == Kind.NUMBER))) {
                text = stored(name, text);
            }
            if (!text.equals(token.text())) {
                concealed
                        .append(sql, copied, token.start())
                        .append('\'')
                        .append(text.replace("'", "''"))
                        .append('\'');
                copied = token.end();
            }
            name = token.text().toLowerCase(Locale.ROOT);
        }
        return concealed.append(sql, copied, sql.length()).toString();
    }

    /** Whether a statement, or one that it executes, may hold credentials. */
    static boolean attaches(String sql) {
        if (!MENTIONS_CATALOG.matcher(sql).find()) {
            return false;
        }
        var tokens = new Tokens(sql);
        while (tokens.peek().kind() != Kind.END) {
            if (acceptAttaching(tokens)) {
                return true;
            }
            boolean nested = tokens.accept("EXECUTE", "IMMEDIATE");
            Token token = tokens.next();
            if (nested && token.kind() == Kind.STRING && attaches(token.text())) {
                return true;
            }
        }
        return false;
    }

    private static boolean acceptAttaching(Tokens tokens) {
        return tokens.accept("CREATE", "CATALOG")
                || tokens.accept("REPLACE", "CATALOG")
                || tokens.accept("ALTER", "CATALOG");
    }

    /** Whether a property's value is known to be no credential. An address may have a password before an at sign. */
    public static boolean isPublic(String name, String value) {
        return (PUBLIC.contains(name) || (name.startsWith("version.") && value.contains(".metadata.json")))
                && !value.contains("@");
    }

    /** The form in which a property may be kept and shown. */
    String stored(String name, String value) {
        if (value.startsWith(PREFIX) || isPublic(name, value)) {
            return value;
        }
        var nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        try {
            byte[] sealed = cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(value.getBytes(UTF_8));
            return PREFIX + Base64.getUrlEncoder().encodeToString(Bytes.concat(nonce, sealed));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    String revealed(String stored) {
        if (!stored.startsWith(PREFIX)) {
            return stored;
        }
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(stored.substring(PREFIX.length()));
            Cipher cipher = cipher(Cipher.DECRYPT_MODE, Arrays.copyOf(bytes, NONCE_BYTES));
            return new String(cipher.doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES), UTF_8);
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            throw new OtherSecret();
        }
    }

    static final class OtherSecret extends TrinoException {
        private OtherSecret() {
            super(
                    StandardErrorCode.CATALOG_NOT_AVAILABLE,
                    "The catalog's credentials were encrypted with another secret than this cluster's; give them again with CREATE OR REPLACE CATALOG");
        }
    }

    /** Takes the credentials out of a message from a library, which may quote a value that it does not like. */
    String scrub(String message, Map<String, String> properties) {
        String clean = message;
        for (String stored : properties.values()) {
            String value = revealed(stored);
            if (!value.equals(stored) && value.length() >= 4) {
                clean = clean.replace(value, "***");
            }
        }
        return clean;
    }

    private Cipher cipher(int mode, byte[] nonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
        return cipher;
    }
}
