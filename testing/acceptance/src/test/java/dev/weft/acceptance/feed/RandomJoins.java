package dev.weft.acceptance.feed;

import java.util.List;
import java.util.Random;

/** Makes up sources over shipments, their readings and their customers. Keys are texts, and some are NULL, repeated or without a partner. */
final class RandomJoins {
    static final List<String> TABLES = List.of("""
            CREATE TABLE shipments WITH (bucketed_by = ARRAY['customer'], bucket_count = 3) AS
            SELECT IF(n % 401 > 0, to_base(IF(n % 7 = 0, n - 1, n) * 7919, 36)) AS id, n % 5003 AS customer, n / 100 AS day, sin(n) AS x,
                n * 31 % 23 = 0 AS late, IF(n % 50 > 0 OR n % 7 = 0, CAST(n % 3 AS varchar), 'n/a') AS code, CAST(ARRAY[n % 11, cos(n)] AS array(real)) AS v
            FROM TABLE(sequence(1, 12000)) t(n)""", """
            CREATE TABLE readings WITH (bucketed_by = ARRAY['t'], bucket_count = 3) AS
            SELECT IF(n % 997 > 0, to_base((n % 12500 + 200) * 7919, 36)) AS id, (n % 12500 + 200) / 100 AS day, n % 89 AS t
            FROM TABLE(sequence(1, 30000)) t(n) WHERE (n % 12500 + 200) % 50 > 0""", """
            CREATE TABLE customers AS SELECT n AS customer, cos(n) AS size FROM TABLE(sequence(100, 5100)) t(n)""");

    private static final String OF_SHIPMENT = "(SELECT id, avg(t) AS t FROM readings GROUP BY id)";

    private final Random random;

    RandomJoins(long seed) {
        random = new Random(seed);
    }

    /** The options and the query of a model. The number chooses how the readings are joined. */
    String model(int number) {
        String shipments = any(
                "shipments",
                "shipments",
                "(SELECT * FROM shipments WHERE x > -0.9)",
                "(SELECT * FROM shipments WHERE day < 70 UNION ALL SELECT * FROM shipments WHERE day >= 60)",
                "(SELECT id, customer, day, x + count(*) OVER (PARTITION BY id) AS x, late FROM shipments)",
                "(SELECT id, customer, day, coalesce(lag(x) OVER (PARTITION BY customer ORDER BY day), x) AS x, late FROM shipments)");
        String join = any("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
        String[] joins = {
            "SELECT id, customer, day, x, t, late FROM $s s $join %s r USING (id)".formatted(OF_SHIPMENT),
            "SELECT s.id, customer, day, x, t, late FROM %s r $join $s s ON r.id = s.id".formatted(OF_SHIPMENT),
            "SELECT s.id, customer, s.day, x, max(t) AS t, late FROM $s s $join readings r ON r.id = s.id AND r.day = s.day GROUP BY 1, 2, 3, 4, 6",
            "SELECT s.id, customer, s.day, x, t, late FROM $s s $join readings r ON r.id = s.id AND t > 20",
            "SELECT id, customer, day, x, (SELECT count(*) FROM readings r WHERE r.id = s.id) AS t, late FROM $s s",
            "SELECT r.id, customer, s.day, x, t, late FROM $s s $join (SELECT *, rank() OVER (PARTITION BY id ORDER BY t) AS place FROM readings) r ON r.id = s.id AND place = 1",
            "SELECT id, customer, day, x, t, coalesce(t, 0) > 70 AS late FROM $s s $join %s r USING (id) WHERE id IS NULL OR id NOT IN (SELECT id FROM readings WHERE t = 5 AND id > '')"
                    .formatted(OF_SHIPMENT)
        };
        String joined = joins[number % joins.length].replace("$s", shipments).replace("$join", join);
        String source = any(
                "SELECT id, day, x, t, late FROM (%s)",
                "SELECT id, day, x, t, size, late FROM (%s) LEFT JOIN customers USING (customer)",
                "SELECT id, day, x, t, size, late FROM customers JOIN (%s) USING (customer)",
                "SELECT upper(id) AS id, day, x, t, late FROM (%s) WHERE t IS NULL OR t < 80");
        return "%s%s) AS %s"
                .formatted(
                        any(", id = 'id'", ", id = 'id'", ", id = 'id'", ", embed = ARRAY['id']"),
                        any("", ", holdout = 0.2, holdout_rows = 200", ", holdout = 'day > 100', holdout_rows = 200"),
                        source.formatted(joined));
    }

    /** The same with weights that may be NULL or 0. Some have a tail that a sample would miss, and some a factor that they are divided by. */
    String weightedModel(int number) {
        String[] weights = {
            "IF(x > 0.99999, 2000, IF(x > 0.99, 30, nullif(day % 4, 3)))",
            "1e-30 * IF(x < -0.99, 16, 1 + day % 3)",
            "1 / (1.0001 - x)"
        };
        return any("", ", class_weights = MAP(ARRAY[true], ARRAY[5])") + ", sample_weight = 'w'"
                + model(number)
                        .replace("embed = ARRAY['id']", "id = 'id'")
                        .replaceFirst(
                                "id, day, x, t", "id, %s AS w, day, x, t".formatted(weights[number % weights.length]));
    }

    private String any(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
