package dev.weft.bench.everyday;

import static java.util.stream.Collectors.joining;

import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * {@code predict} over many rows. The timed query also returns a sample of its scores, for ONNX Runtime to check.
 *
 * @param input a query with a column {@code id}
 * @param precision PyTorch's
 * @param tolerance how far a probability may be from that in float32
 */
record Scoring(String work, String model, String input, String precision, double tolerance) {
    private static final int COLUMNS = 100;
    private static final int SAMPLE_ROWS = 200;

    static Row wide(Site site, Peers peers) {
        String columns = IntStream.rangeClosed(1, COLUMNS)
                .mapToObj(column -> "CAST(signal[%d] AS double) AS c%d".formatted(column, column))
                .collect(joining(", "));
        Sql sql = site.sql();
        sql.execute("""
                CREATE TABLE IF NOT EXISTS wide_rows AS SELECT id, %s, label
                FROM TABLE(generate_examples(rows => 1000000, inputs => %d, classes => 2))""".formatted(columns, COLUMNS + 3));
        sql.execute("""
                CREATE MODEL IF NOT EXISTS wide WITH (label = 'label', id = 'id', task = 'classification',
                    hidden = ARRAY[128, 64], batch_size = 1024, max_bins = 0) AS SELECT * FROM wide_rows""");
        sql.execute("TRAIN MODEL wide TO VERSION 100");
        return new Scoring("`predict` over 100 columns", "wide", "SELECT * FROM wide_rows", "float32", 1e-4)
                .measure(site, peers);
    }

    static Row large(Site site, Peers peers) {
        modelOfShipments(site, "large", "optimizer = 'sgd', hidden = ARRAY" + Collections.nCopies(11, 2048));
        String day = """
                SELECT shipment_id AS id, carrier, service, weight_kg, pieces FROM shipments WHERE shipped = DATE '2026-03-03'""";
        return new Scoring("`predict` with 42 M parameters on one day", "large", day, "bfloat16", 0.03)
                .measure(site, peers);
    }

    static void modelOfShipments(Site site, String name, String options) {
        Sql sql = site.sql();
        sql.execute(
                "CREATE TABLE IF NOT EXISTS shipments AS SELECT * FROM TABLE(generate_shipments(scale => %s, seed => 7))"
                        .formatted(site.scale()));
        sql.execute("""
                CREATE MODEL IF NOT EXISTS %s WITH (label = 'was_late', batch_size = 64, %s)
                AS SELECT carrier, service, weight_kg, pieces, was_late FROM shipments""".formatted(name, options));
        sql.execute("TRAIN MODEL %s TO VERSION 1".formatted(name));
    }

    private Row measure(Site site, Peers peers) {
        Sql sql = site.sql();
        long rows = sql.longValue("SELECT count(*) FROM (%s)".formatted(input));
        String sampled = "id %% %d = 0".formatted(Math.max(1, rows / SAMPLE_ROWS));
        String query = """
                SELECT count(*), sum(probabilities[2]),
                    transform(array_sort(array_agg((id, probabilities[2])) FILTER (WHERE %s)), pair -> pair[2])
                FROM TABLE(predict(model => '%s', input => TABLE(%s)))""".formatted(sampled, model, input);
        List<List<Object>> given = new ArrayList<>();
        Times times = site.time(_ -> given.addAll(sql.rows(query)));

        Sql.Result sample = sql.run("SELECT * FROM (%s) WHERE %s ORDER BY id".formatted(input, sampled));
        Optional<Peers.Report> expected = peers.onnxRuntime(export(site, "onnx"), sample.columns(), sample.rows());
        var answers = new Answers();
        for (List<Object> answer : given) {
            answers.compare(
                    "count and sum",
                    answer.subList(0, 2),
                    List.of(rows, given.getFirst().get(1)));
            expected.ifPresent(
                    report -> answers.check("sample", areClose((List<?>) answer.getLast(), report.answers())));
        }
        return Row.beside(
                String.format(Locale.ROOT, "%s, %,d rows", work, rows),
                times,
                "PyTorch in " + precision,
                peers.pyTorch(export(site, "safetensors"), rows, precision).map(Peers.Report::times),
                answers);
    }

    private boolean areClose(List<?> ours, List<?> theirs) {
        return ours.size() == theirs.size()
                && IntStream.range(0, ours.size())
                        .allMatch(row -> Math.abs((Double) ours.get(row) - (Double) theirs.get(row)) <= tolerance);
    }

    private Path export(Site site, String format) {
        Path file = site.file(model + "." + format);
        site.weft("export", model, file.toString());
        file.toFile().deleteOnExit();
        return file;
    }
}
