package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writers change one table at random beside its merges, and every way of reading it is compared with a model. Their rows share files, but
 * each has ids of its own, so none may meet a conflict unless a column is widened meanwhile.
 */
final class RandomChanges implements AutoCloseable {
    private static final int WRITERS = 3;
    private static final int STATEMENTS_PER_ROUND = 5;
    private static final int FIRST_ROWS = 1500;
    private static final String COLUMNS = "id, n, note, v";
    private static final String COMPARED = "id, CAST(n AS BIGINT), note, CAST(v[2] AS BIGINT)";

    private final LocalCluster cluster;
    private final Path backups;
    private final Random random;
    private final String table;
    private final String layout;
    private final Sql sql;
    private final Sql sharing;

    /** For each id, the number from which the rest of its row follows. */
    private final NavigableMap<Long, Long> model = new ConcurrentSkipListMap<>();

    private final NavigableMap<Long, NavigableMap<Long, Long>> versions = new TreeMap<>();

    enum Event {
        KILL,
        WIDENING,
        UNDO,
        BACKUP
    }

    RandomChanges(LocalCluster cluster, Path backups, long seed) {
        this.cluster = cluster;
        this.backups = backups;
        this.random = new Random(seed);
        this.table = "changed_" + seed;
        this.layout = seed % 2 == 0 ? "" : "WITH (bucketed_by = ARRAY['id'], bucket_count = 2)";
        this.sql = cluster.connect();
        this.sharing = Sql.connectSharing(cluster.jdbcUrl(0), "test");
        LongStream.range(0, FIRST_ROWS).forEach(id -> model.put(id, id));
        sql.execute("CREATE TABLE %s %s AS %s".formatted(table, layout, rowsOf(model)));
        versions.put(1L, new TreeMap<>(model));
    }

    void round(Event event) {
        var over = new AtomicBoolean();
        CompletableFuture<Void> merging =
                CompletableFuture.runAsync(() -> optimizeUntil(over), Thread::startVirtualThread);
        List<CompletableFuture<Void>> writers = IntStream.range(0, WRITERS)
                .mapToObj(index -> new Writer(index, new Random(random.nextLong()), event))
                .map(writer -> CompletableFuture.runAsync(writer::run, Thread::startVirtualThread))
                .toList();
        try {
            if (event == Event.KILL) {
                long before = version();
                Await.until(
                        "a first commit",
                        () -> version() > before || writers.stream().allMatch(CompletableFuture::isDone));
                int victim = 1 + random.nextInt(cluster.size() - 1);
                cluster.node(victim).kill();
                cluster.node(victim).start();
                cluster.awaitHealthy();
            } else if (event == Event.WIDENING) {
                sql.execute("ALTER TABLE %s ALTER COLUMN n SET DATA TYPE BIGINT".formatted(table));
            }
            writers.forEach(CompletableFuture::join);
        } finally {
            over.set(true);
            merging.join();
        }
        deleteTheEnds();
        versions.put(version(), new TreeMap<>(model));
        compareEveryRead(table);
        versions.forEach((number, rows) -> compareRows(table + " FOR VERSION AS OF " + number, rows));
        if (event == Event.UNDO) {
            undo();
        } else if (event == Event.BACKUP) {
            cluster.weft("backup", backups.toString()).orThrow();
            cluster.weft("restore", backups.toString(), "--table", table, "--as", table + "_back")
                    .orThrow();
            compareEveryRead(table + "_back");
            sql.execute("DROP TABLE %s_back".formatted(table));
        }
    }

    /** The vectors are drawn by their stored hashes. The same rows, written at once, must give the same weights. */
    void compareTraining() {
        sql.execute("CREATE TABLE %s_afresh AS %s".formatted(table, rowsOf(model)));
        assertThat(weights(table)).isEqualTo(weights(table + "_afresh"));
    }

    private Object weights(String source) {
        sql.execute("""
                CREATE MODEL of_%1$s WITH (label = 'y', hidden = ARRAY[8], seed = 1, batch_size = 32)
                AS SELECT v, n %% 2 = 0 AS y FROM %1$s""".formatted(source));
        sql.execute("TRAIN MODEL of_%s FOR 5 ITERATIONS".formatted(source));
        return sql.column("SELECT norm(block) FROM of_%s.weights ORDER BY 1".formatted(source));
    }

    private void undo() {
        long earlier = List.copyOf(versions.keySet()).get(random.nextInt(versions.size()));
        sql.execute("CREATE OR REPLACE TABLE %1$s %2$s AS SELECT * FROM %1$s FOR VERSION AS OF %3$d"
                .formatted(table, layout, earlier));
        model.clear();
        model.putAll(versions.get(earlier));
        deleteTheEnds();
        compareRows(table, model);
    }

    /** The last merge may have folded every deletion. These also make the files' bounds too wide. */
    private void deleteTheEnds() {
        List<Long> ends = List.of(model.firstKey(), model.lastKey());
        assertThat(sql.execute("DELETE FROM %s WHERE id IN (%s)".formatted(table, Writer.listed(ends))))
                .isEqualTo(2);
        ends.forEach(model::remove);
    }

    private void compareEveryRead(String name) {
        compareRows(name, model);
        long size = model.size();
        long middle = model.ceilingKey(random.nextLong(FIRST_ROWS / 2));
        for (Sql session : List.of(sql, sharing)) {
            assertThat(session.longValue("SELECT count(*) FROM " + name)).isEqualTo(size);
            assertThat(session.rows("SELECT count(id), min(id), max(id) FROM " + name))
                    .containsExactly(List.of(size, model.firstKey(), model.lastKey()));
            assertThat(session.longValue("SELECT count(note) FROM " + name))
                    .isEqualTo(model.values().stream()
                            .map(RandomChanges::note)
                            .filter(Objects::nonNull)
                            .count());
            assertThat(session.longValue("SELECT count(*) FROM %s WHERE id >= %d".formatted(name, middle)))
                    .isEqualTo(model.tailMap(middle).size());
            assertThat(session.column("SELECT id FROM %s ORDER BY id DESC LIMIT 7".formatted(name)))
                    .isEqualTo(model.descendingKeySet().stream().limit(7).toList());
        }
        assertThat(sql.longValue("SELECT sum(row_count) FROM \"%s$files\"".formatted(name)))
                .isEqualTo(size);
        assertThat(sql.longValue("SELECT max_by(row_count, version) FROM \"%s$versions\"".formatted(name)))
                .isEqualTo(size);
        assertThat(sql.rows("SHOW STATS FOR " + name).getLast().get(4)).isEqualTo((double) size);
        // The lowest ids have just been deleted. Lookups that are repeated take the short path, and then the files'
        // indexes.
        for (long id = 0; id < 40; id++) {
            assertThat(sql.rows("SELECT note FROM %s WHERE id = %d".formatted(name, id)))
                    .isEqualTo(model.containsKey(id) ? List.of(Arrays.asList(note(model.get(id)))) : List.of());
        }
    }

    private void compareRows(String source, NavigableMap<Long, Long> rows) {
        assertThat(sql.rows("SELECT %s FROM %s ORDER BY id".formatted(COMPARED, source)))
                .as(source)
                .isEqualTo(expected(rows));
    }

    private static List<List<Object>> expected(Map<Long, Long> rows) {
        return rows.entrySet().stream()
                .sorted(Comparator.comparing(Map.Entry::getKey))
                .map(row -> Arrays.<Object>asList(row.getKey(), row.getValue(), note(row.getValue()), row.getValue()))
                .toList();
    }

    private long version() {
        return sql.longValue("SELECT max(version) FROM \"%s$versions\"".formatted(table));
    }

    private void optimizeUntil(AtomicBoolean over) {
        while (!over.get()) {
            try (Sql other = cluster.connect(1)) {
                other.run("ALTER TABLE %s EXECUTE optimize".formatted(table));
            } catch (Sql.Failure _) {
                cluster.awaitHealthy();
            }
        }
    }

    private static String note(long number) {
        return number % 5 == 0 ? null : "note " + number;
    }

    /** The expressions of the columns after the id. */
    private static List<String> columnsOf(String number) {
        return List.of(
                "CAST(%s AS INTEGER)".formatted(number),
                "IF((%1$s) %% 5 > 0, 'note ' || CAST(%1$s AS VARCHAR))".formatted(number),
                "CAST(ARRAY[sin(%1$s), %1$s] AS ARRAY(REAL))".formatted(number));
    }

    private static String rowsOf(Map<Long, Long> rows) {
        return "SELECT * FROM (SELECT CAST(k AS BIGINT), %s FROM UNNEST(CAST(JSON '%s' AS ARRAY(BIGINT)), CAST(JSON '%s' AS ARRAY(BIGINT))) given(k, m)) typed(%s)"
                .formatted(String.join(", ", columnsOf("m")), rows.keySet(), rows.values(), COLUMNS);
    }

    @Override
    public void close() {
        sql.close();
        sharing.close();
    }

    /** Changes the rows whose id leaves its own remainder. */
    private final class Writer {
        private final int index;
        private final Random dice;
        private final Event event;

        Writer(int index, Random dice, Event event) {
            this.index = index;
            this.dice = dice;
            this.event = event;
        }

        void run() {
            for (int count = 0; count < STATEMENTS_PER_ROUND; count++) {
                NavigableMap<Long, Long> before = own();
                NavigableMap<Long, Long> after = new TreeMap<>(before);
                send(statement(after), before, after);
                before.keySet().stream().filter(id -> !after.containsKey(id)).forEach(model::remove);
                model.putAll(after);
            }
        }

        /** Draws a statement, and applies it to the rows. */
        private String statement(NavigableMap<Long, Long> rows) {
            List<Long> ids = dice.longs(1 + dice.nextInt(30), 0, rows.lastKey() / WRITERS + 50)
                    .distinct()
                    .mapToObj(step -> step * WRITERS + index)
                    .toList();
            long from = dice.nextLong(rows.lastKey());
            Predicate<Long> inRange = id -> id >= from && id < from + 100;
            String range = "id >= %d AND id < %d AND id %% %d = %d".formatted(from, from + 100, WRITERS, index);
            String raise =
                    "SET n = %s, note = %s, v = %s".formatted(columnsOf("n + 1").toArray());
            Map<Long, Long> source = new TreeMap<>();
            ids.forEach(id -> source.put(id, dice.nextLong(100_000)));
            return switch (dice.nextInt(7)) {
                case 0 -> {
                    source.keySet().removeAll(rows.keySet());
                    rows.putAll(source);
                    yield "INSERT INTO %s %s".formatted(table, rowsOf(source));
                }
                case 1 -> {
                    ids.forEach(rows::remove);
                    yield "DELETE FROM %s WHERE id IN (%s)".formatted(table, listed(ids));
                }
                case 2 -> {
                    rows.keySet().removeIf(inRange);
                    yield "DELETE FROM %s WHERE %s".formatted(table, range);
                }
                case 3 -> {
                    ids.forEach(id -> rows.computeIfPresent(id, (_, n) -> n + 1));
                    yield "UPDATE %s %s WHERE id IN (SELECT id FROM (%s))".formatted(table, raise, rowsOf(source));
                }
                case 4 -> {
                    rows.replaceAll((id, n) -> inRange.test(id) ? n + 1 : n);
                    yield "UPDATE %s %s WHERE %s".formatted(table, raise, range);
                }
                default -> {
                    source.forEach((id, n) -> rows.compute(id, (_, old) -> old != null && n % 4 == 0 ? null : n));
                    yield """
                            MERGE INTO %s t USING (%s) s ON t.id = s.id
                            WHEN MATCHED AND s.n %% 4 = 0 THEN DELETE
                            WHEN MATCHED THEN UPDATE SET n = s.n, note = s.note, v = s.v
                            WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.n, s.note, s.v)""".formatted(table, rowsOf(source));
                }
            };
        }

        /** Sends it through this writer's own gateway, until it has happened once. */
        private void send(String statement, Map<Long, Long> before, Map<Long, Long> after) {
            Await.until(statement, () -> {
                try (Sql session = cluster.connect(index % cluster.gateways())) {
                    session.execute(statement);
                    return true;
                } catch (Sql.Failure e) {
                    boolean conflict = e.getMessage().contains("meanwhile");
                    assertThat(event).as("%s: %s", statement, e).isEqualTo(conflict ? Event.WIDENING : Event.KILL);
                    List<List<Object>> found = Await.value("the outcome", this::settledRows);
                    assertThat(found).isIn(expected(before), expected(after));
                    return found.equals(expected(after));
                }
            });
        }

        private List<List<Object>> settledRows() {
            try (Sql session = cluster.connect()) {
                session.execute("SETTLE WRITES");
                return session.rows(
                        "SELECT %s FROM %s WHERE id %% %d = %d ORDER BY id".formatted(COMPARED, table, WRITERS, index));
            }
        }

        private NavigableMap<Long, Long> own() {
            NavigableMap<Long, Long> rows = new TreeMap<>(model);
            rows.keySet().removeIf(id -> id % WRITERS != index);
            return rows;
        }

        private static String listed(List<Long> ids) {
            return ids.stream().map(String::valueOf).collect(Collectors.joining(", "));
        }
    }
}
