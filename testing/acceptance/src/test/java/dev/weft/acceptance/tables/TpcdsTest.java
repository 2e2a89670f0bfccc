package dev.weft.acceptance.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All 99 TPC-DS queries run over stored tables, a few at a time and through every gateway. */
final class TpcdsTest {
    private static final String SCHEMA = "tpcds_stored";
    private static final Set<Integer> IN_TWO_PARTS = Set.of(14, 23, 24, 39);

    private final LocalCluster cluster = LocalCluster.shared();

    @Test
    void everyQueryRuns() throws Exception {
        try (Sql sql = cluster.connectToNewSchema(SCHEMA)) {
            Map<String, String> loads = new LinkedHashMap<>();
            for (Object table : sql.column("SHOW TABLES FROM tpcds.tiny")) {
                loads.put((String) table, "CREATE TABLE %s AS SELECT * FROM tpcds.tiny.%s".formatted(table, table));
            }
            loads.remove("dbgen_version");
            assertThat(failuresOf(loads)).isEmpty();
        }
        Map<String, String> queries = new LinkedHashMap<>();
        for (int number = 1; number <= 99; number++) {
            for (String part : IN_TWO_PARTS.contains(number) ? List.of("a", "b") : List.of("")) {
                queries.put(
                        "query " + number + part,
                        inStandardSql(
                                Resources.toString(Resources.getResource("tpcds/q" + number + part + ".sql"), UTF_8)));
            }
        }
        assertThat(failuresOf(queries)).isEmpty();
    }

    /** The texts are in Spark's dialect, which quotes names differently and takes strings for dates. */
    private static String inStandardSql(String query) {
        return query.replace('`', '"')
                .replace("c_last_review_date", "c_last_review_date_sk")
                // At this scale two divisors are zero, which gives NULL in Spark and is an error in standard SQL.
                .replace("/ sum(sum(ws_ext_sales_price))", "/ sum(nullif(sum(ws_ext_sales_price), 0))")
                .replace("cast(pmc AS", "cast(nullif(pmc, 0) AS")
                .replaceAll("(?i)interval (\\d+) days?", "INTERVAL '$1' DAY")
                .replaceAll("(?i)(?<!cast\\()('\\d{4}-\\d\\d?-\\d\\d?')(?! AS DATE)", "DATE $1");
    }

    private List<String> failuresOf(Map<String, String> statements) throws InterruptedException {
        Queue<String> names = new ConcurrentLinkedQueue<>(statements.keySet());
        List<String> failures = new CopyOnWriteArrayList<>();
        List<Thread> clients = IntStream.range(0, cluster.gateways())
                .mapToObj(gateway -> Thread.ofPlatform().start(() -> {
                    for (String name = names.poll(); name != null; name = names.poll()) {
                        try (Sql sql = cluster.connect(gateway)) {
                            sql.execute("USE weft." + SCHEMA);
                            sql.run(statements.get(name));
                        } catch (RuntimeException e) {
                            failures.add(name + ": " + e.getMessage());
                        }
                    }
                }))
                .toList();
        for (Thread client : clients) {
            client.join();
        }
        return failures;
    }
}
