package dev.weft.acceptance.tables;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws small tables, and statements over them that have one right answer and mean the same to Weft and to DuckDB. The
 * values are few, so that they often meet, and the finite doubles are halves, so that their sums are exact.
 */
final class RandomSql {
    /** The first table is the one that is written, and the last is empty. */
    static final List<String> TABLES = List.of("w", "t", "u", "v", "nothing");

    private static final List<Column> COLUMNS = List.of(
            new Column("a", Type.BIGINT),
            new Column("b", Type.BIGINT),
            new Column("d", Type.DOUBLE),
            new Column("m", Type.DECIMAL),
            new Column("s", Type.VARCHAR),
            new Column("f", Type.BOOLEAN),
            new Column("dt", Type.DATE),
            new Column("ts", Type.TIMESTAMP),
            new Column("l", Type.ARRAY));

    private static final List<String> OPERATORS = List.of("=", "<>", "<", "<=", ">", ">=");

    /** They lie at the edges of months and years, and on both sides of the day from which times are counted. */
    private static final List<String> DAYS =
            List.of("1969-12-31", "1970-01-01", "2023-12-31", "2024-01-01", "2024-01-31", "2024-02-29");

    /**
     * Where the dialects differ, a text has Weft's spelling and then DuckDB's. That takes NULLs inside rows for equal, for
     * one, so it is given the standard's definition of such a comparison.
     */
    private static final Pattern TWO_SPELLINGS = Pattern.compile("\\{([^{}|]*)\\|([^{}|]*)}");

    /** In Weft, {@code max} passes over NaN, as {@code min} does in both. */
    private static final String GREATEST_NUMBER = "{max(%1$s)|- min(- %1$s)}";

    private final Random random;
    private int aliases;

    record Statement(String forWeft, String forDuckDb) {
        private static Statement of(String text) {
            return new Statement(spelled(text, 1), spelled(text, 2));
        }

        private static String spelled(String text, int spelling) {
            Matcher choice = TWO_SPELLINGS.matcher(text);
            return choice.find() ? spelled(choice.replaceAll("$" + spelling), spelling) : text;
        }
    }

    private enum Type {
        BIGINT("bigint"),
        DOUBLE("double"),
        DECIMAL("decimal(12, 2)"),
        VARCHAR("varchar"),
        BOOLEAN("boolean"),
        DATE("date"),
        TIMESTAMP("{timestamp(3)|timestamp}"),
        ARRAY("{array(bigint)|bigint[]}");

        final String sql;

        Type(String sql) {
            this.sql = sql;
        }

        /** DuckDB takes NaN for the greatest number and a NULL in an array for the greatest element, and each for equal to itself. */
        boolean comparesAlike() {
            return this != DOUBLE && this != ARRAY;
        }
    }

    private record Column(String name, Type type) {}

    /** A row of a value of the type, and a number. */
    private record Pair(Type type, String value, String number) {
        String row() {
            return "(%s, %s)".formatted(value, number);
        }

        String equalTo(Pair other) {
            return "(%s AND %s)"
                    .formatted(
                            compared(type, value, "=", other.value), compared(Type.DOUBLE, number, "=", other.number));
        }
    }

    private record Relation(String sql, List<Column> columns) {}

    /** What an expression may use: these columns, and subqueries to the given depth. */
    private record Scope(List<Column> columns, int subqueries) {}

    RandomSql(long seed) {
        random = new Random(seed);
    }

    /** Teaches DuckDB to compare doubles as IEEE 754 does, and arrays as the standard compares rows. */
    static List<String> macrosForDuckDb() {
        List<String> macros = new ArrayList<>(List.of(
                "unsure(a, b) AS list_filter(list_zip(a, b, true), lambda pair: (pair[1] = pair[2]) IS NOT TRUE)",
                "differ(a, b) AS len(a) <> len(b) OR len(list_filter(list_zip(a, b), lambda pair: pair[1] <> pair[2])) > 0",
                "joined(a, b) AS a || b"));
        for (String operator : OPERATORS) {
            String known = "\"%2$s %1$s\"(a, b) AS CASE WHEN a IS NULL OR b IS NULL THEN NULL ";
            macros.add((known + "WHEN isnan(a) OR isnan(b) THEN '%1$s' = '<>' ELSE a %1$s b END")
                    .formatted(operator, Type.DOUBLE));
            macros.add((known + "WHEN '%1$s' IN ('=', '<>') AND differ(a, b) THEN '%1$s' = '<>'"
                            + " WHEN len(unsure(a, b)) = 0 THEN len(a) %1$s len(b)"
                            + " ELSE unsure(a, b)[1][1] %1$s unsure(a, b)[1][2] END")
                    .formatted(operator, Type.ARRAY));
        }
        return macros.stream().map(macro -> "CREATE MACRO " + macro).toList();
    }

    List<Statement> tables() {
        List<String> statements = new ArrayList<>();
        for (String table : TABLES) {
            statements.add("CREATE TABLE %s (%s)"
                    .formatted(
                            table,
                            listOf(
                                    COLUMNS.size(),
                                    at -> COLUMNS.get(at).name() + " "
                                            + COLUMNS.get(at).type().sql)));
            if (!table.equals(TABLES.getLast())) {
                statements.add("INSERT INTO %s VALUES %s".formatted(table, listOf(random.nextInt(1, 8), _ -> row())));
            }
        }
        return statements.stream().map(Statement::of).toList();
    }

    Statement query() {
        return Statement.of(
                query(Stream.generate(this::type).limit(random.nextInt(1, 4)).toList(), 2));
    }

    /** A statement that changes the first table. It adds at most three rows, and writes no value that keeps growing. */
    Statement write() {
        Scope target = new Scope(named("w", COLUMNS), 1);
        String condition = expression(Type.BOOLEAN, target, 2);
        String value = "(%s) %% 5".formatted(expression(Type.BIGINT, new Scope(target.columns(), 0), 2));
        return Statement.of(oneOf(
                () -> "DELETE FROM w WHERE " + condition,
                () -> "UPDATE w SET %s = %s WHERE %s".formatted(pick("a", "b"), value, condition),
                () -> {
                    Column column = pick(COLUMNS);
                    return "UPDATE w SET %s = %s WHERE %s"
                            .formatted(column.name(), nearby(column.type(), target), condition);
                },
                () -> "INSERT INTO w SELECT * FROM %s w WHERE %s ORDER BY %s LIMIT 3"
                        .formatted(pick("t", "u", "v"), condition, positions(COLUMNS.size())),
                () ->
                        ("MERGE INTO w USING (SELECT DISTINCT a FROM %s ORDER BY 1 LIMIT 3) x ON w.%s = x.a WHEN MATCHED AND %s THEN DELETE"
                                        + " WHEN MATCHED THEN UPDATE SET b = %s WHEN NOT MATCHED THEN INSERT (a) VALUES (x.a)")
                                .formatted(
                                        pick(TABLES),
                                        pick("a", "b"),
                                        expression(Type.BOOLEAN, new Scope(target.columns(), 0), 1),
                                        value)));
    }

    private String nearby(Type type, Scope target) {
        return type == Type.BIGINT ? constant(type) : expression(type, new Scope(target.columns(), 0), 1);
    }

    private static String positions(int count) {
        return listOf(count, at -> String.valueOf(at + 1));
    }

    /** A query whose columns are c0, c1 and so on, of the given types. */
    private String query(List<Type> types, int depth) {
        String all = positions(types.size());
        return switch (random.nextInt(depth > 0 ? 10 : 9)) {
            case 9 ->
                "(%s) %s (%s)"
                        .formatted(
                                query(types, depth - 1),
                                pick("UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"),
                                query(types, depth - 1));
            case 8 -> "%s ORDER BY %s LIMIT %d".formatted(select(types, List.of(), depth), all, random.nextInt(4));
            default -> select(types, List.of(), depth);
        };
    }

    private String select(List<Type> types, List<Column> outer, int depth) {
        Relation from = relation(depth);
        Scope rows = new Scope(from.columns(), Math.min(depth, 1));
        List<String> conditions = new ArrayList<>();
        if (chance(2)) {
            conditions.add(expression(Type.BOOLEAN, rows, 2));
        }
        if (!outer.isEmpty()) {
            conditions.add(correlation(from.columns(), outer));
        }
        String body =
                " FROM " + from.sql() + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
        return switch (random.nextInt(outer.isEmpty() ? 7 : 6)) {
            case 0, 1 -> grouped(types, from.columns(), body);
            case 2 -> "SELECT DISTINCT " + outputs(types, rows) + body;
            case 6 -> over(types, windowed(from.columns(), body));
            default -> "SELECT " + outputs(types, rows) + body;
        };
    }

    private String grouped(List<Type> types, List<Column> columns, String body) {
        List<Column> keys = Stream.generate(() -> pick(columns))
                .limit(random.nextInt(3))
                .distinct()
                .toList();
        List<Column> usable = new ArrayList<>(keys);
        types.forEach(type -> usable.add(aggregate(type, columns)));
        Column counted = aggregate(Type.BIGINT, columns);
        String names = keys.stream().map(Column::name).collect(joining(", "));
        String grouping = keys.isEmpty()
                ? " GROUP BY ()"
                : " GROUP BY "
                        + pick("%s", "%s", "%s", "%s", "ROLLUP (%s)", "CUBE (%s)")
                                .formatted(names);
        return "SELECT " + outputs(types, new Scope(usable, 0)) + body + grouping
                + (chance(4) ? " HAVING %s %s %s".formatted(counted.name(), operator(), constant(Type.BIGINT)) : "");
    }

    private Column aggregate(Type type, List<Column> columns) {
        Scope rows = new Scope(columns, 0);
        String value = expression(type, rows, 1);
        String call = switch (type) {
            case BIGINT ->
                pick(
                        "count(*)",
                        "count(%s)",
                        "count(DISTINCT %s)",
                        "sum(%s)",
                        "sum(DISTINCT %s)",
                        "min(%s)",
                        "max(%s)");
            case DOUBLE -> pick("sum(%s)", "min(%s)", GREATEST_NUMBER);
            case DECIMAL -> pick("sum(%s)", "min(%s)", "max(%s)");
            case VARCHAR, DATE, TIMESTAMP -> pick("min(%s)", "max(%s)");
            case ARRAY ->
                chance(2) ? "min(%s)" : "array_agg(%1$s ORDER BY %1$s)".formatted(column(Type.BIGINT, columns));
            case BOOLEAN -> pick("bool_or(%s)", "bool_and(%s)");
        };
        String filter = chance(5) ? " FILTER (WHERE %s)".formatted(expression(Type.BOOLEAN, rows, 1)) : "";
        return new Column(cast(call.formatted(value) + filter, type), type);
    }

    /** One window. Where the order among peers would matter, it is ordered by all that the query goes on to use. */
    private Relation windowed(List<Column> columns, String body) {
        List<Column> kept =
                Stream.generate(() -> pick(columns)).limit(3).distinct().toList();
        Scope rows = new Scope(kept, 0);
        Type type = pick(Type.BIGINT, Type.BIGINT, Type.DOUBLE);
        String value = expression(type, rows, 1);
        String partition = chance(2) ? "PARTITION BY " + pick(kept).name() : "";
        String fully = "ORDER BY "
                + kept.stream().map(column -> column.name() + direction(column)).collect(joining(", "));
        Column first = pick(kept);
        String partly = "ORDER BY " + first.name() + direction(first);
        String sum = pick("sum(%s)", "min(%s)", GREATEST_NUMBER, "count(%s)").formatted(value);
        String frame = "BETWEEN %s AND %s"
                .formatted(
                        pick("UNBOUNDED PRECEDING", "2 PRECEDING", "1 PRECEDING", "CURRENT ROW"),
                        pick("CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"));
        boolean isNumber = List.of(Type.BIGINT, Type.DOUBLE, Type.DECIMAL).contains(first.type());
        String call = oneOf(
                () -> "%s OVER (%s %s)".formatted(pick("rank()", "dense_rank()", sum), partition, partly),
                () -> "%s OVER (%s)".formatted(sum, partition),
                () -> "%s OVER (%s %s %s %s)"
                        .formatted(sum, partition, partly, isNumber ? pick("RANGE", "GROUPS") : "GROUPS", frame),
                () -> "%s OVER (%s %s ROWS %s)"
                        .formatted(
                                pick(sum, "first_value(" + value + ")", "last_value(" + value + ")"),
                                partition,
                                fully,
                                frame),
                () -> "%s OVER (%s %s)"
                        .formatted(
                                pick("row_number()", "lag(" + value + ")", "lead(" + value + ", 2)"),
                                partition,
                                fully));
        List<Column> all = Stream.concat(kept.stream(), Stream.of(new Column(cast(call, type), type)))
                .toList();
        return derived(
                "SELECT " + listOf(all.size(), at -> all.get(at).name() + " AS c" + at) + body,
                all.stream().map(Column::type).toList());
    }

    private String over(List<Type> types, Relation from) {
        Scope rows = new Scope(from.columns(), 0);
        Column last = from.columns().getLast();
        return "SELECT " + outputs(types, rows) + " FROM " + from.sql()
                + (chance(2) ? " WHERE " + compared(last.type(), last.name(), operator(), "" + random.nextInt(4)) : "");
    }

    private Relation relation(int depth) {
        Relation left = source(depth);
        if (depth == 0 || chance(2)) {
            return left;
        }
        if (chance(4)) {
            List<Type> types = List.of(Type.BIGINT, type());
            Relation right = derived(select(types, left.columns(), 0), types);
            return joined(left, pick("JOIN LATERAL", "LEFT JOIN LATERAL"), right, " ON true");
        }
        if (chance(8)) {
            String alias = "r" + aliases++;
            Relation elements = new Relation(
                    "UNNEST(%s) %s(c0)"
                            .formatted(expression(Type.ARRAY, new Scope(left.columns(), 0), random.nextInt(2)), alias),
                    List.of(new Column(alias + ".c0", Type.BIGINT)));
            return joined(left, pick("JOIN", "LEFT JOIN"), elements, " ON true");
        }
        Relation right = source(depth);
        if (chance(6)) {
            return joined(left, "CROSS JOIN", right, "");
        }
        Scope both = new Scope(joined(left, "", right, "").columns(), 0);
        String on = oneOf(
                () -> correlation(left.columns(), right.columns()),
                () -> correlation(left.columns(), right.columns()) + " AND " + expression(Type.BOOLEAN, both, 1),
                () -> expression(Type.BOOLEAN, both, 1));
        return joined(left, pick("JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"), right, " ON " + on);
    }

    private static Relation joined(Relation left, String join, Relation right, String on) {
        return new Relation(
                left.sql() + " " + join + " " + right.sql() + on,
                Stream.concat(left.columns().stream(), right.columns().stream()).toList());
    }

    private Relation source(int depth) {
        if (depth > 0 && chance(3)) {
            List<Type> types = List.of(Type.BIGINT, type());
            return derived(query(types, depth - 1), types);
        }
        String alias = "r" + aliases++;
        String table = chance(12) ? "(VALUES %s)".formatted(listOf(random.nextInt(1, 3), _ -> row())) : pick(TABLES);
        return new Relation(
                "%s %s(%s)"
                        .formatted(
                                table,
                                alias,
                                listOf(COLUMNS.size(), at -> COLUMNS.get(at).name())),
                named(alias, COLUMNS));
    }

    private Relation derived(String query, List<Type> types) {
        String alias = "r" + aliases++;
        return new Relation(
                "(%s) %s".formatted(query, alias),
                IntStream.range(0, types.size())
                        .mapToObj(at -> new Column(alias + ".c" + at, types.get(at)))
                        .toList());
    }

    private String correlation(List<Column> one, List<Column> other) {
        Type type = chance(4) ? type() : Type.BIGINT;
        return compared(type, column(type, one), chance(3) ? operator() : "=", column(type, other));
    }

    private static String compared(Type type, String left, String operator, String right) {
        return (type.comparesAlike() ? "%2$s %3$s %4$s" : "{%2$s %3$s %4$s|\"%1$s %3$s\"(%2$s, %4$s)}")
                .formatted(type, left, operator, right);
    }

    /** DuckDB is given the definition of a test, if it would compare the type in another way. */
    private static String defined(Type type, String test, String definition) {
        return type.comparesAlike() ? test : "{%s|%s}".formatted(test, definition);
    }

    private String outputs(List<Type> types, Scope scope) {
        return listOf(types.size(), at -> expression(types.get(at), scope, random.nextInt(3)) + " AS c" + at);
    }

    private String expression(Type type, Scope scope, int depth) {
        if (depth == 0) {
            return chance(5) ? constant(type) : column(type, scope.columns());
        }
        Supplier<String> same = () -> expression(type, scope, random.nextInt(depth));
        Supplier<String> test = () -> expression(Type.BOOLEAN, scope, random.nextInt(depth));
        Supplier<String> whole = () -> expression(Type.BIGINT, scope, random.nextInt(depth));
        Supplier<String> time = () -> expression(pick(Type.DATE, Type.TIMESTAMP), scope, depth - 1);
        Supplier<String> array = () -> expression(Type.ARRAY, scope, depth - 1);
        if (scope.subqueries() > 0 && chance(type == Type.BOOLEAN ? 3 : 8)) {
            return type == Type.BOOLEAN ? subqueryTest(scope) : scalarSubquery(type, scope);
        }
        // A lambda may hold neither an aggregate nor a subquery.
        if (chance(10)
                && scope.columns().stream().noneMatch(column -> column.name().contains("("))) {
            return pick("{TRY(%1$s)|%1$s}", "{transform(ARRAY[0], unused%2$d -> %1$s)[1]|%1$s}")
                    .formatted(expression(type, new Scope(scope.columns(), 0), depth), aliases++);
        }
        if (chance(type == Type.BOOLEAN ? 6 : 2)) {
            return oneOf(
                    () -> "coalesce(%s, %s)".formatted(same.get(), same.get()),
                    () -> {
                        String value = same.get();
                        String other = same.get();
                        return defined(
                                type,
                                "nullif(%s, %s)".formatted(value, other),
                                "CASE WHEN %s THEN NULL ELSE %s END"
                                        .formatted(compared(type, value, "=", other), value));
                    },
                    () -> "CASE WHEN %s THEN %s END".formatted(test.get(), same.get()),
                    () -> "CASE WHEN %s THEN %s WHEN %s THEN %s ELSE %s END"
                            .formatted(test.get(), same.get(), test.get(), same.get(), same.get()),
                    () -> "CASE %s WHEN %s THEN %s ELSE %s END"
                            .formatted(whole.get(), whole.get(), same.get(), same.get()));
        }
        return switch (type) {
            case BIGINT ->
                oneOf(
                        () -> "(%s %s %s)".formatted(same.get(), pick("+", "-", "*"), same.get()),
                        () -> pick("(%s %% 2)", "abs(%s)", "(- %s)").formatted(same.get()),
                        () -> cast(expression(pick(Type.BOOLEAN, Type.DECIMAL), scope, depth - 1), type),
                        () -> chance(2)
                                ? pick("(year(%s) - 2023)", "month(%s)", "day(%s)")
                                        .formatted(time.get())
                                : pick(
                                                "{cardinality|len}(%s)",
                                                "{element_at|list_extract}(%s, 2)", "{element_at|list_extract}(%s, -1)")
                                        .formatted(array.get()),
                        () -> pick("length(%s)", "TRY_CAST(nullif(%s, '') AS bigint)")
                                .formatted(column(Type.VARCHAR, scope.columns())));
            case DOUBLE, DECIMAL ->
                oneOf(
                        () -> cast("%s %s %s".formatted(same.get(), pick("+", "-"), same.get()), type),
                        () -> cast(whole.get(), type));
            case VARCHAR ->
                oneOf(
                        () -> pick("upper(%s)", "substr(%s, 2)", "reverse(%s)").formatted(same.get()),
                        () -> cast(whole.get(), type));
            case BOOLEAN -> chance(3) ? logic(test) : comparison(scope, depth);
            case DATE, TIMESTAMP ->
                cast(
                        oneOf(
                                time,
                                () -> "date_trunc('%s', %s)"
                                        .formatted(pick("day", "week", "month", "quarter", "year"), time.get()),
                                () -> "%s %s INTERVAL '1' %s"
                                        .formatted(time.get(), pick("+", "-"), pick("DAY", "MONTH", "YEAR"))),
                        type);
            case ARRAY ->
                oneOf(
                        () -> "ARRAY[%s]".formatted(listOf(random.nextInt(1, 3), _ -> whole.get())),
                        () -> "{concat|joined}(%s, %s)".formatted(same.get(), same.get()),
                        () -> pick(
                                        "{array_sort|list_sort}(%s)",
                                        "{reverse|list_reverse}(%s)", "{slice|list_slice}(%s, 1, 2)")
                                .formatted(same.get()),
                        () -> withLambda(same.get(), scope));
        };
    }

    private String withLambda(String array, Scope scope) {
        String element = "e" + aliases++;
        List<Column> usable = new ArrayList<>(List.of(new Column(element, Type.BIGINT)));
        scope.columns().stream().filter(column -> !column.name().contains("(")).forEach(usable::add);
        boolean filters = chance(2);
        return "{|list_}%1$s(%2$s, {%3$s ->|lambda %3$s:} %3$s %4$s %5$s)"
                .formatted(
                        filters ? "filter" : "transform",
                        array,
                        element,
                        filters ? operator() : "+",
                        expression(Type.BIGINT, new Scope(usable, 0), random.nextInt(2)));
    }

    private String logic(Supplier<String> test) {
        return chance(3)
                ? "(NOT %s)".formatted(test.get())
                : "(%s %s %s)".formatted(test.get(), pick("AND", "OR"), test.get());
    }

    private String comparison(Scope scope, int depth) {
        Type type = type();
        Supplier<String> value = () -> expression(type, scope, random.nextInt(depth));
        Supplier<String> whole = () -> expression(Type.BIGINT, scope, random.nextInt(depth));
        Supplier<String> number =
                () -> expression(pick(Type.BIGINT, Type.DOUBLE, Type.DECIMAL), scope, random.nextInt(depth));
        Supplier<String> time = () -> expression(pick(Type.DATE, Type.TIMESTAMP), scope, random.nextInt(depth));
        String not = pick("", "", "NOT ");
        return "("
                + oneOf(
                        () -> compared(type, value.get(), operator(), value.get()),
                        () -> compared(
                                Type.DOUBLE,
                                number.get(),
                                operator(),
                                chance(2) ? number.get() : constant(pick(Type.DOUBLE, Type.DECIMAL))),
                        () -> oneOf(
                                () -> compared(
                                        Type.DATE,
                                        time.get(),
                                        operator(),
                                        chance(3) ? time.get() : constant(pick(Type.DATE, Type.TIMESTAMP))),
                                () -> "year(%s) %s %s".formatted(time.get(), operator(), pick(1969, 1970, 2023, 2024))),
                        () -> "%s IS %sNULL".formatted(value.get(), not),
                        () -> "%s IS %sDISTINCT FROM %s".formatted(value.get(), not, value.get()),
                        () -> between(type, value.get(), not, value.get(), value.get()),
                        () -> inList(
                                type,
                                value.get(),
                                not,
                                Stream.generate(() -> chance(6) ? value.get() : constant(type))
                                        .limit(random.nextInt(1, 5))
                                        .toList()),
                        () -> "%s %sLIKE '%s'"
                                .formatted(
                                        expression(Type.VARCHAR, scope, depth - 1),
                                        not,
                                        pick("a%", "%b", "_", "%_b%", "1", "%")),
                        () -> {
                            Pair left = new Pair(type, value.get(), number.get());
                            Pair one = new Pair(type, constant(type), constant(Type.BIGINT));
                            Pair other = new Pair(type, value.get(), whole.get());
                            return "{%s IN (%s, %s)|%s OR %s}"
                                    .formatted(
                                            left.row(), one.row(), other.row(), left.equalTo(one), left.equalTo(other));
                        },
                        () -> {
                            Pair left = new Pair(type, value.get(), number.get());
                            Pair right = new Pair(type, value.get(), number.get());
                            return "{%s = %s|%s}".formatted(left.row(), right.row(), left.equalTo(right));
                        })
                + ")";
    }

    private static String between(Type type, String value, String not, String low, String high) {
        return defined(
                type,
                "%s %sBETWEEN %s AND %s".formatted(value, not, low, high),
                "%s(%s AND %s)".formatted(not, compared(type, value, ">=", low), compared(type, value, "<=", high)));
    }

    private static String inList(Type type, String value, String not, List<String> items) {
        return defined(
                type,
                "%s %sIN (%s)".formatted(value, not, String.join(", ", items)),
                items.stream().map(item -> compared(type, value, "=", item)).collect(joining(" OR ", not + "(", ")")));
    }

    private String subqueryTest(Scope scope) {
        Type type = type();
        Scope plain = new Scope(scope.columns(), 0);
        String value = expression(type, plain, random.nextInt(2));
        List<Column> outer = chance(2) ? scope.columns() : List.of();
        String not = pick("", "NOT ");
        String operator = operator();
        String test = compared(type, value, operator, "c0");
        String query = select(List.of(type), outer, outer.isEmpty() && chance(3) ? 1 : 0);
        return "("
                + oneOf(
                        () -> "%sEXISTS (%s)".formatted(not, query),
                        () -> defined(
                                type,
                                "%s %sIN (%s)".formatted(value, not, query),
                                not + any(compared(type, value, "=", "c0"), query)),
                        () -> chance(2)
                                ? defined(type, "%s %s ANY (%s)".formatted(value, operator, query), any(test, query))
                                : defined(
                                        type,
                                        "%s %s ALL (%s)".formatted(value, operator, query),
                                        "NOT " + any("NOT " + test, query)),
                        () -> {
                            Pair left = new Pair(type, value, column(Type.BIGINT, scope.columns()));
                            String pairs = select(List.of(type, Type.BIGINT), outer, 0);
                            return "%s({%s IN (%s)|%s})"
                                    .formatted(
                                            not,
                                            left.row(),
                                            pairs,
                                            any(left.equalTo(new Pair(type, "c0", "c1")), pairs));
                        })
                + ")";
    }

    /** Whether a test holds for any row of a query, which is NULL if it holds for none and is unknown for one. */
    private static String any(String test, String query) {
        return ("(SELECT CASE max(CASE %s WHEN true THEN 2 WHEN false THEN 0 ELSE 1 END)"
                        + " WHEN 2 THEN true WHEN 1 THEN NULL ELSE false END FROM (%s) listed)")
                .formatted(test, query);
    }

    private String scalarSubquery(Type type, Scope scope) {
        Relation from = source(0);
        return "(SELECT %s FROM %s WHERE %s GROUP BY ())"
                .formatted(
                        expression(type, new Scope(List.of(aggregate(type, from.columns())), 0), random.nextInt(2)),
                        from.sql(),
                        chance(3)
                                ? expression(Type.BOOLEAN, new Scope(from.columns(), 0), 1)
                                : correlation(from.columns(), scope.columns()));
    }

    /** A column of the type, or a constant if there is none. */
    private String column(Type type, List<Column> columns) {
        List<Column> fitting =
                columns.stream().filter(column -> column.type() == type).toList();
        return fitting.isEmpty() ? constant(type) : pick(fitting).name();
    }

    private String row() {
        return "(" + listOf(COLUMNS.size(), at -> constant(COLUMNS.get(at).type())) + ")";
    }

    private String constant(Type type) {
        String value = switch (type) {
            case BIGINT -> String.valueOf(random.nextInt(-1, 4));
            case DOUBLE -> chance(3) ? pick("'NaN'", "'NaN'", "'Infinity'", "'-Infinity'", "'-0.0'") : half();
            case DECIMAL -> half();
            case VARCHAR -> pick("''", "'a'", "'ab'", "'B'", "'1'", "'a '");
            case BOOLEAN -> String.valueOf(random.nextBoolean());
            case DATE -> "'%s'".formatted(pick(DAYS));
            case TIMESTAMP -> "'%s %s'".formatted(pick(DAYS), pick("00:00:00", "00:00:00", "12:30:00", "23:59:59.999"));
            case ARRAY -> "ARRAY[%s]".formatted(listOf(random.nextInt(3), _ -> pick("0", "1", "1", "NULL")));
        };
        return cast(chance(5) ? "NULL" : value, type);
    }

    private String half() {
        return String.valueOf(random.nextInt(-1, 6) / 2.0);
    }

    private static String cast(String value, Type type) {
        return "CAST(%s AS %s)".formatted(value, type.sql);
    }

    private static List<Column> named(String alias, List<Column> columns) {
        return columns.stream()
                .map(column -> new Column(alias + "." + column.name(), column.type()))
                .toList();
    }

    private Type type() {
        return chance(3) ? Type.BIGINT : pick(Type.values());
    }

    private String operator() {
        return pick(OPERATORS);
    }

    /** With {@code NULLS FIRST}, Weft takes NaN and a NULL in an array for the least of values. */
    private String direction(Column column) {
        return pick(" ASC", " DESC") + (column.type().comparesAlike() && chance(2) ? " NULLS FIRST" : " NULLS LAST");
    }

    private boolean chance(int oneIn) {
        return random.nextInt(oneIn) == 0;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    @SafeVarargs
    private String oneOf(Supplier<String>... choices) {
        return choices[random.nextInt(choices.length)].get();
    }

    private static String listOf(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(joining(", "));
    }
}
