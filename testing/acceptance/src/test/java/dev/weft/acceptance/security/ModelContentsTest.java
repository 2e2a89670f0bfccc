package dev.weft.acceptance.security;

import static dev.weft.acceptance.security.GuardedCluster.passwordOf;
import static dev.weft.acceptance.security.GuardedCluster.signedInAs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Crosses every way to see what a model knows of its source with every way in which that source can change. Ann owns the models, and Eve may
 * read them. After each change Eve also tries with a grant of {@code INSPECT}, and as a member of a role to which the model was handed. In a statement, {@code #} stands for the name of the case, and the administrator sends it unless it begins with a user's name.
 */
final class ModelContentsTest {
    /** Each is refused, or gives no row, unless the source is open to its user. */
    private static final List<String> WAYS = List.of(
            "TABLE of_#.inputs",
            "TABLE of_#.input_columns",
            "SELECT key_id FROM of_#.embeddings",
            "SELECT key_id FROM of_#.embeddings_moment1",
            "SELECT key_id FROM of_#.embeddings_moment2",
            "SELECT 1 FROM of_#.versions WHERE source_snapshots IS NOT NULL",
            "SELECT 1 FROM TABLE(drift('of_#', TABLE(samples)))",
            "CREATE OR REPLACE MODEL clone_by_@ CLONE of_#",
            "SELECT 1 FROM system.models WHERE model = 'of_#' AND rows_fitted IS NOT NULL",
            "SELECT 1 FROM system.jobs WHERE model = 'of_#' AND source_rows IS NOT NULL");

    /** Those of them that a grant of {@code INSPECT} opens. */
    private static final Pattern INSPECTED = Pattern.compile("\\.input|drift|source_rows");

    /** It needs more than the others do, since it reads the source as it was. */
    private static final String BATCH = "SELECT 1 FROM TABLE(training_batch('of_#', 1))";

    /** The other tables and functions, by what they show. */
    private static final Map<String, String> NOT_OF_THE_SOURCE = Map.of(
            "what was learned",
                    "weights weights_live biases biases_live embedding_weights embedding_weights_live optimizer_state",
            "what follows from that", "predict explain_prediction evaluate thresholds feature_importance",
            "how training went", "history iterations trials placement traffic trace",
            "nothing without a secret of the system's", "feed_scan feed_stage sealed_source",
            "generated rows", "generate_customers generate_examples generate_lanes generate_sensors generate_shipments",
            "nothing of models", "encode_rows read_parquet_upload read_text_upload run_command");

    private static final String TO_COPY = "weft backup FOLDER; weft restore FOLDER --table #.t --as #.part;"
            + " GRANT SELECT ON #.part TO ann, eve; ann: ALTER MODEL of_# REFIT AS SELECT * FROM #.part";

    @TempDir
    static Path folder;

    private static final Map<String, Sql> USERS = new HashMap<>();
    private static GuardedCluster cluster;

    @BeforeAll
    static void startFromAnEarlierReleasesBackup() throws IOException {
        cluster = new GuardedCluster();
        cluster.launch(2, 1);
        USERS.put("admin", cluster.admin(0));
        cluster.awaitAllNodes(USERS.get("admin"));
        Path backup = Distribution.sourceRoot().resolve("testing/acceptance/src/test/rights/backup-of-377fade0.tar.gz");
        Command.run("tar", "-xzf", backup.toString(), "--no-same-owner", "-C", folder.toString())
                .orThrow();
        run(
                "backup",
                "weft restore FOLDER; CREATE ROLE anns_team; GRANT anns_team TO ann; CREATE ROLE eves_team; GRANT eves_team TO eve");
        List.of("ann", "eve").forEach(name -> USERS.put(name, cluster.connect(0, name, passwordOf(name), "")));
    }

    @AfterAll
    static void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            commented      | true  | true  | COMMENT ON VIEW #.v IS 'Trips'; COMMENT ON COLUMN #.v.y IS 'Late'; INSERT INTO #.t TABLE samples
            revoked        | false | false | REVOKE SELECT ON #.v FROM ann, eve
            replaced       | true  | false | CREATE OR REPLACE TABLE #.t AS TABLE samples
            narrowed       | true  | false | NARROW
            made_anew      | true  | false | DROP VIEW #.v; NARROW; GRANT SELECT ON #.v TO ann, eve
            renamed_back   | true  | true  | ALTER SCHEMA # RENAME TO aside; ALTER SCHEMA aside RENAME TO #
            view_left      | true  | false | DROP TABLE #.t
            closed_left    | false | false | REVOKE SELECT ON #.v FROM ann, eve; DROP TABLE #.t
            moved_away     | false | false | ALTER TABLE #.t RENAME TO hidden
            undropped      | true  | true  | DROP TABLE #.t; UNDROP TABLE #.t
            cloned         | true  | false | NARROW; ann: CREATE MODEL twin CLONE of_#; ann: CREATE OR REPLACE MODEL of_# CLONE twin; ann: TRAIN MODEL of_# FOR 1 ITERATION
            past_renamed   | true  | true  | REFIT; ALTER VIEW #.v RENAME TO w
            past_revoked   | false | false | REFIT; ALTER VIEW #.v RENAME TO w; REVOKE SELECT ON #.w FROM ann, eve
            past_narrowed  | true  | false | REFIT; NARROW
            past_replaced  | true  | false | REFIT; CREATE OR REPLACE TABLE #.t AS TABLE samples
            past_dropped   | true  | false | REFIT; DROP SCHEMA # CASCADE
            past_personal  | true  | false | ann: ALTER MODEL of_# REFIT AS SELECT * FROM #.v WHERE current_user = 'ann'; REFIT
            promoted       | true  | false | ann: MODEL(rival) samples; ann: TRAIN MODEL rival FOR 1 ITERATION; ann: ALTER MODEL of_# PROMOTE rival FOR VERSION AS OF 1; NARROW
            restored       | true  | true  | weft backup FOLDER; DROP TABLE #.t; weft restore FOLDER --table #.t
            past_restored  | false | false | REFIT; weft backup FOLDER; DROP VIEW #.v; DROP TABLE #.t; weft restore FOLDER --table #.t
            copy_granted   | false | false | REFIT; weft backup FOLDER; DROP VIEW #.v; weft restore FOLDER --table #.t --as #.part; GRANT SELECT ON #.part TO ann, eve
            restored_twice | true  | true  | REFIT; weft backup FOLDER; DROP VIEW #.v; weft restore FOLDER --table #.v; weft backup FOLDER; DROP VIEW #.v; \
                                             weft restore FOLDER --table #.v; GRANT SELECT ON #.v TO ann, eve
            moved_to_copy  | false | false | GRANT SELECT ON #.t TO ann; ann: ALTER MODEL of_# REFIT AS SELECT * FROM #.t; TO_COPY; REVOKE SELECT ON #.t FROM ann
            copy_revoked   | false | false | GRANT SELECT ON #.t TO ann, eve; TO_COPY; REFIT; REVOKE SELECT ON #.part FROM ann, eve
            past_copy      | true  | true  | TO_COPY; REFIT
            read_twice     | false | false | GRANT SELECT ON #.t TO ann; ann: CREATE VIEW own.# AS TABLE #.t UNION ALL TABLE #.v; ann: ALTER MODEL of_# REFIT AS SELECT * FROM own.#; \
                                             REVOKE SELECT ON #.t FROM ann; ann: CREATE OR REPLACE VIEW own.# AS TABLE #.v; \
                                             ann: ALTER MODEL of_# SET (keep_versions = 1, keep_jobs = 1); ann: TRAIN MODEL of_# FOR 1 ITERATION
            """)
    void aStoredSourceChanges(String name, boolean ownerSees, boolean readerSees, String changes) throws Exception {
        run(
                name,
                "CREATE SCHEMA #; CREATE TABLE #.t AS TABLE samples; CREATE VIEW #.v AS TABLE #.t; GRANT SELECT ON #.v TO ann, eve");
        train(name, "#.v");
        run(name, changes);
        check(name, ownerSees, readerSees, WAYS);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            reattached  | iceberg | true  | true  | INSERT INTO #.main.t TABLE #.main.t; DROP CATALOG #; CREATE CATALOG # USING iceberg WITH (location = 'FOLDER/first/'); GRANT SELECT ON CATALOG # TO ann, eve
            other_name  | parquet | true  | true  | REFIT; DROP CATALOG #; CREATE CATALOG #_2 USING parquet WITH (location = 'FOLDER/first'); GRANT SELECT ON CATALOG #_2 TO ann, eve
            closed_name | parquet | false | false | REFIT; DROP CATALOG #; CREATE CATALOG #_2 USING parquet WITH (location = 'FOLDER/first')
            other_place | parquet | true  | false | CREATE OR REPLACE CATALOG # USING parquet WITH (location = 'FOLDER/second'); LAKE_TABLE
            new_folder  | parquet | true  | false | DROP TABLE #.main.t; LAKE_TABLE
            new_table   | iceberg | true  | false | DROP TABLE #.main.t; LAKE_TABLE
            """)
    void anAttachedSourceChanges(String name, String connector, boolean ownerSees, boolean readerSees, String changes)
            throws Exception {
        Files.createDirectories(folder.resolve(name).resolve("first"));
        Files.createDirectories(folder.resolve(name).resolve("second"));
        run(
                name,
                "CREATE CATALOG # USING " + connector
                        + " WITH (location = 'FOLDER/first'); LAKE_TABLE; GRANT SELECT ON CATALOG # TO ann, eve");
        train(name, "#.main.t");
        run(name, changes);
        check(name, ownerSees, readerSees, WAYS);
    }

    /** Ann's role gets the model while it may read the source, and so counts as its owner does. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            team_kept     | true  | true  | ann: TRAIN MODEL of_# FOR 1 ITERATION
            team_revoked  | false | true  | REVOKE SELECT ON #.v FROM anns_team
            team_replaced | true  | false | CREATE OR REPLACE TABLE #.t AS TABLE samples; ann: TRAIN MODEL of_# FOR 1 ITERATION
            team_view     | false | false | REFIT; CREATE VIEW #.w AS SELECT * FROM #.v WHERE id < 20; ALTER VIEW #.w SET AUTHORIZATION anns_team; \
                                            REVOKE SELECT ON #.v FROM anns_team, eve
            team_restored | true  | true  | weft backup FOLDER; DROP MODEL of_#; weft restore FOLDER --model of_#; GRANT SELECT, SCORE ON MODEL of_# TO eve; \
                                            ann: TRAIN MODEL of_# FOR 1 ITERATION
            """)
    void theSourceOfARolesModelChanges(String name, boolean ownerSees, boolean readerSees, String changes)
            throws Exception {
        run(
                name,
                "CREATE SCHEMA #; CREATE TABLE #.t AS TABLE samples; CREATE VIEW #.v AS TABLE #.t; GRANT SELECT ON #.v TO anns_team, eve");
        train(name, "#.v");
        run(
                name,
                "GRANT SELECT ON samples TO anns_team; ann: ALTER MODEL of_# SET AUTHORIZATION anns_team; GRANT SELECT, SCORE ON MODEL of_# TO eve");
        run(name, changes);
        check(name, ownerSees, readerSees, WAYS);
    }

    /** The models are the backup's, which holds no jobs. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            old_kept     | true  | true  | COMMENT ON VIEW #.v IS 'Trips'; ann: TRAIN MODEL of_# FOR 1 ITERATION
            old_revoked  | false | false | REFIT; REVOKE SELECT ON #.v FROM ann, eve
            old_narrowed | true  | false | SELECT 1
            old_dropped  | true  | true  | SELECT 1
            old_twice    | false | false | REVOKE SELECT ON #.t FROM ann; ann: CREATE OR REPLACE VIEW own.# AS TABLE #.v; \
                                           ann: ALTER MODEL of_# SET (keep_versions = 1, keep_jobs = 1); ann: TRAIN MODEL of_# FOR 1 ITERATION
            """)
    void theSourceOfAnUpgradedModelChanges(String name, boolean ownerSees, boolean readerSees, String changes)
            throws Exception {
        run(name, changes);
        check(
                name,
                ownerSees,
                readerSees,
                WAYS.stream().filter(way -> !way.contains("system.jobs")).toList());
    }

    @Test
    void everyTableAndFunctionIsEitherCrossedOrKnownToShowNoSource() {
        train("listed", "samples");
        String crossed = String.join(" ", WAYS) + BATCH;
        for (String listing : List.of(
                "SHOW TABLES FROM of_listed",
                "SHOW FUNCTIONS FROM weft.system",
                "SELECT table_name FROM information_schema.columns WHERE table_schema = 'system' AND column_name IN ('model', 'job_id')")) {
            assertThat(USERS.get("admin").column(listing))
                    .isNotEmpty()
                    .filteredOn(name -> !Pattern.compile("[.(]" + name + "\\b")
                            .matcher(crossed)
                            .find())
                    .isSubsetOf(Splitter.on(' ').splitToList(String.join(" ", NOT_OF_THE_SOURCE.values())));
        }
    }

    @Test
    void aRestoredViewOrModelDoesNotRunAsALaterUserOfItsOwnersName() {
        String joe = "CREATE USER joe PASSWORD '%s'; GRANT administrators TO joe".formatted(passwordOf("joe"));
        run("joes", joe);
        USERS.put("joe", cluster.connect(0, "joe", passwordOf("joe"), ""));
        run(
                "joes",
                "joe: CREATE VIEW # AS TABLE samples; joe: MODEL(of_#) samples; weft backup FOLDER; DROP VIEW #; DROP MODEL of_#; DROP USER joe");
        run("joes", joe + "; weft restore FOLDER --table #; weft restore FOLDER --model of_#");
        for (String use : List.of("TABLE #", "TRAIN MODEL of_# FOR 1 ITERATION")) {
            assertThatThrownBy(() -> run("joes", use), use).hasMessageContaining("Access Denied");
        }
        run("joes", "CREATE MODEL adopted CLONE of_#; TRAIN MODEL adopted FOR 1 ITERATION");
    }

    @Test
    void aClonesOwnerReadsThroughAViewOfItsOriginalsOwner() {
        run("lent", "CREATE TABLE #_rows AS TABLE samples; CREATE VIEW #_view AS TABLE #_rows; MODEL(#) #_view");
        run("lent", "GRANT SELECT ON #_view TO eve; GRANT SELECT ON MODEL # TO eve; eve: CREATE MODEL of_# CLONE #");
        run("lent", "CREATE OR REPLACE TABLE #_rows AS TABLE samples");
        assertThat(shows("eve", "lent", "TABLE of_#.inputs")).isTrue();

        run("lent", "REVOKE SELECT ON #_view FROM eve");
        assertThat(shows("eve", "lent", "TABLE of_#.inputs")).isFalse();
    }

    @Test
    void theAuditLogNamesTheTablesThatAModelsStatementsRead() {
        run("logged", "CREATE TABLE #_rows AS TABLE samples; CREATE VIEW #_view AS TABLE #_rows; MODEL(of_#) #_view");
        run("logged", "TRAIN MODEL of_# FOR 1 ITERATION; " + BATCH + "; ALTER MODEL of_# REFIT");
        String details =
                "SELECT detail FROM system.audit WHERE outcome = 'finished' AND statement LIKE '%of' || '_logged%'";
        Sql admin = USERS.get("admin");
        Await.until("the log has caught up", () -> admin.column(details).size() == 4);
        assertThat(admin.column(details))
                .allSatisfy(detail -> assertThat((String) detail).contains("main.logged_rows"));
    }

    private static void train(String name, String source) {
        run(
                name,
                "ann: MODEL(of_#) " + source
                        + "; ann: TRAIN MODEL of_# FOR 1 ITERATION; GRANT SELECT, SCORE ON MODEL of_# TO eve; eve: TABLE of_#.inputs");
    }

    private static void check(String name, boolean ownerSees, boolean readerSees, List<String> ways) throws Exception {
        assertThat(seenBy("ann", name, ways, ownerSees)).as("what ann sees").doesNotContainValue(!ownerSees);
        List<String> ofAReader = Stream.concat(
                        ways.stream(),
                        Stream.of("SHOW CREATE MODEL of_#", "EXPLAIN (TYPE LOGICAL) TRAIN MODEL of_# FOR 1 ITERATION"))
                .toList();
        assertThat(seenBy("eve", name, ofAReader, readerSees))
                .as("what eve sees")
                .doesNotContainValue(!readerSees);
        if (!readerSees) {
            run(name, "GRANT INSPECT ON MODEL of_# TO eve");
            assertThat(seenBy("eve", name, ofAReader, false))
                    .allSatisfy((way, seen) -> assertThat(seen)
                            .as("%s, with INSPECT", way)
                            .isEqualTo(INSPECTED.matcher(way).find()));
            run(name, "REVOKE INSPECT ON MODEL of_# FROM eve; ALTER MODEL of_# SET AUTHORIZATION eves_team");
            assertThat(seenBy("eve", name, ways, false))
                    .as("what eve sees after a handover")
                    .doesNotContainValue(true);
        }
        run(name, "DROP MODEL of_#; DROP MODEL IF EXISTS clone_by_ann; DROP MODEL IF EXISTS clone_by_eve");
    }

    private static Map<String, Boolean> seenBy(String user, String name, List<String> ways, boolean expected)
            throws Exception {
        Map<String, Boolean> seen = new TreeMap<>();
        ways.forEach(way -> seen.put(way, shows(user, name, way)));
        for (String format : List.of("safetensors", "onnx")) {
            int status = cluster.http(
                            "https",
                            cluster.port(0),
                            "GET",
                            "/weft/models/v1/%s?model=of_%s".formatted(format, name),
                            signedInAs(user))
                    .statusCode();
            assertThat(status).isIn(200, 403);
            seen.put(format, status == 200);
        }
        if (!expected) {
            seen.put(BATCH, shows(user, name, BATCH));
        }
        return seen;
    }

    private static boolean shows(String user, String name, String way) {
        String statement = way.replace("#", name).replace("@", user);
        try {
            if (way.startsWith("CREATE")) {
                USERS.get(user).run(statement);
                return true;
            }
            return !USERS.get(user).rows(statement).isEmpty();
        } catch (RuntimeException e) {
            assertThat(e).hasMessageContaining("Access Denied");
            return false;
        }
    }

    private static void run(String name, String steps) {
        for (String step : Splitter.on(';').trimResults().split(steps.replace("TO_COPY", TO_COPY))) {
            String text = spelledOut(step).replace("FOLDER", folder + "/#").replace("#", name);
            List<String> words = Splitter.on(' ').splitToList(text);
            String first = words.getFirst();
            if (first.equals("weft")) {
                cluster.weft(
                                "admin",
                                cluster.adminPassword,
                                words.get(1),
                                words.stream().skip(2).toArray(String[]::new))
                        .orThrow();
            } else if (first.endsWith(":")) {
                USERS.get(first.replace(":", "")).run(text.substring(first.length() + 1));
            } else {
                USERS.get("admin").run(text);
            }
        }
    }

    private static String spelledOut(String step) {
        return switch (step) {
            case "REFIT" -> "ann: ALTER MODEL of_# REFIT AS SELECT * FROM samples";
            case "NARROW" -> "CREATE OR REPLACE VIEW #.v AS SELECT * FROM #.t WHERE id < 20";
            case "LAKE_TABLE" ->
                "CREATE TABLE #.main.t AS SELECT id, ssn, CAST(diagnosis AS varchar) diagnosis, y FROM samples";
            default ->
                step.replaceFirst(
                        "MODEL\\((.*?)\\)",
                        "CREATE MODEL $1 WITH (label = 'y', id = 'id', embed = ARRAY['ssn'], hidden = ARRAY[], batch_size = 8) AS SELECT * FROM");
        };
    }
}
