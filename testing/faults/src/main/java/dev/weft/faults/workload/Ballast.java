package dev.weft.faults.workload;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.harness.Await;
import java.time.Duration;

/** A table that never changes, and is large enough that its files move to the nodes that are added. */
final class Ballast {
    private static final int ROWS = 600_000;
    private static final Duration PAUSE = Duration.ofSeconds(3);

    private final Crew crew;
    private final Table table;

    Ballast(Crew crew, Table table) {
        this.crew = crew;
        this.table = table;
    }

    void start() {
        Client owner = crew.client(Call.REFERENCE);
        owner.demand(new Statement(Ask.OTHER, table.name(), """
                CREATE TABLE %s WITH (bucketed_by = ARRAY['id'], bucket_count = 32) AS SELECT id, signal \
                FROM TABLE(generate_examples(rows => %d, inputs => 35, classes => 7))""".formatted(table.name(), ROWS)));
        owner.demand(checksum());
        owner.demand(shares());
        Client reader = crew.client("ballast-analyst");
        crew.repeat(PAUSE, () -> reader.send(checksum()));
    }

    /** Waits until every node that stores files has some of the table, reads it once more, and drops it. */
    void finish() {
        Client client = crew.client(Call.LAST);
        int nodes = client.insist(new Statement(Ask.OTHER, "nodes", "SELECT 1 FROM system.nodes WHERE computes"))
                .rows()
                .size();
        Await.until(
                "old files have moved to every node",
                () -> client.insist(shares()).rows().size() == nodes);
        client.insist(checksum());
        client.insist(table.drop());
    }

    private Statement checksum() {
        return new Statement(
                Ask.CHECKSUM, table.name(), "SELECT count(*), to_hex(checksum((id, signal))) FROM " + table.name());
    }

    private Statement shares() {
        return new Statement(
                Ask.SHARES,
                table.name(),
                "SELECT node, sum(bytes) FROM \"%s$files\", UNNEST(nodes) t(node) GROUP BY node ORDER BY node"
                        .formatted(table.name()));
    }
}
