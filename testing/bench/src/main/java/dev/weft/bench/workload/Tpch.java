package dev.weft.bench.workload;

import static java.util.stream.Collectors.joining;

import dev.weft.harness.Sql;
import java.util.Arrays;
import java.util.List;

/** The tables and queries of TPC-H. */
public final class Tpch {
    public static final int QUERIES = 22;
    public static final List<String> TABLES =
            List.of("lineitem", "orders", "customer", "part", "partsupp", "supplier", "nation", "region");

    private Tpch() {}

    /** A query that generates a table, with the names of columns that the standard's queries use. */
    public static String rowsOf(Sql sql, String table, String scale) {
        String source = "tpch.\"sf%s\".%s".formatted(scale, table);
        String prefix = table.equals("partsupp") ? "ps_" : table.charAt(0) + "_";
        return sql.column("DESCRIBE " + source).stream()
                .map(column -> column + " AS " + prefix + column)
                .collect(joining(", ", "SELECT ", " FROM " + source));
    }

    /** The statements of a query, counted from 1. The last gives its answer. */
    public static List<String> statements(int query) {
        return Arrays.stream(Resources.text("/io/trino/tpch/queries/q" + query + ".sql")
                        .split(";\\s*\n"))
                .filter(statement -> !statement.isBlank())
                .toList();
    }
}
