package dev.weft.acceptance.tables;

import static java.util.stream.Collectors.joining;

import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A statement of views, {@code WITH} queries and recursions that read each other, and its right rows. Those are found one small query at a
 * time, with the rows of its inputs written out. Each relation has the bigints k, v and w, and no query leaves a tie to chance.
 */
final class RandomStatement {
    /** Its recursions end within this many steps. */
    static final int DEPTH = 3;

    /** Each reads {@code $a}, and may read {@code $b}. */
    private static final List<String> QUERIES = List.of(
            "SELECT k, k, w FROM $a x",
            "SELECT v, w, v FROM $a x WHERE k % 3 <> 1",
            "SELECT k + 1, k + 1, BIGINT '7' FROM $a x",
            "SELECT k, k, v FROM $a x ORDER BY w DESC, x.k, v LIMIT 3",
            "SELECT w, v, k FROM $a x ORDER BY 1, 2, 3 OFFSET 1 LIMIT 4",
            "SELECT k, v, row_number() OVER (PARTITION BY k ORDER BY v) FROM $a x",
            "SELECT k, sum(v) OVER (PARTITION BY w), rank() OVER (ORDER BY v) FROM $a x",
            "SELECT k, max_by(v, v), max_by(v, v) FROM $a x GROUP BY k",
            "SELECT count(*), min_by(w, w), sum(v) FROM $a x",
            "SELECT DISTINCT k % 2, v % 2, w % 2 FROM $a x",
            "SELECT x.k, y.v, y.w FROM $a x JOIN $b y ON x.v = y.k ORDER BY 1, 2, 3 LIMIT 9",
            "SELECT DISTINCT x.k, x.k, y.w FROM $a x LEFT JOIN $b y ON x.k = y.v AND y.w > 2",
            "SELECT k, v, w FROM $a x WHERE k = 1 UNION ALL SELECT w, w, k FROM $b y WHERE v > 2",
            "SELECT k, v, w FROM $a x EXCEPT SELECT k, w, v FROM $b y",
            "SELECT k, v, w FROM $a x WHERE v IN (SELECT k FROM $b y)",
            "SELECT k, (SELECT max(y.w) FROM $b y WHERE y.k = x.v), w FROM $a x",
            "SELECT k, v, m FROM $a x LEFT JOIN LATERAL (SELECT count(*) AS m FROM $b y WHERE y.v = x.k) l ON true",
            "SELECT k, try(v / (k - 1)), w FROM $a x");

    /** Each reads the last step as {@code $a}, and may read {@code $b}. They hand on the step's number. */
    private static final List<String> STEPS = List.of(
            "SELECT v, w, k, n FROM $a x",
            "SELECT v + 1, v + 1, k, n FROM $a x ORDER BY v, k LIMIT 2",
            "SELECT w, w, row_number() OVER (ORDER BY w), n FROM $a x",
            "SELECT k + 1, max_by(v, v), count(*), n FROM $a x GROUP BY k, n",
            "SELECT y.v, y.w, x.k, n FROM $a x JOIN $b y ON y.k = x.v ORDER BY 1, 2, 3 LIMIT 4");

    private record Named(String name, List<List<Object>> rows) {
        String values() {
            return RandomStatement.values(rows, List.of("k", "v", "w"));
        }
    }

    private final Random random;
    private final String prefix;
    private final List<Sql> users;
    private final List<Named> stored = new ArrayList<>();
    private final List<Named> all = new ArrayList<>();
    private final List<String> definitions = new ArrayList<>();
    private final String text;
    private final List<List<Object>> rows;

    /** @param users take turns to make its views. They must see a table {@code facts} */
    RandomStatement(long seed, List<Sql> users) {
        this.random = new Random(new Random(seed).nextLong());
        this.prefix = "q" + seed + "_";
        this.users = users;
        stored.add(new Named("facts", run("TABLE facts")));
        all.addAll(stored);
        for (int views = random.nextInt(3); views > 0; views--) {
            addView();
        }
        for (int queries = 1 + random.nextInt(2); queries > 0; queries--) {
            addWithQuery();
        }
        if (random.nextBoolean()) {
            addRecursion();
        }
        String last = "SELECT k, v, w FROM $a x UNION ALL (%s)"
                .formatted(pick(QUERIES).replace("$a", "$b"));
        Named other = pick(all);
        text = "WITH RECURSIVE %s %s"
                .formatted(
                        String.join(", ", definitions), fill(last, all.getLast().name(), other.name()));
        rows = run(fill(last, all.getLast().values(), other.values()));
    }

    String text() {
        return text;
    }

    List<List<Object>> rows() {
        return rows;
    }

    void dropViews() {
        stored.stream().skip(1).forEach(view -> users.getFirst().execute("DROP VIEW " + view.name()));
    }

    private void addView() {
        String query = addQuery();
        pick(users)
                .execute("CREATE VIEW %s SECURITY %s AS %s"
                        .formatted(all.getLast().name(), pick(List.of("INVOKER", "DEFINER")), query));
        stored.add(all.getLast());
    }

    private void addWithQuery() {
        String query = addQuery();
        definitions.add("%s(k, v, w) AS (%s)".formatted(all.getLast().name(), query));
    }

    private String addQuery() {
        String query = pick(QUERIES);
        Named first = pick(all);
        Named second = pick(all);
        all.add(new Named(prefix + all.size(), run(fill(query, first.values(), second.values()))));
        return selecting("k, v, w", "k, v, w", fill(query, first.name(), second.name()));
    }

    private void addRecursion() {
        String name = prefix + all.size();
        String anchor = "SELECT k, v, w, BIGINT '1' FROM (%s) t(k, v, w)".formatted(pick(QUERIES));
        String step = pick(STEPS);
        String where = " WHERE n < " + DEPTH;
        Named facts = stored.getFirst();
        Named other = pick(all);
        List<List<Object>> found = new ArrayList<>();
        List<List<Object>> added = run(fill(anchor, facts.values(), other.values()));
        while (!added.isEmpty()) {
            added.forEach(row -> found.add(row.subList(0, 3)));
            added = run("SELECT k, v, w, n + 1 FROM (%s) t(k, v, w, n)%s"
                    .formatted(fill(step, values(added, List.of("k", "v", "w", "n")), other.values()), where));
        }
        definitions.add("%s(k, v, w, n) AS (%s UNION ALL %s%s)"
                .formatted(
                        name,
                        fill(anchor, facts.name(), other.name()),
                        selecting("k, v, w, n + 1", "k, v, w, n", fill(step, name, other.name())),
                        where));
        all.add(new Named(name, found));
    }

    /** Reads a query either as a subquery or through an inner {@code WITH}. */
    private String selecting(String outputs, String columns, String query) {
        return random.nextBoolean()
                ? "SELECT %s FROM (%s) t(%s)".formatted(outputs, query, columns)
                : "SELECT %s FROM (WITH t(%s) AS (%s) TABLE t)".formatted(outputs, columns, query);
    }

    private static String fill(String query, String first, String second) {
        return query.replace("$a", first).replace("$b", second);
    }

    /** Not {@code VALUES}, which cannot be empty, and which the optimizer would evaluate by rules of its own. */
    private static String values(List<List<Object>> rows, List<String> columns) {
        return "(SELECT * FROM UNNEST(CAST(JSON '%s' AS array(row(%s)))))"
                .formatted(
                        rows, columns.stream().map(column -> column + " bigint").collect(joining(", ")));
    }

    private List<List<Object>> run(String query) {
        return users.getFirst().rows(query);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
