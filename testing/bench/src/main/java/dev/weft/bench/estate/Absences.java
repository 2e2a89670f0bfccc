package dev.weft.bench.estate;

import static dev.weft.bench.analysts.Report.print;

import dev.weft.bench.analysts.Client;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/** Notes which nodes were not well and when, so that a failed statement can be matched with a fault. */
final class Absences {
    /** The cluster takes a few seconds to notice a silent node. */
    private static final Duration SLACK = Duration.ofSeconds(10);

    private static final String WELL = "all well";
    private static final String SQL = """
            SELECT format('%s %s', IF(count(*) = 1, min(address), format('%d nodes of %s', count(*), rack)), health)
            FROM system.nodes WHERE health <> 'well' GROUP BY rack, health ORDER BY 1""";

    private final Client client;
    private final Records records;
    private final NavigableMap<Instant, String> changes = new ConcurrentSkipListMap<>();

    Absences(Client client, Records records) {
        this.client = client;
        this.records = records;
        changes.put(Instant.MIN, WELL);
    }

    void look() {
        List<String> unwell =
                client.rows(SQL).stream().map(row -> row.getFirst().toString()).toList();
        String state = unwell.isEmpty() ? WELL : String.join(", ", unwell);
        if (!state.equals(changes.lastEntry().getValue())) {
            Instant now = Records.time(System.nanoTime());
            changes.put(now, state);
            print("%s nodes: %s", now, state);
            records.add("absences", List.of("time", "nodes"), List.of(List.of(now, state)));
        }
    }

    /** The states that the cluster was in between two times. */
    List<String> during(Instant from, Instant to) {
        Instant first = Objects.requireNonNull(changes.floorKey(from));
        return changes.subMap(first, to.plus(SLACK)).values().stream()
                .distinct()
                .toList();
    }
}
