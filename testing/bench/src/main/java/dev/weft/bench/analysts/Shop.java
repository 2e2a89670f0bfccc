package dev.weft.bench.analysts;

import dev.weft.bench.analysts.Question.Kind;
import dev.weft.harness.Sql;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/** Accounts, products and orders. Every value is a formula of its row's number, so the client knows every answer. */
final class Shop implements Crowd.Tables {
    private static final int PRODUCTS = 1000;
    private static final int BUCKET_ROWS = 16_384;
    private static final int DAYS = 50;
    private static final int BATCH_ROWS = 100;
    private static final int RECENT_BATCHES = 30;

    private final long accounts;
    private final long orders;
    private final String schema;
    private final List<List<Object>> totalsByChannel;
    private final AtomicLong nextBatch = new AtomicLong();
    private final ConcurrentSkipListSet<Long> acknowledged = new ConcurrentSkipListSet<>();

    Shop(double scale) {
        accounts = Math.max(1000, Math.round(scale * 1_000_000));
        orders = 10 * accounts;
        schema = "shop_" + accounts;
        totalsByChannel = totals(1, orders, order -> order % 4);
    }

    /** Makes the tables that are missing. */
    void prepare(Sql sql) {
        sql.execute("CREATE SCHEMA IF NOT EXISTS " + schema);
        sql.execute("""
                CREATE TABLE IF NOT EXISTS %s.accounts WITH (bucketed_by = ARRAY['account_id'], bucket_count = %d) AS
                SELECT n AS account_id, 'account ' || CAST(n AS VARCHAR) AS name, n %% 5 AS tier,
                    IF(n %% 10 <> 3, n * 7919 %% 1000003) AS balance
                FROM %s""".formatted(schema, Math.ceilDiv(accounts, BUCKET_ROWS), numbers(1, accounts)));
        sql.execute("CREATE TABLE IF NOT EXISTS %s.products AS SELECT n AS product_id, n %% 12 AS category FROM %s"
                .formatted(schema, numbers(1, PRODUCTS)));
        sql.execute("CREATE TABLE IF NOT EXISTS %s.orders AS %s".formatted(schema, orderRows(1, orders)));
        sql.execute("DELETE FROM %s.orders WHERE order_id > %d".formatted(schema, orders));
    }

    /** The name of the table that {@link #append} adds to, quoted, with a suffix such as {@code $versions}. */
    String ordersTable(String suffix) {
        return "%s.\"orders%s\"".formatted(schema, suffix);
    }

    @Override
    public Question lookup(RandomGenerator random) {
        long zipf = (long) Math.exp(random.nextDouble() * Math.log(accounts + 1.0));
        return lookup("by key", Math.min(zipf, accounts));
    }

    @Override
    public Question hottestLookup() {
        return lookup("in a burst", 1);
    }

    Question smallJoin(RandomGenerator random) {
        return smallJoin(1 + random.nextLong(orders - orders / DAYS));
    }

    @Override
    public Question scan(RandomGenerator random) {
        long first = 1 + random.nextLong(orders - orders / DAYS);
        long last = first + orders / DAYS - 1;
        return switch (random.nextInt(10)) {
            case 0 ->
                new Question(Kind.SCAN, "whole table", totalsSql("channel", "", 1, orders), totalsByChannel::equals);
            case 1 -> totalsOf("large join", "tier", "accounts USING (account_id)", first, last, n -> account(n) % 5);
            case 2, 3, 4 -> smallJoin(first);
            case 5, 6 -> recentOrders();
            default -> totalsOf("range", "channel", "", first, last, n -> n % 4);
        };
    }

    /** A batch whose outcome is unknown is never sent again, so it must appear once or not at all. */
    @Override
    public Question append() {
        long batch = nextBatch.getAndIncrement();
        return new Question(
                Kind.WRITE,
                BATCH_ROWS + " rows",
                "INSERT INTO %s.orders %s".formatted(schema, orderRows(firstOf(batch), firstOf(batch + 1) - 1)),
                _ -> acknowledged.add(batch));
    }

    private Question smallJoin(long first) {
        long last = first + orders / DAYS - 1;
        return totalsOf("small join", "category", "products USING (product_id)", first, last, n -> product(n) % 12);
    }

    private Question lookup(String shape, long key) {
        List<Object> row = Arrays.asList("account " + key, key % 5, key % 10 == 3 ? null : key * 7919 % 1000003);
        return new Question(
                Kind.LOOKUP,
                shape,
                "SELECT name, tier, balance FROM %s.accounts WHERE account_id = %d".formatted(schema, key),
                List.of(row)::equals);
    }

    /**
     * A question whose answer must show every batch that was acknowledged before it was sent, and only whole batches.
     */
    private Question recentOrders() {
        long from = Math.max(0, nextBatch.get() - RECENT_BATCHES);
        Set<Long> required = Set.copyOf(acknowledged.tailSet(from));
        String batchOfRow = "(order_id - %d) / %d".formatted(orders + 1, BATCH_ROWS);
        return new Question(
                Kind.SCAN, "newest rows", totalsSql(batchOfRow, "", firstOf(from), Long.MAX_VALUE), rows -> {
                    Set<Long> seen = new HashSet<>();
                    for (List<Object> row : rows) {
                        long batch = (Long) row.getFirst();
                        if (batch >= nextBatch.get()
                                || !seen.add(batch)
                                || !totals(firstOf(batch), firstOf(batch + 1) - 1, _ -> batch)
                                        .equals(List.of(row))) {
                            return false;
                        }
                    }
                    return seen.containsAll(required);
                });
    }

    private Question totalsOf(String shape, String key, String join, long first, long last, LongUnaryOperator keyOf) {
        return new Question(
                Kind.SCAN, shape, totalsSql(key, join, first, last), rows -> rows.equals(totals(first, last, keyOf)));
    }

    private String totalsSql(String key, String join, long first, long last) {
        return "SELECT %s, count(*), sum(amount) FROM %s.orders %s WHERE order_id BETWEEN %d AND %d GROUP BY 1 ORDER BY 1"
                .formatted(key, schema, join.isEmpty() ? "" : "JOIN " + schema + "." + join, first, last);
    }

    private static List<List<Object>> totals(long first, long last, LongUnaryOperator keyOf) {
        Map<Long, long[]> groups = new TreeMap<>();
        for (long order = first; order <= last; order++) {
            long[] group = groups.computeIfAbsent(keyOf.applyAsLong(order), _ -> new long[2]);
            group[0]++;
            group[1] += order * 48271 % 99991;
        }
        return groups.entrySet().stream()
                .map(group -> List.<Object>of(group.getKey(), group.getValue()[0], group.getValue()[1]))
                .toList();
    }

    private String orderRows(long first, long last) {
        return """
                SELECT n AS order_id, 1 + n * 69621 %% %d / (1 + n %% 97) AS account_id, 1 + n * 31 %% %d AS product_id,
                    n %% 4 AS channel, n * 48271 %% 99991 AS amount
                FROM %s""".formatted(accounts, PRODUCTS, numbers(first, last));
    }

    private long account(long order) {
        return 1 + order * 69621 % accounts / (1 + order % 97);
    }

    private static long product(long order) {
        return 1 + order * 31 % PRODUCTS;
    }

    private long firstOf(long batch) {
        return orders + 1 + batch * BATCH_ROWS;
    }

    private static String numbers(long first, long last) {
        return "TABLE(sequence(start => %d, stop => %d)) AS numbers(n)".formatted(first, last);
    }
}
