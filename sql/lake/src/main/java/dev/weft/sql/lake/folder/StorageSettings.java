package dev.weft.sql.lake.folder;

import static io.trino.spi.StandardErrorCode.INVALID_CATALOG_PROPERTY;

import com.google.common.collect.Maps;
import io.trino.filesystem.Location;
import io.trino.spi.TrinoException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The properties of a catalog that say where its files are and how to reach them. */
public final class StorageSettings {
    public static final String LOCATION = "location";
    public static final String READ_ONLY = "read_only";

    /** The settings that no statement may give. They name a file or a class on the node, or leave files out of a table. */
    private static final Pattern FORBIDDEN =
            Pattern.compile("file|keystore|truststore|keytab|security-mapping|provider|-class$|filter");

    private StorageSettings() {}

    /** Refuses every property but the given ones. A name that ends in a dot stands for all that begin with it. */
    public static void checkOnly(Map<String, String> properties, String... known) {
        for (String name : properties.keySet()) {
            if (Stream.of(known).noneMatch(one -> one.endsWith(".") ? name.startsWith(one) : name.equals(one))
                    || FORBIDDEN.matcher(name).find()) {
                throw new TrinoException(INVALID_CATALOG_PROPERTY, "This kind of catalog has no property " + name);
            }
        }
    }

    /** Trino's own settings for S3, with defaults that suit other servers than Amazon's and that give up in seconds. */
    public static Map<String, String> s3(Map<String, String> properties) {
        Map<String, String> settings =
                new HashMap<>(Map.of("s3.max-error-retries", "5", "s3.socket-connect-timeout", "5s"));
        if (properties.containsKey("s3.endpoint")) {
            settings.put("s3.region", "us-east-1");
            settings.put("s3.path-style-access", "true");
        }
        settings.putAll(Maps.filterKeys(properties, name -> name.startsWith("s3.")));
        return settings;
    }

    static String server(Map<String, String> properties) {
        return properties
                .getOrDefault("s3.endpoint", "")
                .toLowerCase(Locale.ROOT)
                .replaceAll("^.*(//|@)|/+$", "");
    }

    static Location location(Map<String, String> properties) {
        String text = properties
                .getOrDefault(LOCATION, "")
                .replaceFirst("^file:/*", "/")
                .replaceFirst("^s3[an]:", "s3:")
                .replaceFirst("/+$", "");
        if (text.startsWith("/")) {
            return Location.of("file://" + Path.of(text).normalize());
        }
        if (!text.matches("s3://[^/@]+(/.*)?")) {
            throw new TrinoException(
                    INVALID_CATALOG_PROPERTY,
                    "A catalog needs a location, such as 's3://bucket/folder', or '/mnt/folder' on a file system that all nodes share");
        }
        return Location.of(text.indexOf('/', "s3://".length()) < 0 ? text + "/" : text);
    }
}
