package dev.weft.sql.trino.admission;

import dev.weft.sql.spi.statement.FairQueue;
import java.time.Duration;
import java.util.function.IntFunction;

/** The kinds of statement that wait apart from each other, from the cheapest to the costliest. */
enum Lane {
    /** Reads or writes a few rows of one table. The slots outnumber the cores because writes mostly wait for disks. */
    LOOKUP("lookups", Duration.ofMillis(200), cores -> new FairQueue.Limits(4 + 4 * cores, 64, 400, 400)),

    /** Whatever else is expected to take a moment, such as a join of small tables or the scoring of a few rows. */
    LIGHT("small joins and scorings", Duration.ofSeconds(10), cores -> new FairQueue.Limits(4 + 2 * cores, 4, 4, 300)),

    SCAN("scans", Duration.ofSeconds(30), _ -> new FairQueue.Limits(8, 8, 8, 100)),

    /** A statement whose joins, groups or sorts will hold much memory. */
    LARGE("large joins, aggregations and sorts", Duration.ofMinutes(2), _ -> new FairQueue.Limits(2, 2, 8, 100));

    /** What users are told that they wait behind. */
    final String description;

    /** After this long a statement is overdue, and a bounded number of others may start beside it. */
    final Duration expected;

    /** The lane's limits, as a function of the gateway's cores. */
    final IntFunction<FairQueue.Limits> limits;

    Lane(String description, Duration expected, IntFunction<FairQueue.Limits> limits) {
        this.description = description;
        this.expected = expected;
        this.limits = limits;
    }

    boolean isCostlierThan(Lane other) {
        return compareTo(other) > 0;
    }
}
