package dev.weft.acceptance.lake;

import com.google.common.io.MoreFiles;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * A node, an S3 server and another engine, for all the tests of this JVM that ask for them. The node has the catalogs {@code iceberg},
 * {@code parquet} and {@code served}, each in the folder of its name, and reaches the server and the service through relays.
 */
record SharedLake(
        Path dir,
        S3Server s3,
        OtherEngine engine,
        FaultyRelay store,
        FaultyRelay service,
        LocalCluster cluster,
        Sql sql)
        implements AutoCloseable {
    /** How often the catalogs send a request that keeps failing. */
    static final int ATTEMPTS = 2;

    private static final Pattern TIME = Pattern.compile("(?<=\"timestamp-ms\":)\\d+");

    /** Hands the lake to a test's constructor, and heals its relays after each test. */
    static final class Provider implements ParameterResolver, AfterEachCallback {
        @Override
        public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
            return parameter.getParameter().getType() == SharedLake.class;
        }

        @Override
        public SharedLake resolveParameter(ParameterContext parameter, ExtensionContext context) {
            return of(context);
        }

        @Override
        public void afterEach(ExtensionContext context) {
            of(context).heal();
        }

        private static SharedLake of(ExtensionContext context) {
            return context.getRoot()
                    .getStore(ExtensionContext.Namespace.GLOBAL)
                    .computeIfAbsent(SharedLake.class, _ -> start(), SharedLake.class);
        }
    }

    private static SharedLake start() {
        try {
            Path dir = Files.createTempDirectory("lake");
            var s3 = new S3Server(dir);
            var engine = new OtherEngine(s3, dir);
            LocalCluster cluster = LocalCluster.of(1).threads(4).start();
            var lake = new SharedLake(
                    dir,
                    s3,
                    engine,
                    new FaultyRelay(s3.endpoint()),
                    new FaultyRelay(engine.endpoint()),
                    cluster,
                    cluster.connect(0));
            for (String kind : List.of("iceberg", "parquet", "served")) {
                lake.attach(kind, kind, lake.store, lake.service);
            }
            return lake;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Attaches one of the three catalogs under a name, through these relays. */
    void attach(String catalog, String kind, FaultyRelay toStore, FaultyRelay toService) {
        if (!kind.equals("served")) {
            on(catalog, attachment(catalog, kind, kind, toStore.endpoint()));
            return;
        }
        // Only the service can tell its client how often to try, which that asks once.
        String fewRetries = "\"overrides\":{\"rest.client.max-retries\":\"%d\"}".formatted(ATTEMPTS - 1);
        toService.follow((_, server) ->
                server.call().replace("\"overrides\":{}", fewRetries).replaceFirst("(?i)\r\nContent-Length: \\d+", ""));
        String attachment = """
                CREATE CATALOG # USING iceberg WITH ("iceberg.catalog.type" = 'rest', "iceberg.rest-catalog.uri" = '%s'%s)
                """.formatted(toService.endpoint(), keys(toStore.endpoint()));
        on(catalog, attachment, "SHOW SCHEMAS FROM #");
        toService.heal();
    }

    static String attachment(String catalog, String kind, String folder, String endpoint) {
        return "CREATE CATALOG %s USING %s WITH (location = 's3://lake/%s'%s)"
                .formatted(catalog, kind, folder, keys(endpoint));
    }

    private static String keys(String endpoint) {
        return S3Server.keys(endpoint)
                + ", \"s3.region\" = 'us-east-1', \"s3.max-error-retries\" = '%d'".formatted(ATTEMPTS);
    }

    void heal() {
        store.heal();
        service.heal();
    }

    /** Runs statements in a session of their own. In each, {@code #} stands for the table. */
    void on(String table, String... statements) {
        try (Sql session = cluster.connect(0)) {
            Stream.of(statements).forEach(statement -> session.run(statement.replace("#", table)));
        }
    }

    /** Runs a command on backups, whose words are separated by spaces. */
    Command weft(FaultyRelay toStore, String words) {
        String all = "%s --server=%s --s3-endpoint=%s --s3-region=us-east-1"
                .formatted(words, cluster.server(0), toStore.endpoint());
        return Distribution.weft(
                List.of(all.split(" ", -1)),
                Map.of(
                        "AWS_ACCESS_KEY_ID",
                        S3Server.ACCESS_KEY,
                        "AWS_SECRET_ACCESS_KEY",
                        S3Server.SECRET_KEY,
                        "AWS_SESSION_TOKEN",
                        ""));
    }

    /** The values of the column {@code id}, in their order. */
    List<Object> ids(String table) {
        return sql.column("SELECT CAST(id AS integer) FROM %s ORDER BY 1".formatted(table));
    }

    Path folderOf(String table) {
        return s3.bucket()
                .resolve(
                        table.startsWith("served.")
                                ? Path.of(latestVersion(table).replace("s3://lake/", ""))
                                        .resolve("../..")
                                        .normalize()
                                        .toString()
                                : table.replace(".main.", "/"));
    }

    Path file(Object address) {
        return s3.bucket().resolve(address.toString().replace("s3://lake/", ""));
    }

    /** One of an Iceberg table's own system tables, such as that of its snapshots. */
    static String part(String table, String name) {
        return table.replaceFirst("\\w+$", "\"$0\\$" + name + "\"");
    }

    String latestVersion(String table) {
        return (String) sql.value("SELECT max_by(file, timestamp) FROM " + part(table, "metadata_log_entries"));
    }

    /** The snapshots of an Iceberg table, from the first on. */
    List<Object> snapshots(String table) {
        return sql.column("SELECT snapshot_id FROM %s ORDER BY committed_at".formatted(part(table, "snapshots")));
    }

    /** Makes an Iceberg table's snapshots old enough to expire, and its files to be orphans. */
    void age(String table) throws IOException {
        Path version = file(latestVersion(table));
        Files.writeString(
                version,
                TIME.matcher(Files.readString(version))
                        .replaceAll(time -> String.valueOf(Long.parseLong(time.group())
                                - Duration.ofDays(8).toMillis())));
        for (Path file : filesIn(folderOf(table))) {
            Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        }
    }

    static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.exists(folder) ? Files.walk(folder) : Stream.empty()) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    /** Makes a folder a copy of another, whatever it has held. */
    static void copy(Path from, Path to) {
        Command.run(
                        "sh",
                        "-c",
                        "rm -rf \"$1\" && mkdir -p \"$0\" \"$1\" && cp -aT \"$0\" \"$1\"",
                        from.toString(),
                        to.toString())
                .orThrow();
    }

    /** Returns a new copy of a folder. */
    Path save(Path folder) throws IOException {
        Path saved = Files.createTempDirectory(dir, "saved");
        copy(folder, saved);
        return saved;
    }

    @Override
    public void close() throws IOException {
        try (s3;
                engine;
                store;
                service;
                cluster;
                sql) {
            // Each is closed even if another fails to.
        }
        MoreFiles.deleteRecursively(dir);
    }
}
