package dev.weft.acceptance.feed;

import java.util.List;

/**
 * A kind of column that encodings get wrong, and what it adds to a label. The expressions are SQL over the row's number {@code i}
 * and over {@code $}, which is spread evenly from 0 to 1.
 *
 * @param effect has a mean of about 0, and a deviation of about 1 unless it is 0
 * @param unseen values that training never has, and that must count as a usual one
 * @param wild values far beyond all others
 */
record AwkwardColumn(String name, String value, String effect, List<String> unseen, List<String> wild) {
    private static final String LINE = "($ - 0.5) * 3.5";
    private static final List<String> NULL = List.of("NULL");
    private static final List<String> ABSURD = List.of("1e12", "-1e300");
    private static final List<String> NONE = List.of();

    static final List<AwkwardColumn> ALL = List.of(
            new AwkwardColumn("seconds", "1.7e9 + 200 * $", LINE, NULL, ABSURD),
            new AwkwardColumn("tiny", "$ * 1e-15", LINE, NULL, ABSURD),
            new AwkwardColumn(
                    "mistyped", "CASE i WHEN 77 THEN 1e12 WHEN 78 THEN -1e300 ELSE $ END", LINE, NULL, ABSURD),
            new AwkwardColumn("skewed", "-ln($)", "-ln($) - 1", NULL, List.of("-1e9")),
            new AwkwardColumn("rare_flag", "IF($ < 0.01, 1, 0)", "IF($ < 0.01, 5, 0)", NULL, List.of("-1e9")),
            new AwkwardColumn("absent", "IF($ > 0.2, sin(i))", "IF($ > 0.2, -0.5, 2)", NONE, ABSURD),
            new AwkwardColumn("constant", "2026", "0", List.of("2027", "NULL"), NONE),
            new AwkwardColumn("rounded", "($ + 0.1e0) - $", "0", List.of("0.2"), NONE),
            new AwkwardColumn("residue", "($ * 1000 + 0.1e0) - $ * 1000 - 0.1e0", "0", List.of("5"), NONE),
            new AwkwardColumn("once", "IF(i = 5, 1, 0)", "0", List.of("1"), NONE),
            new AwkwardColumn("never", "CAST(NULL AS double)", "0", List.of("20"), NONE),
            new AwkwardColumn("embedded_never", "CAST(NULL AS bigint)", "0", List.of("7"), NONE),
            new AwkwardColumn("truth", "$ >= 0.5", zigzag(2), NULL, NONE),
            new AwkwardColumn("category", text(10), zigzag(10), List.of("'new'", "NULL"), NONE),
            new AwkwardColumn(
                    "cancelled",
                    "IF($ > 0.1, %s)".formatted(text(10)),
                    "IF($ > 0.1, -0.33, 3)",
                    List.of("'new'"),
                    NONE),
            new AwkwardColumn("region", "IF(i = 5, 'us', 'eu')", "0", List.of("'us'", "'new'", "NULL"), NONE),
            new AwkwardColumn("keys", text(300), zigzag(300), List.of("'new'", "NULL"), NONE),
            new AwkwardColumn(
                    "tags",
                    "ARRAY[%s, 'any', format('z%%d', i %% 3)]".formatted(text(20)),
                    zigzag(20),
                    List.of("ARRAY['new']", "NULL"),
                    List.of("repeat('v1', 5000)", "repeat('new', 5000)")),
            new AwkwardColumn(
                    "amounts",
                    "MAP(ARRAY['road', 'rail', 'fee'], ARRAY[3e4 + $ * 4e4, 1e-3 * (2 + sin(i)), 5])",
                    LINE,
                    List.of("NULL", "MAP(ARRAY['fee', 'new'], ARRAY[500, 1e9])"),
                    List.of("MAP(ARRAY['road'], ARRAY[1e15])")),
            new AwkwardColumn(
                    "sparse",
                    "MAP(ARRAY[format('m%d', i % 4)], ARRAY[$ * 5e4])",
                    LINE,
                    NULL,
                    List.of("MAP(ARRAY['m1'], ARRAY[1e15])")),
            new AwkwardColumn(
                    "embedded_tags",
                    "ARRAY[%s, 100 + i %% 3]".formatted(bin(50)),
                    zigzag(50),
                    List.of("ARRAY[999]", "NULL"),
                    List.of("repeat(1, 5000)")),
            new AwkwardColumn(
                    "embedded_amounts",
                    "MAP(ARRAY[%s], ARRAY[5e4 + 1e3 * sin(i)])".formatted(bin(20)),
                    zigzag(20),
                    List.of("MAP(ARRAY[999], ARRAY[5e4])", "NULL"),
                    List.of("MAP(ARRAY[1], ARRAY[1e15])")),
            new AwkwardColumn(
                    "vector",
                    "ARRAY[IF(i = 9, 1e9, $ * 100), 7, IF(i % 9 > 0, sin(i))]",
                    LINE,
                    List.of("NULL", "ARRAY[50e0, 900, 0]"),
                    List.of("ARRAY[1e20, 7, 0]")),
            new AwkwardColumn(
                    "weekday",
                    "date_add('day', %s, DATE '2026-01-05')".formatted(bin(70)),
                    "IF(%s %% 7 > 4, 1.6, -0.64)".formatted(bin(70)),
                    NULL,
                    NONE),
            new AwkwardColumn(
                    "mondays",
                    "date_add('week', %s, TIMESTAMP '2026-01-05 09:00:00')".formatted(bin(10)),
                    "0",
                    List.of("TIMESTAMP '2026-06-04 21:30:00'", "NULL"),
                    NONE),
            new AwkwardColumn(
                    "office_hours",
                    "TIME '08:00:00' + %s * INTERVAL '1' MINUTE".formatted(bin(480)),
                    LINE,
                    NULL,
                    List.of("TIME '23:00:00'")));

    private static String bin(int bins) {
        return "CAST(floor($ * %d) AS bigint)".formatted(bins);
    }

    private static String text(int values) {
        return "'v' || CAST(%s AS varchar)".formatted(bin(values));
    }

    private static String zigzag(int bins) {
        return "%s %% 2 * 2 - 1".formatted(bin(bins));
    }

    boolean isEmbedded() {
        return name.startsWith("embedded");
    }

    @Override
    public String toString() {
        return name;
    }
}
