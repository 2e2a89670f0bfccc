package dev.weft.bench.workload;

import dev.weft.harness.Sql;
import java.util.List;

/**
 * The tables and the model of the {@code freight} workload: a join of four tables, with categories, times and two keys.
 *
 * @param millions how many millions of shipments there are
 */
public record Freight(double millions, long customers, long lanes, long seed) {
    public static final List<String> TABLES = List.of("shipments", "sensors", "customers", "lanes");
    public static final List<Integer> HIDDEN = List.of(1024, 512, 256);
    public static final int BATCH = 4096;
    public static final int EMBEDDING_SIZE = 32;
    public static final String TRAINED = "freight_examples WHERE shipment_id % 100 <> 0";
    public static final String HELD_OUT = "freight_examples WHERE shipment_id % 100 = 0";

    /** Each customer and each lane has a risk of its own, which only an embedding can learn. */
    private static final double KEY_RISK = 0.7;

    private static final String EXAMPLES = """
            CREATE OR REPLACE VIEW freight_examples AS
            SELECT shipment_id, shipped_at, customer_id, lane_id, carrier, service, weight_kg, pieces, segment, city, since,
                origin, destination, mode, distance_km, temperature_c, humidity_pct, shock_g, was_late
            FROM freight_shipments
            JOIN freight_customers USING (customer_id)
            JOIN freight_lanes USING (lane_id)
            JOIN (SELECT shipment_id, avg(temperature_c) AS temperature_c, avg(humidity_pct) AS humidity_pct, max(shock_g) AS shock_g
                  FROM freight_sensors GROUP BY shipment_id) USING (shipment_id)""";

    /** Makes the four tables, and the view {@code freight_examples} that joins them. */
    public long makeTables(Sql sql) {
        for (String table : TABLES) {
            sql.execute("CREATE OR REPLACE TABLE freight_%s AS SELECT * FROM %s".formatted(table, generated(table)));
        }
        return sql.execute(EXAMPLES);
    }

    /** The call of the table function that makes the rows of one of the four tables. */
    public String generated(String table) {
        return "TABLE(generate_%s(scale => %s, seed => %d, customers => %d, lanes => %d, key_risk => %s))"
                .formatted(table, millions, seed, customers, lanes, KEY_RISK);
    }

    /** Creates the model {@code freight}, with any further options such as {@code holdout = 0.01}. */
    public long createModel(Sql sql, String... options) {
        return sql.execute("""
                CREATE OR REPLACE MODEL freight WITH (label = 'was_late', id = 'shipment_id', hidden = ARRAY%s, batch_size = %d,
                    embed = ARRAY['customer_id', 'lane_id'], embedding_size = %d, max_bins = 0, seed = %d%s)
                AS SELECT * FROM %s""".formatted(
                        HIDDEN,
                        BATCH,
                        EMBEDDING_SIZE,
                        seed,
                        options.length == 0 ? "" : ", " + String.join(", ", options),
                        TRAINED));
    }
}
