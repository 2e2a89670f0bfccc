package dev.weft.bench.everyday;

import com.google.common.collect.Streams;
import dev.weft.bench.workload.Tpch;
import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster that is measured, which starts when it is first needed, and the tables and files that rows share. */
final class Site implements AutoCloseable {
    private static final String SCHEMA = "everyday";

    private final LocalCluster.Builder clusters;
    private final Optional<URI> running;
    private final Path launcher;
    private final Path folder;
    private final boolean keepsFolder;
    private final String scale;
    private final int rounds;
    private @Nullable LocalCluster started;
    private @Nullable Sql session;

    Site(
            LocalCluster.Builder clusters,
            Optional<URI> running,
            Path launcher,
            Optional<Path> data,
            String scale,
            int rounds)
            throws IOException {
        this.clusters = clusters;
        this.running = running;
        this.launcher = launcher;
        this.scale = scale;
        this.rounds = rounds;
        keepsFolder = data.isPresent();
        folder = data.isPresent()
                ? Files.createDirectories(data.get().resolve("scale-" + scale)).toAbsolutePath()
                : Files.createTempDirectory("weft-bench-");
    }

    String scale() {
        return scale;
    }

    int rounds() {
        return rounds;
    }

    Path file(String name) {
        return folder.resolve(name);
    }

    /** A session that computes every answer anew. */
    Sql sql() {
        if (session == null) {
            session = withoutSharing(connect("test"));
            session.execute("CREATE SCHEMA IF NOT EXISTS " + schema());
        }
        return session;
    }

    Sql connect(String user) {
        return Sql.connectSharing("jdbc:trino://%s/weft/%s".formatted(server().getAuthority(), schema()), user);
    }

    static Sql withoutSharing(Sql sql) {
        if (!sql.rows("SHOW SESSION LIKE 'result_sharing'").isEmpty()) {
            sql.execute("SET SESSION result_sharing = false");
        }
        return sql;
    }

    String schema() {
        return SCHEMA + "_" + scale.replace('.', '_');
    }

    /** Stores a table of TPC-H unless it is there, and returns its name. */
    String table(String name) {
        sql().execute("CREATE TABLE IF NOT EXISTS %s AS %s".formatted(name, Tpch.rowsOf(sql(), name, scale)));
        return name;
    }

    /** Stores 40 million readings of sensors at scale 3, in the order of their ids and times, unless they are there. */
    String readings() {
        sql().execute("""
                CREATE TABLE IF NOT EXISTS readings AS
                SELECT n AS reading_id, n / 40 + n * 7919 %% 5000 AS shipment_id,
                    TIMESTAMP '2026-01-01 00:00:00.000' + n * INTERVAL '0.750' SECOND AS read_at,
                    round(4 + 6 * sin(n * 1.7e0), 2) AS temperature_c, round(55 + 30 * sin(n * 2.3e0), 1) AS humidity_pct,
                    round(power(sin(n * 3.1e0), 8) * 3, 3) AS shock_g
                FROM TABLE(sequence(0, %d)) t(n)""".formatted(Math.round(Double.parseDouble(scale) * 40e6 / 3) - 1));
        return "readings";
    }

    /** The file of a table of TPC-H, which is unloaded unless it is there. */
    Path unloaded(String table, String format) {
        Path file = file(table + "." + format);
        if (!Files.exists(file)) {
            weft("unload", table(table), file.toString());
        }
        return file;
    }

    Command weft(String command, String... arguments) {
        List<String> words =
                new ArrayList<>(List.of(launcher.toString(), command, "--server=" + server(), "--schema=" + schema()));
        words.addAll(List.of(arguments));
        return Command.run(words, Map.of()).orThrow();
    }

    /** @param megabytes in each round, the gateway's planning included */
    record Reads(Times times, List<Double> megabytes) {}

    /** As {@link #time}, and counts the bytes too. */
    Reads timeReads(IntConsumer round) {
        round.accept(0);
        var bytes = new BytesRead(nodes());
        var reads = new Reads(new Times(new ArrayList<>(), new ArrayList<>()), new ArrayList<>());
        for (int number = 1; number <= rounds; number++) {
            long before = bytes.soFar();
            timeInto(reads.times(), round, number);
            reads.megabytes().add((bytes.soFar() - before) / 1e6);
        }
        return reads;
    }

    /** Runs round 0 to warm up, and times the others. Processor time is that of the nodes. */
    Times time(IntConsumer round) {
        return timeInTurn(List.of(round)).getFirst();
    }

    List<Times> timeInTurn(List<IntConsumer> works) {
        works.forEach(work -> work.accept(0));
        List<Times> times = works.stream()
                .map(_ -> new Times(new ArrayList<>(), new ArrayList<>()))
                .toList();
        for (int next = 1; next <= rounds; next++) {
            int number = next;
            Streams.forEachPair(works.stream(), times.stream(), (work, its) -> timeInto(its, work, number));
        }
        return times;
    }

    private void timeInto(Times times, IntConsumer work, int round) {
        double before = processorSeconds();
        times.seconds().add(Times.secondsOf(() -> work.accept(round)));
        times.processorSeconds().add(processorSeconds() - before);
    }

    /** What all the nodes have used so far. */
    double processorSeconds() {
        return nodes().flatMap(node -> node.info().totalCpuDuration().stream())
                        .mapToLong(Duration::toMillis)
                        .sum()
                / 1e3;
    }

    /** The size of each file in the nodes' stores, by its name, which its copies share. */
    Map<String, Long> storedFiles() {
        Map<String, Long> sizes = new HashMap<>();
        nodes().flatMap(node -> node.info().arguments().stream().flatMap(Arrays::stream))
                .filter(argument -> argument.startsWith("--dir="))
                .map(argument -> new File(argument.substring("--dir=".length()), "store").listFiles(File::isFile))
                .flatMap(Arrays::stream)
                .forEach(file -> sizes.put(file.getName(), file.length()));
        return sizes;
    }

    /** Each has the gateways' addresses on its command line. */
    private Stream<ProcessHandle> nodes() {
        String gateway = "127.0.0.1:" + server().getPort();
        return ProcessHandle.allProcesses()
                .filter(process -> process.info()
                        .commandLine()
                        .filter(line -> line.contains("Weft node ") && line.contains(gateway))
                        .isPresent());
    }

    Row besideTraining(Supplier<Row> work) {
        sql().execute("CREATE TABLE IF NOT EXISTS examples AS SELECT * FROM TABLE(generate_examples(rows => 100000))");
        sql().execute("""
                CREATE MODEL IF NOT EXISTS trainee WITH (label = 'label', task = 'classification',
                    hidden = ARRAY[1024, 1024, 1024], optimizer = 'sgd', learning_rate = 0.003, batch_size = 1024, max_bins = 0)
                AS SELECT signal, label FROM examples""");
        sql().execute("TRAIN MODEL trainee FOR 5 ITERATIONS");
        String latest = "SELECT max(iteration) FROM system.jobs WHERE model LIKE '%trainee'";
        long first = sql().longValue(latest);
        sql().execute("TRAIN MODEL trainee FOR INTERVAL '1' HOUR WITH (wait = false)");
        try {
            Await.until("training to get going", Duration.ofMinutes(5), () -> sql().longValue(latest) >= first + 5);
            return work.get();
        } finally {
            sql().execute("STOP TRAINING trainee");
        }
    }

    URI server() {
        if (running.isPresent()) {
            return running.get();
        }
        if (started == null) {
            started = clusters.start();
            started.awaitHealthy();
        }
        return started.server(0);
    }

    @Override
    public void close() {
        Optional.ofNullable(session).ifPresent(Sql::close);
        Optional.ofNullable(started).ifPresent(LocalCluster::close);
        if (!keepsFolder) {
            Command.run("rm", "-rf", folder.toString());
        }
    }
}
