package dev.weft.sql.spi.query;

import io.trino.spi.statistics.DoubleRange;
import java.util.Map;

/**
 * What the optimizer expects of a query.
 *
 * @param scannedBytes the values that it reads, from the files that it cannot skip
 * @param heldBytes the values that its joins, aggregations, windows and sorts keep, on all nodes together
 * @param outerSides how many sides of its joins keep the rows that have no partner
 * @param wholeNumbers the bounds of those of its columns that are whole numbers, where they are known. They may be wrong
 * @param divisible the bytes that it reads of each of some stored tables, such that its rows for any parts of their files add up to the whole
 */
public record QueryEstimate(
        double scannedBytes,
        double heldBytes,
        int outerSides,
        Map<String, DoubleRange> wholeNumbers,
        Map<String, Double> divisible) {}
