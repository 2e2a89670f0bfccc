package dev.weft.sql.trino.admission;

import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.statement.FairQueue;
import java.time.Duration;
import java.util.function.BiFunction;

/** The kinds of statement that wait apart from each other, from the cheapest to the costliest. */
enum Lane {
    /** Reads or writes a few rows of one table. The slots outnumber the cores because writes mostly wait for disks. */
    LOOKUP("lookups", Duration.ofMillis(200), (cores, _) -> new FairQueue.Limits(4 + 4 * cores, 64, 400, 400)),

    /** Whatever else is expected to take a moment, such as a join of small tables or the scoring of a few rows. */
    LIGHT(
            "small joins and scorings",
            Duration.ofSeconds(10),
            (cores, _) -> new FairQueue.Limits(4 + 2 * cores, 4, 4, 300, waitingUsers(cores))),

    /** Scans share all nodes, and each costs the gateway a task on each, so their slots grow slowly. */
    SCAN("scans", Duration.ofSeconds(30), (cores, nodes) -> costly(8 + Math.min(nodes / 10, 4 * cores), cores)),

    /** A statement whose joins, groups or sorts will hold much memory, on no more nodes than a client may join on. */
    LARGE(
            "large joins, aggregations and sorts",
            Duration.ofMinutes(2),
            (cores, nodes) -> costly(2 + Math.min(nodes / InternalQuery.JOINING_NODES_USUAL, cores), cores));

    /** What users are told that they wait behind. */
    final String description;

    /** After this long a statement is overdue, and a bounded number of others may start beside it. */
    final Duration expected;

    /** The lane's limits, as a function of the gateway's cores and of the number of nodes that compute. */
    final BiFunction<Integer, Integer, FairQueue.Limits> limits;

    Lane(String description, Duration expected, BiFunction<Integer, Integer, FairQueue.Limits> limits) {
        this.description = description;
        this.expected = expected;
        this.limits = limits;
    }

    private static FairQueue.Limits costly(int slots, int cores) {
        return new FairQueue.Limits(slots, slots, 8, waitingUsers(cores), waitingUsers(cores));
    }

    /** Someone who has sent one statement would rather wait than be refused. But those who wait hold their plans in the gateway's heap. */
    private static int waitingUsers(int cores) {
        return Math.min(100 * cores, 300);
    }

    boolean isCostlierThan(Lane other) {
        return compareTo(other) > 0;
    }
}
