package dev.weft.acceptance.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.harness.Command;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails the requests of each statement and command that lists, commits to or deletes from S3 or a catalog service, one at a time and in
 * each way. No run may delete what a table or a backup needs, and each gives the right answer or an error.
 */
@ExtendWith(SharedLake.Provider.class)
final class StoreFaultsTest {
    /**
     * With -Dfaults.all=true every request is failed in every way, which takes about an hour. So it is off, and -Dfaults.seed draws some
     * cases with one fault each, beside the faults that a case names. Turn it on after changing what is read before a deletion; see
     * journal/whole-reads.md.
     */
    private static final boolean ALL = Boolean.getBoolean("faults.all");

    private static final long SEED = Long.getLong("faults.seed", 1);
    private static final String NO_FAULT = "no fault";
    private static final int ATTEMPTS_OF_BACKUPS = 4;
    private static final AtomicInteger CASES = new AtomicInteger();

    private final SharedLake lake;

    /** Each case has relays, a catalog and a session of its own, so that several can run at once. */
    private final FaultyRelay store;

    private final FaultyRelay service;
    private final Sql session;
    private final String name = "case" + CASES.incrementAndGet();

    /** Makes one run from the same beginning as all others, and judges it. The first has no fault. */
    private interface Trial {
        void run(RequestFault fault, String description) throws Exception;
    }

    private record Planned(RequestFault.Kind kind, int place, String line) {
        @Override
        public String toString() {
            return kind + " " + line;
        }
    }

    StoreFaultsTest(SharedLake lake) throws IOException {
        this.lake = lake;
        store = new FaultyRelay(lake.s3().endpoint());
        service = new FaultyRelay(lake.engine().endpoint());
        session = lake.cluster().connect(0);
    }

    @AfterEach
    void close() throws IOException {
        try (store;
                service;
                session) {
            session.execute("DROP CATALOG IF EXISTS " + name);
        }
    }

    /** A table that is registered grows in its folder after a service has been given its first version, and the statement goes to the service. */
    static Stream<Arguments> statements() {
        Stream<Arguments> ofIceberg = Stream.of("iceberg", "served")
                .flatMap(catalog -> Stream.of(
                                "SELECT id FROM # ORDER BY id",
                                "SHOW TABLES FROM $ LIKE '@'",
                                "CREATE TABLE # AS SELECT 7 id",
                                "CREATE OR REPLACE TABLE # AS SELECT id + 1 id FROM #",
                                "INSERT INTO # VALUES 7",
                                "DELETE FROM #",
                                "UPDATE # SET id = 9 WHERE id % 4 = 0",
                                "ANALYZE #",
                                "ALTER TABLE # ADD COLUMN more integer",
                                "ALTER TABLE # EXECUTE optimize",
                                "ALTER TABLE # EXECUTE optimize_manifests",
                                "ALTER TABLE # EXECUTE rollback_to_snapshot(FIRST)",
                                "ALTER TABLE # EXECUTE drop_extended_stats",
                                "ALTER TABLE # EXECUTE expire_snapshots",
                                "ALTER TABLE # EXECUTE remove_orphan_files",
                                "DROP TABLE #")
                        .map(statement -> Arguments.of(
                                catalog, statement, statement.contains("expire") ? "OUTAGE GET .*/snap-.*" : "")));
        Stream<Arguments> ofRegistered = Stream.of("DROP TABLE #", "ALTER TABLE # EXECUTE remove_orphan_files")
                .map(statement -> Arguments.of("registered", statement, "OUTAGE GET .*/v2.metadata.json"));
        Stream<Arguments> ofParquet = Stream.of(
                        "SELECT id FROM # ORDER BY id",
                        "SHOW TABLES FROM $ LIKE '@'",
                        "CREATE TABLE # AS SELECT 7 id",
                        "DROP TABLE #")
                .map(statement -> Arguments.of("parquet", statement, ""));
        var random = new SplittableRandom(SEED);
        return Stream.of(ofIceberg, ofRegistered, ofParquet)
                .flatMap(cases -> cases)
                .filter(one -> ALL || !"".equals(one.get()[2]) || random.nextInt(4) == 0);
    }

    @ParameterizedTest
    @MethodSource("statements")
    void aStatementLeavesItsTableAsItWasOrAsItShouldBe(String catalog, String pattern, String always) throws Exception {
        String table = catalog.replace("registered", "iceberg") + ".main." + name;
        Optional<String> served = prepare(catalog, table, !pattern.startsWith("CREATE TABLE"));
        Path folder =
                catalog.equals("served") && served.isEmpty() ? lake.file("served/main/" + name) : lake.folderOf(table);
        Path saved = lake.save(folder);
        putBack(table, saved, folder, served);
        String statement = pattern.replace("#", "$.@")
                .replace("$", name + ".main")
                .replace("@", name)
                .replace(
                        "FIRST",
                        pattern.contains("FIRST")
                                ? lake.snapshots(table).getFirst().toString()
                                : "");
        lake.attach(name, catalog.replace("registered", "served"), store, service);
        Optional<List<Object>> before = rowsOf(table);
        Map<String, Object> undisturbed = new HashMap<>();

        tryFaults(SharedLake.ATTEMPTS, always, (fault, description) -> {
            var result = new AtomicReference<Sql.Result>();
            Throwable failure = under(fault, () -> catchThrowable(() -> result.set(session.run(statement))));

            Optional<List<Object>> rows = rowsOf(table);
            undisturbed.putIfAbsent("rows", rows);
            if (failure == null) {
                Object answer = statement.startsWith("ALTER") ? "" : result.get();
                assertThat(answer).isEqualTo(undisturbed.computeIfAbsent("answer", _ -> answer));
                assertThat(rows).isEqualTo(undisturbed.get("rows"));
            } else {
                if (description.equals(NO_FAULT)) {
                    assertThat(failure).hasMessageContaining("holds later versions");
                }
                boolean deniesChange = String.valueOf(failure.getMessage()).contains("Nothing was changed");
                assertThat(rows)
                        .as("%s, and then %s", description, failure)
                        .isIn(before, deniesChange ? before : undisturbed.get("rows"));
            }
            if (pattern.matches(".*(expire|orphan).*")) {
                lake.snapshots(table).forEach(snapshot -> lake.ids(table + " FOR VERSION AS OF " + snapshot));
            }
            putBack(table, saved, folder, served);
        });
        // Each table that stays would add requests to the later cases.
        lake.on(table, "DROP TABLE IF EXISTS served.main." + name, "DROP TABLE IF EXISTS #");
    }

    /** Makes a table with deleted rows and a history, and returns the version that its service has, if any. */
    private Optional<String> prepare(String catalog, String table, boolean exists) throws IOException {
        if (!exists) {
            return Optional.empty();
        }
        lake.on(table, "CREATE TABLE # AS SELECT * FROM (VALUES 1, 2, 3) t (id)");
        if (catalog.equals("parquet")) {
            return Optional.empty();
        }
        String first = lake.latestVersion(table);
        lake.on(table, "INSERT INTO # VALUES 4");
        if (!catalog.equals("registered")) {
            lake.on(table, "DELETE FROM # WHERE id % 4 = 2");
        }
        lake.age(table);
        return switch (catalog) {
            case "registered" -> Optional.of(first);
            case "served" -> Optional.of(lake.latestVersion(table));
            default -> Optional.empty();
        };
    }

    /** A folder that goes back in time is taken for one that has lost a commit, unless its table was dropped. */
    private void putBack(String table, Path saved, Path folder, Optional<String> served)
            throws IOException, InterruptedException {
        if (served.isEmpty()) {
            session.execute("DROP TABLE IF EXISTS " + table);
        }
        SharedLake.copy(saved, folder);
        if (served.isPresent()) {
            lake.engine().register(name, served.get());
        }
    }

    private Optional<List<Object>> rowsOf(String table) {
        try {
            return Optional.of(lake.ids(table));
        } catch (Sql.Failure e) {
            assertThat(e).hasMessageContaining("Table '%s' does not exist", table);
            return Optional.empty();
        }
    }

    /** The target has two backups, of which the first alone has a table. */
    @ParameterizedTest
    @CsvSource({
        "backup #, 3, 2, CUT_IN_HEADERS GET .*prefix=.*dates.*",
        "backup # --keep=2, 2, 1, OUTAGE DELETE .*/dates/.*json.gz",
        "backups expire # --keep=1, 1, 1, ''",
        "backups list #, 2, 2, ''",
        "backups check #, 2, 2, ''",
        "restore # --table=@ --as=restored, 2, 2, CUT.* GET /lake/.*/dates/.*"
    })
    void aCommandLeavesEachBackupWhole(String pattern, int left, int keptOfTwo, String always) throws Exception {
        String target = "s3://lake/backups/" + name;
        Path folder = lake.file(target);
        for (int id : List.of(1, 2)) {
            lake.on(name, "DROP TABLE IF EXISTS #", "CREATE TABLE # AS SELECT %d id".formatted(id));
            lake.weft(store, "backup " + target).orThrow();
        }
        lake.on(name, "INSERT INTO # VALUES 3");
        Path saved = lake.save(folder);
        List<String> earlier = wholeBackupsIn(folder);
        List<String> kept = earlier.subList(2 - keptOfTwo, 2);

        tryFaults(ATTEMPTS_OF_BACKUPS, always, (fault, description) -> {
            Command command = under(
                    fault, () -> lake.weft(store, pattern.replace("#", target).replace("@", name)));

            List<String> backups = wholeBackupsIn(folder);
            assertThat(backups).containsAll(kept);
            if (!description.startsWith("SHORTENED")) {
                assertThat(command.err()).doesNotContain("damaged");
            }
            boolean mayFail = description.matches("(OUTAGE|SHORTENED).*");
            if (mayFail && command.toString().contains("could not be expired")) {
                assertThat(kept).as("the backups that were not to expire").isNotEqualTo(earlier);
                assertThat(backups)
                        .as("the new backup")
                        .filteredOn(backup -> !earlier.contains(backup))
                        .hasSize(1);
            } else if (!mayFail || command.exitCode() == 0) {
                command.orThrow();
                assertThat(backups).hasSize(left).startsWith(kept.toArray(String[]::new));
                if (pattern.startsWith("restore")) {
                    assertThat(lake.ids("restored")).containsExactly(2);
                } else if (pattern.contains("list")) {
                    assertThat(command.out()).hasLineCount(left);
                }
            }
            session.execute("DROP TABLE IF EXISTS restored");
            SharedLake.copy(saved, folder);
        });
        lake.on(name, "DROP TABLE #");
    }

    /** The backups that have both an index and a list, in their order. Each must have the files that it lists. */
    private static List<String> wholeBackupsIn(Path folder) throws IOException {
        List<String> backups = new ArrayList<>();
        for (Path list : SharedLake.filesIn(folder.resolve("dates"))) {
            String backup = list.toString().replace(".files.gz", "");
            if (Files.exists(Path.of(backup + ".json.gz"))) {
                backups.add(backup);
                try (var references = new GZIPInputStream(Files.newInputStream(list))) {
                    assertThat(new String(references.readAllBytes(), UTF_8)
                                    .lines()
                                    .map(reference -> folder.resolve(
                                            "files", reference.replaceFirst("(\\w+-\\w+-\\w+).*", "$1"))))
                            .isNotEmpty()
                            .allMatch(Files::exists);
                }
            }
        }
        return backups;
    }

    private <T> T under(RequestFault fault, Supplier<T> work) throws IOException {
        try (fault) {
            store.follow(fault);
            service.follow(fault);
            return work.get();
        } finally {
            store.heal();
            service.heal();
        }
    }

    private List<String> runUndisturbed(Trial trial) throws Exception {
        var none = new RequestFault(RequestFault.Kind.OUTAGE, -1, 0, lake.s3().bucket());
        trial.run(none, NO_FAULT);
        return none.lines();
    }

    /** @param always matches the faults that no sample leaves out */
    private void tryFaults(int attempts, String always, Trial trial) throws Exception {
        // A catalog's first write also probes its server, so the requests are those of a second run.
        runUndisturbed(trial);
        List<String> lines = runUndisturbed(trial);
        List<Planned> faults = IntStream.range(0, lines.size())
                .boxed()
                .flatMap(place -> Stream.of(RequestFault.Kind.values())
                        .filter(kind -> kind.appliesTo(lines.get(place)))
                        .map(kind -> new Planned(kind, place, lines.get(place))))
                .toList();
        Planned drawn = faults.get(new SplittableRandom(SEED + name.hashCode()).nextInt(faults.size()));
        for (Planned fault : faults) {
            if (ALL || fault.equals(drawn) || fault.toString().matches(always)) {
                try {
                    trial.run(
                            new RequestFault(
                                    fault.kind(),
                                    fault.place(),
                                    attempts,
                                    lake.s3().bucket()),
                            fault.toString());
                } catch (AssertionError | RuntimeException e) {
                    throw new AssertionError(
                            "With request %d failed, as %s: %s".formatted(fault.place(), fault, e.getMessage()), e);
                }
            }
        }
    }
}
