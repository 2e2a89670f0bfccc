package dev.weft.executor.run;

import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;

/**
 * A program that is nothing like a network: every kind of operator, wired at random. Few lengths are in use, and the
 * batch's is one of them, so its rows also meet columns, fixed matrices and the state.
 */
final class RandomProgram {
    private record Table(String name, int rows, int cols) {}

    private final Random random;
    private final int batch;
    private final List<Integer> lengths;
    private final List<String> definitions = new ArrayList<>();
    private final List<Table> tables = new ArrayList<>();
    private final List<Table> unread = new ArrayList<>();
    /** Iterations before this one only copy the state, so that later ones can look back. */
    private final int first;

    RandomProgram(Random random) {
        this.random = random;
        this.batch = pick(List.of(1, 3, 37, 150, 600));
        this.lengths = List.of(1, pick(List.of(2, 9, 70)), pick(List.of(20, 133)), batch);
        this.first = pick(List.of(1, 1, 2, 3));
        tables.add(new Table("features[i]", batch, lengths.get(1)));
        List<Table> states = new ArrayList<>();
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            states.add(state("s" + count));
        }
        for (int count = random.nextInt(1, 25); count > 0; count--) {
            step();
        }
        states.forEach(this::update);
        unread.add(tables.getLast());
        List<String> totals = unread.stream()
                .map(table -> "SELECT sum(total(tanh(m))) AS m FROM " + table.name())
                .toList();
        definitions.add("cost[i:1...%d] AS (SELECT sum(total(m)) FROM s1[i])".formatted(first - 1));
        definitions.add(
                "cost[i:%d...] AS (SELECT sum(m) FROM (%s))".formatted(first, String.join(" UNION ALL ", totals)));
    }

    Program bind() {
        return ProgramCompiler.bind(toString(), new Signature(batch, lengths.get(1), 0, 7, Map.of()));
    }

    @Override
    public String toString() {
        return String.join(",\n", definitions) + "\nLOSS cost[i]";
    }

    private Table state(String name) {
        Table state = new Table(name, pick(lengths), pick(lengths));
        definitions.add("%s[0] AS (%s)".formatted(name, noise(state.rows(), state.cols(), "")));
        definitions.add("%1$s[i:1...%2$d] AS (SELECT r, c, m * 0.9 FROM %1$s[i-1])".formatted(name, first - 1));
        tables.add(new Table(name + "[i-1]", state.rows(), state.cols()));
        tables.add(new Table(name + pick(List.of("[0]", "[i-" + first + "]")), state.rows(), state.cols()));
        return state;
    }

    /** Some states are a plain copy of another table, and some change their rule on the way. */
    private void update(Table state) {
        Table source = any(table -> table.rows() == state.rows() && table.cols() == state.cols())
                .orElseThrow();
        String copy = "SELECT * FROM " + source.name();
        String blend = "SELECT r, c, a.m / 2 + tanh(b.m) FROM %s[i-1] a JOIN %s b USING (r, c)"
                .formatted(state.name(), source.name());
        int change = pick(List.of(first, first, 5));
        definitions.add("%s[i:%d...%d] AS (%s)".formatted(state.name(), first, change - 1, blend));
        definitions.add("%s[i:%d...] AS (%s)".formatted(state.name(), change, pick(List.of(copy, blend, blend))));
    }

    private void step() {
        Table a = any(_ -> true).orElseThrow();
        switch (random.nextInt(10)) {
            case 0, 1 -> {
                String value = pick(List.of("relu(m)", "tanh(m)", "m * 0.5", "m / i", "dropout(m, 0.3, 1)", "-m"));
                define(a.rows(), a.cols(), "SELECT r, c, %s FROM %s".formatted(value, a.name()));
            }
            case 2, 3, 4 -> combine(a);
            case 5, 6, 7 -> multiply(random.nextInt(3) == 0 ? transposed(a) : a);
            case 8 -> reduce(a);
            default -> transposed(a);
        }
    }

    private void combine(Table a) {
        Table b = any(table -> covers(table.rows(), a.rows()) && covers(table.cols(), a.cols()))
                .orElseThrow();
        String value =
                pick(List.of("a.m + b.m", "tanh(a.m * b.m)", "a.m * step(b.m)", "maximum(b.m, a.m)", "b.m - a.m"));
        String rows = b.rows() == a.rows() ? "a.r = b.r" : "1 = 1";
        String cols = b.cols() == a.cols() ? "a.c = b.c" : "1 = 1";
        define(
                a.rows(),
                a.cols(),
                "SELECT a.r, a.c, %s FROM %s a JOIN %s b ON %s AND %s"
                        .formatted(value, a.name(), b.name(), rows, cols));
    }

    /** A single row or column is repeated, unless it may be a batch of one. */
    private boolean covers(int length, int other) {
        return length == other || (length == 1 && batch > 1);
    }

    private void multiply(Table a) {
        int cols = pick(lengths);
        Table b = any(table -> table.rows() == a.cols() || table.cols() == a.cols())
                .filter(_ -> random.nextInt(6) > 0)
                .map(table -> table.rows() == a.cols() ? table : transposed(table))
                .orElseGet(() -> define(a.cols(), cols, noise(a.cols(), cols, pick(List.of("", " + i")))));
        Table product = define(
                a.rows(),
                b.cols(),
                "SELECT a.r, b.c, sum(matmul(a.m, b.m)) FROM %s a JOIN %s b ON a.c = b.r GROUP BY a.r, b.c"
                        .formatted(a.name(), b.name()));
        if (random.nextBoolean()) {
            define(a.rows(), b.cols(), "SELECT r, c, tanh(m / 8) FROM " + product.name());
        }
    }

    private void reduce(Table a) {
        String fold = pick(List.of("sum(%s_sums(m))", "max(%s_maxima(m))"));
        if (random.nextBoolean()) {
            define(a.rows(), 1, "SELECT r, 0 AS c, %s FROM %s GROUP BY r".formatted(fold.formatted("row"), a.name()));
        } else {
            define(1, a.cols(), "SELECT 0 AS r, c, %s FROM %s GROUP BY c".formatted(fold.formatted("col"), a.name()));
        }
    }

    private Table transposed(Table a) {
        return define(a.cols(), a.rows(), "SELECT c AS r, r AS c, transpose(m) FROM " + a.name());
    }

    private String noise(int rows, int cols, String drift) {
        return "SELECT * FROM TABLE(random_blocks(%d, %d, stream => %d%s, scale => 0.3))"
                .formatted(rows, cols, definitions.size(), drift);
    }

    private Table define(int rows, int cols, String query) {
        String name = "t" + definitions.size();
        definitions.add("%s[i:%d...] AS (%s)".formatted(name, first, query));
        unread.removeIf(table -> query.contains(table.name()));
        tables.add(new Table(name + "[i]", rows, cols));
        unread.add(tables.getLast());
        return tables.getLast();
    }

    /** Picks a table that fits. It is often the latest, so that chains grow long. */
    private Optional<Table> any(Predicate<Table> fits) {
        List<Table> fitting = tables.stream().filter(fits).toList();
        return fitting.isEmpty()
                ? Optional.empty()
                : Optional.of(random.nextInt(3) == 0 ? fitting.getLast() : pick(fitting));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
