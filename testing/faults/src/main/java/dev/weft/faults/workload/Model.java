package dev.weft.faults.workload;

import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The statements about the model of one round. Round 0 is the run without faults.
 *
 * <p>A model's query takes the rows of round 0 and of its own round, but the latter are written only once its job has
 * started. So every round must train to the same bits, and one that looked at its source again after a fault would not.
 */
record Model(Table source, int round, Shape shape) {
    static final int KEPT_VERSIONS = 30;

    private static final List<String> LAYOUTS = List.of("auto", "pipeline", "grid", "data");

    String name() {
        return source.name() + "_model" + round;
    }

    Model next() {
        return new Model(source, round + 1, shape);
    }

    /** The model of another round, if this is the name of one. */
    Optional<Model> relative(String name) {
        String prefix = source.name() + "_model";
        return name.startsWith(prefix)
                ? Optional.of(new Model(source, Integer.parseInt(name.substring(prefix.length())), shape))
                : Optional.empty();
    }

    Table bulk() {
        return new Table(source.name() + "_bulk");
    }

    Statement create(long seed) {
        Design design = shape.design();
        return other("""
                CREATE MODEL IF NOT EXISTS %s WITH (label = 'label', id = 'id', batch_size = %d, seed = %d, keep_versions = %d%s) \
                AS SELECT id, signal, label%s FROM %s WHERE round IN (0, %d)%s%s""".formatted(
                        name(),
                        shape.batchSize(),
                        seed,
                        round == 0 ? 10_000 : KEPT_VERSIONS,
                        design.options() + geometry(),
                        design.keys(),
                        source.name(),
                        round,
                        shape.bulkRows() == 0 ? "" : " UNION ALL SELECT *" + design.keys() + " FROM " + bulk().name(),
                        design.program()));
    }

    private String geometry() {
        if (!shape.variesLayout()) {
            return "";
        }
        return ", geometry = '%s'"
                .formatted(round == 0 ? "skip_zeros = false" : "layout = " + LAYOUTS.get(round % LAYOUTS.size()));
    }

    Statement export(Path file) {
        return Statement.command(Ask.OTHER, name(), Call.NO_ARGUMENT, List.of("export", name(), file.toString()));
    }

    Statement importFrom(Path file) {
        return Statement.command(Ask.OTHER, name(), Call.NO_ARGUMENT, List.of("import", name(), file.toString()));
    }

    /** Makes a version that is unlike every round's random weights. No rule compares it with theirs. */
    Statement trainBriefly() {
        return other("TRAIN MODEL %s TO VERSION 2".formatted(name()));
    }

    Statement start(int nodes) {
        return new Statement(Ask.START, name(), train(nodes, false));
    }

    Statement finish(int nodes) {
        return new Statement(Ask.TRAIN, name(), train(nodes, true));
    }

    /**
     * Explains the training. No rule reads the plan, which is in the record to show what kind of training was tried.
     */
    Statement explain(int nodes) {
        return other("EXPLAIN " + train(nodes, true));
    }

    private String train(int nodes, boolean wait) {
        return "TRAIN MODEL %s TO VERSION %d WITH (commit_every = %d, nodes = %d, wait = %b)"
                .formatted(name(), shape.target(), shape.commitEvery(), nodes, wait);
    }

    /** Scans four tables in one statement, so that each must come from the same version. */
    Statement blocks(long version) {
        String asOf = asOf(version);
        String stored = Stream.of("weights", "biases", "optimizer_state")
                .map(table -> """
                SELECT version, '%s', count(*), to_hex(checksum(ROW(layer, row_offset, col_offset, to_array(block)))) \
                FROM %s.%1$s%s GROUP BY version""".formatted(table, name(), asOf))
                .collect(Collectors.joining(" UNION ALL "));
        String history = """
                SELECT max(iteration), 'history', count(*), to_hex(checksum(ROW(iteration, loss))) \
                FROM %s.history%s HAVING count(*) > 0""".formatted(name(), asOf);
        return new Statement(Ask.BLOCKS, name(), version, stored + " UNION ALL " + history);
    }

    Statement block(long version) {
        return new Statement(Ask.BLOCK, name(), version, """
                SELECT version, 'first block', 1, CAST(norm(block) AS varchar) FROM %s.weights%s \
                WHERE layer = 1 AND row_offset = 0 AND col_offset = 0""".formatted(name(), asOf(version)));
    }

    private static String asOf(long version) {
        return version == Call.NO_ARGUMENT ? "" : " FOR VERSION AS OF " + version;
    }

    Statement predict(long version) {
        return predict(source, version);
    }

    /** Every table begins with the same rows, so the answer does not depend on which is given. */
    Statement predict(Table input, long version) {
        return new Statement(Ask.PREDICT, name(), version, """
                SELECT model_version, 'predictions', count(*), to_hex(checksum(ROW(id, probabilities))) \
                FROM TABLE(predict(model => '%s', input => TABLE(SELECT id, signal%s FROM %s WHERE id < 50)%s)) GROUP BY 1""".formatted(
                        name(), shape.design().keys(), input.name(), versionArgument(version)));
    }

    /** Is plain enough for the short path. */
    Statement predictOne(Table input, long version) {
        return new Statement(Ask.PREDICT, name(), version, """
                SELECT model_version, 'first prediction', id, probabilities \
                FROM TABLE(predict(model => '%s', input => TABLE(SELECT id, signal%s FROM %s WHERE id = 1)%s))""".formatted(
                        name(), shape.design().keys(), input.name(), versionArgument(version)));
    }

    private static String versionArgument(long version) {
        return version == Call.NO_ARGUMENT ? "" : ", version => " + version;
    }

    Statement versions() {
        return new Statement(
                Ask.VERSIONS,
                name(),
                "SELECT version, fingerprint, min_copies, CAST(to_unixtime(committed_at) * 1000 AS bigint) FROM %s.versions ORDER BY 1"
                        .formatted(name()));
    }

    Statement losses() {
        return new Statement(Ask.LOSSES, name(), "SELECT iteration, loss FROM %s.history ORDER BY 1".formatted(name()));
    }

    Stream<Statement> readsOfEverything() {
        return Stream.of(versions(), blocks(Call.NO_ARGUMENT), predict(Call.NO_ARGUMENT), losses());
    }

    Statement placement() {
        return new Statement(
                Ask.PLACEMENT,
                name(),
                "SELECT version, min(cardinality(array_distinct(machines))) FROM system.placement WHERE model = '%s' GROUP BY 1"
                        .formatted(name()));
    }

    Statement files() {
        return other("SELECT DISTINCT version, file FROM system.placement WHERE model = '%s'".formatted(name()));
    }

    Statement jobs() {
        return new Statement(Ask.JOBS, name(), """
                SELECT job_id, state, stalled_because, activity, iteration, committed_version, attempt, error \
                FROM system.jobs WHERE model = '%s' ORDER BY 1""".formatted(name()));
    }

    Statement drop() {
        return new Statement(Ask.DROP, name(), "DROP MODEL IF EXISTS " + name());
    }

    /** Drops a model that no rule has seen, so that the rules still expect the next one of its name to stay. */
    Statement discard() {
        return other("DROP MODEL " + name());
    }

    private Statement other(String sql) {
        return new Statement(Ask.OTHER, name(), sql);
    }
}
