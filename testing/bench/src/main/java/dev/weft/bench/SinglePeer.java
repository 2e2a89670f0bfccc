package dev.weft.bench;

import static java.util.stream.Collectors.joining;

import dev.weft.bench.workload.Resources;
import dev.weft.cluster.base.Json;
import dev.weft.harness.Command;
import dev.weft.harness.Sql;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** One Python process that trains on the same rows as a model of ours. They are copied to it first, off the clock. */
final class SinglePeer implements AutoCloseable {
    /** A SQL expression whose values run from 0 to one less than the count. */
    record Code(String expression, long count) {}

    /**
     * The columns of the peer's examples, as SQL expressions.
     *
     * @param numbers each a number, or NULL
     */
    record Columns(Code label, List<String> numbers, List<Code> categories, List<Code> bags, List<Code> keys) {}

    /** @param auc present if there were held-out rows */
    record Report(double seconds, long iterations, double loss, Optional<Double> auc) {}

    private final Columns columns;
    private final Path examples;
    private final Optional<Path> heldOut;

    /** @param rows what stands after FROM in a query of the training rows, and likewise {@code heldOutRows} */
    SinglePeer(Sql sql, Columns columns, String rows, Optional<String> heldOutRows) {
        this.columns = columns;
        examples = copy(sql, rows);
        heldOut = heldOutRows.map(others -> copy(sql, others));
    }

    /** @param goals such as {@code --seconds=60} or {@code --iterations=100}, of which the first to be reached ends the run */
    Report runPyTorch(List<Integer> cores, int threads, List<Integer> hidden, int batch, String... goals) {
        return run(
                "single.py",
                cores,
                hidden,
                batch,
                Stream.concat(Stream.of("--threads=" + threads), Stream.of(goals))
                        .toList());
    }

    Report run(String script, List<Integer> cores, List<Integer> hidden, int batch, List<String> options) {
        List<String> words = new ArrayList<>(List.of(
                "taskset",
                "-c",
                listed(cores),
                script.equals("scikit.py") ? Peer.pythonWith("sklearn") : Peer.pythonWith("torch"),
                Resources.file("peers/" + script).toString(),
                examples.toString(),
                "--classes=" + columns.label().count(),
                "--numbers=" + columns.numbers().size(),
                "--categories=" + counts(columns.categories()),
                "--bags=" + counts(columns.bags()),
                "--keys=" + counts(columns.keys()),
                "--hidden=" + listed(hidden),
                "--batch=" + batch));
        words.addAll(options);
        heldOut.ifPresent(file -> words.add("--held-out=" + file));
        return Json.read(Peer.lastLine(Command.run(words, Map.of())), Report.class);
    }

    /** The sine and the cosine of a number of days, for cycles of so many days. */
    static List<String> waves(String days, double... cycles) {
        return Arrays.stream(cycles)
                .boxed()
                .flatMap(cycle ->
                        Stream.of("sin", "cos").map(wave -> "%s(2 * pi() * %s / %s)".formatted(wave, days, cycle)))
                .toList();
    }

    private Path copy(Sql sql, String rows) {
        List<String> words = new ArrayList<>(List.of(word(columns.label())));
        columns.numbers()
                .forEach(
                        number -> words.add("to_ieee754_32(coalesce(CAST(%s AS REAL), REAL 'NaN'))".formatted(number)));
        Stream.of(columns.categories(), columns.bags(), columns.keys())
                .flatMap(List::stream)
                .forEach(code -> words.add(word(code)));
        try (Statement statement = sql.connection().createStatement();
                ResultSet result = statement.executeQuery("SELECT %s FROM %s".formatted(joined(words), rows))) {
            Path file = Files.createTempFile("weft-bench-", ".examples");
            file.toFile().deleteOnExit();
            try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
                while (result.next()) {
                    out.write(result.getBytes(1));
                }
            }
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (SQLException e) {
            throw new Peer.Failure("its examples could not be copied: " + e.getMessage());
        }
    }

    /** A function takes at most 127 arguments, so many values are joined by halves. */
    private static String joined(List<String> words) {
        int half = words.size() / 2;
        return words.size() <= 100
                ? "concat(%s)".formatted(String.join(", ", words))
                : "concat(%s, %s)".formatted(joined(words.subList(0, half)), joined(words.subList(half, words.size())));
    }

    private static String word(Code code) {
        return "to_big_endian_32(CAST(%s AS INTEGER))".formatted(code.expression());
    }

    private static String counts(List<Code> codes) {
        return listed(codes.stream().map(Code::count).toList());
    }

    private static String listed(List<?> values) {
        return values.stream().map(String::valueOf).collect(joining(","));
    }

    @Override
    public void close() {
        examples.toFile().delete();
        heldOut.ifPresent(file -> file.toFile().delete());
    }
}
