package dev.weft.acceptance.analysts;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Calls each function that the engine lists with extreme arguments, on the smallest heap, beside a job. A call may fail or run out of
 * time. {@code -Dextreme.rounds=6} tries further mixes of arguments, and takes that much longer.
 */
final class ExtremeArgumentsTest {
    private static final int ROUNDS = Integer.getInteger("extreme.rounds", 1);
    private static final String LONG_TEXT = "rpad('', 1000000, 'a(')";

    /** By the pattern of a type, its largest value, an ordinary one, and one at the other extreme. */
    private static final Map<String, List<String>> VALUES = Map.ofEntries(
            values("bigint|[A-Z]\\d?", "BIGINT '2000000000'", "BIGINT '3'", "BIGINT '-9223372036854775808'"),
            values("integer", "2000000000", "3", "-2147483647"),
            values("smallint", "SMALLINT '32767'", "SMALLINT '3'", "SMALLINT '-32768'"),
            values("tinyint", "TINYINT '127'", "TINYINT '3'", "TINYINT '-128'"),
            values("double", "1e30", "0.5e0", "1e-300"),
            values("real", "REAL '1e30'", "REAL '0.5'", "REAL '1e-30'"),
            values("decimal.*", "DECIMAL '" + "9".repeat(38) + "'", "0.5", "-1.0"),
            values("number", "NUMBER '1e9000'", "NUMBER '0.5'", "NUMBER '1e-9000'"),
            values("boolean", "true", "true", "false"),
            values("varchar\\(\\d\\)", "'a'", "'a'", "''"),
            values("varchar.*|joniregexp|codepoints", LONG_TEXT, "'second'", "''"),
            values("jsonpath", "'$' || rpad('', 100000, '.a')", "'$[0]'", "'$'"),
            values("char.*", "CAST('a' AS char(65536))", "CHAR 'a'", "CHAR ' '"),
            values("varbinary", "to_utf8(" + LONG_TEXT + ")", "X'ffffff7f'", "X''"),
            values("json", "json_parse('[' || rpad('', 999999, '{},') || '1]')", "JSON '[1]'", "JSON 'null'"),
            values("date", "DATE '5000000-01-01'", "DATE '2026-01-01'", "DATE '-5000000-01-01'"),
            values(
                    "timestamp\\(p\\)",
                    "TIMESTAMP '290000-01-01'",
                    "TIMESTAMP '2026-01-01'",
                    "TIMESTAMP '-290000-01-01'"),
            values(
                    "timestamp.*zone",
                    "TIMESTAMP '70000-01-01 00:00 UTC'",
                    "now()",
                    "TIMESTAMP '-60000-01-01 00:00 UTC'"),
            values("time\\(p\\)", "TIME '23:59:59.999999999999'", "TIME '12:00'", "TIME '00:00'"),
            values("time\\(p\\) with.*", "TIME '23:59:59+14:00'", "TIME '12:00+00:00'", "TIME '00:00-14:00'"),
            values("interval day.*", "INTERVAL '2000000000' DAY", "INTERVAL '1' DAY", "INTERVAL '0.001' SECOND"),
            values("interval year.*", "INTERVAL '2000000000' MONTH", "INTERVAL '1' MONTH", "INTERVAL '-1' MONTH"),
            values(
                    "array\\(([A-Z]\\d?|double)\\)",
                    "transform(sequence(1, 10000), x -> x * 1e30)",
                    "ARRAY[0.5e0]",
                    "ARRAY[nan()]"),
            values("array\\(varchar\\)", "repeat(rpad('', 100, 'a'), 10000)", "ARRAY['a']", "ARRAY['']"),
            values(
                    "array\\(array.*",
                    "transform(sequence(1, 2000), x -> repeat(1e30, 2000))",
                    "ARRAY[ARRAY[1e0]]",
                    "ARRAY[ARRAY[nan()]]"),
            values("array\\(row.*", "zip(sequence(1, 10000), sequence(1, 10000))", "ARRAY[(1, 1)]", "ARRAY[(0, 0)]"),
            values("map\\(K.*", "map(sequence(1, 10000), sequence(1, 10000))", "map(ARRAY[1], ARRAY[1])", "map()"),
            values(
                    "map\\(varchar.*",
                    "map(ARRAY[" + LONG_TEXT + "], ARRAY[1e300])",
                    "map(ARRAY['a'], ARRAY[1e0])",
                    "map()"),
            values(
                    "matrix",
                    "to_matrix(transform(sequence(1, 2000), x -> repeat(1e30, 2000)))",
                    "to_matrix(ARRAY[ARRAY[1e0]])",
                    "to_matrix(ARRAY[repeat(1e0, 10000)])"),
            values("color", "rgb(255, 255, 255)", "color('red')", "rgb(0, 0, 0)"),
            values("ipaddress", "IPADDRESS 'ffff::'", "IPADDRESS '10.0.0.1'", "IPADDRESS '::'"),
            same("hyperloglog", "(SELECT approx_set(1))"),
            same("setdigest", "(SELECT make_set_digest(1))"),
            same("tdigest", "(SELECT tdigest_agg(1e300))"),
            same("qdigest\\((bigint|V)\\)", "(SELECT qdigest_agg(BIGINT '2000000000'))"),
            same("qdigest\\(double\\)", "(SELECT qdigest_agg(1e300))"),
            same("qdigest\\(real\\)", "(SELECT qdigest_agg(REAL '1e30'))"),
            same("variant", "CAST(1 AS variant)"),
            same("unknown", "NULL"));

    @Test
    void noCallEndsANodeOrCostsTheJobItsAttempt() {
        try (LocalCluster cluster = LocalCluster.of(2)
                        .gateways(1)
                        .threads(1)
                        .memory("1536M")
                        .start();
                Sql sql = cluster.connect()) {
            List<String> calls = calls(sql);
            sql.execute(
                    "CREATE MODEL parity WITH (label = 'odd', hidden = ARRAY[8]) AS SELECT n, n % 2 AS odd FROM UNNEST(sequence(1, 1000)) t(n)");
            sql.execute("TRAIN MODEL parity FOR INTERVAL '1' HOUR WITH (wait = false, nodes = 2)");
            awaitProgress(sql);

            int answered = 0;
            try (Sql caller = cluster.connect()) {
                caller.execute("SET SESSION query_max_run_time = '3s'");
                caller.execute("SET SESSION retry_policy = 'NONE'");
                for (String call : calls) {
                    try {
                        caller.rows(call);
                        answered++;
                    } catch (Sql.Failure e) {
                        assertThat(cluster.nodes())
                                .as("after %s failed with %s", call, e.getMessage())
                                .allMatch(LocalNode::isRunning);
                    }
                }
            }

            assertThat(answered)
                    .as("calls that were valid, and so tested something")
                    .isGreaterThan(calls.size() / 2);
            awaitProgress(sql);
            assertThat(sql.longValue("SELECT attempt FROM system.jobs")).isEqualTo(1);
        }
    }

    /** The first round gives each argument its largest value. Later ones mix the three, and some are computed for rows. */
    private static List<String> calls(Sql sql) {
        List<String> calls = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            for (List<Object> function : sql.rows("SHOW FUNCTIONS")) {
                if (!function.get(3).equals("table")) {
                    calls.add(call(
                            (String) function.get(0),
                            split((String) function.get(2)),
                            (String) function.get(3),
                            round));
                }
            }
        }
        return calls.stream().distinct().toList();
    }

    private static String call(String name, List<String> types, String kind, int round) {
        String call = IntStream.range(0, types.size())
                .mapToObj(position -> argument(
                        types.get(position),
                        switch (round % 6) {
                            case 0, 3 -> 0;
                            case 1 -> position == 0 ? 1 : 0;
                            case 2 -> position == types.size() - 1 ? 1 : 0;
                            case 4 -> position == types.size() - 1 ? 2 : position % 2;
                            default -> 2;
                        },
                        round >= 3))
                .collect(joining(", ", "\"" + name + "\"(", ")"));
        String rows = " FROM TABLE(sequence(1, 500)) t(n)";
        return switch (kind) {
            case "aggregate" -> "SELECT count(v) FROM (SELECT " + call + " v" + rows + " GROUP BY n)";
            case "window" -> "SELECT count(v) FROM (SELECT " + call + " OVER (ORDER BY n) v" + rows + ")";
            default ->
                round >= 3
                        ? "SELECT count(" + call + ") FROM TABLE(sequence(1, 2)) t(n)"
                        : "SELECT " + call + " IS NULL";
        };
    }

    private static String argument(String type, int choice, boolean ofRow) {
        if (type.startsWith("function(")) {
            List<String> parts = split(type.substring("function(".length(), type.length() - 1));
            return IntStream.range(0, parts.size() - 1)
                            .mapToObj("p%d"::formatted)
                            .collect(joining(", ", "(", ") -> "))
                    + argument(parts.getLast(), 1, false);
        }
        Optional<List<String>> values = VALUES.entrySet().stream()
                .filter(entry -> Pattern.matches(entry.getKey(), type))
                .sorted(Map.Entry.<String, List<String>>comparingByKey().reversed())
                .map(Map.Entry::getValue)
                .findFirst();
        assertThat(values).as("values of the type %s", type).isPresent();
        return (ofRow ? "IF(n > 0, %s)" : "%s").formatted(values.orElseThrow().get(choice));
    }

    /** Splits a list of types at the commas that are outside all parentheses. */
    private static List<String> split(String types) {
        List<String> parts = new ArrayList<>();
        int depth = 0;
        int start = 0;
        for (int at = 0; at <= types.length() && !types.isEmpty(); at++) {
            char next = at < types.length() ? types.charAt(at) : ',';
            depth += next == '(' ? 1 : next == ')' ? -1 : 0;
            if (next == ',' && depth == 0) {
                parts.add(types.substring(start, at).trim());
                start = at + 1;
            }
        }
        return parts;
    }

    private static Map.Entry<String, List<String>> values(String type, String largest, String ordinary, String other) {
        return Map.entry(type, List.of(largest, ordinary, other));
    }

    private static Map.Entry<String, List<String>> same(String type, String value) {
        return values(type, value, value, value);
    }

    private static void awaitProgress(Sql sql) {
        String iteration = "SELECT coalesce(max(iteration), 0) FROM system.jobs";
        long reached = sql.longValue(iteration);
        Await.until("the job goes on", () -> sql.longValue(iteration) > reached + 1);
    }
}
