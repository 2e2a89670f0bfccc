package dev.weft.training.input.spool;

import dev.weft.training.input.SamplingForecast;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;

/**
 * Predicts the scans of a run from the sizes of its source. The constants are nanoseconds of one core, fitted to the benchmarks. Sizes
 * cannot show what a query's joins and expressions cost, so a source that took longer when its model was created is expected to do so again.
 *
 * @param storedRows of all the tables that the source reads
 * @param surveyCoreSeconds what the scan of {@code CREATE MODEL} took, or 0
 * @param cores of all the nodes that scan
 */
record SamplingCosts(SpoolLimits limits, long storedRows, double surveyCoreSeconds, int cores) {
    /** What a scan may take to compile its code on nodes that have just started, which says nothing of its source. */
    static final double SECONDS_OF_A_COLD_START = 2;

    /** Planning the query, starting its tasks, and collecting and syncing what they have drawn. */
    private static final double SECONDS_PER_SCAN = 0.25;

    private static final double NANOS_PER_VALUE_SCANNED = 20;
    private static final double NANOS_PER_OTHER_STORED_ROW = 600;
    private static final double NANOS_PER_VECTOR_BYTE_SCANNED = 1.5;
    private static final double NANOS_PER_VALUE_SPOOLED = 25;
    private static final double NANOS_PER_BYTE_SPOOLED = 4;

    /** A join reads one side after the other, and a scan ends with its slowest split, so not all cores are busy throughout. */
    private static final double CORES_BUSY = 0.6;

    /** A table is read by one thread for about this many bytes. */
    private static final double BYTES_PER_THREAD = 32e6;

    /** @param examples how many the run reads, over all its passes */
    SamplingForecast forecast(long examples) {
        if (examples == 0) {
            return new SamplingForecast(limits.rows(), 0, 0, 0, 0);
        }
        long first = drawn(Math.min(examples, limits.rowsMax(true)));
        long later = drawn(Math.min(examples, limits.rowsMax(false)));
        long laterScans = servesEveryPass(first) || first >= examples
                ? 0
                : servesEveryPass(later) ? 1 : Math.ceilDiv(examples - first, later);
        return new SamplingForecast(
                limits.rows(),
                1 + laterScans,
                (laterScans == 0 ? first : later) * limits.recordBytes(),
                seconds(first),
                laterScans * seconds(later));
    }

    /** A spool is made of whole segments. */
    private long drawn(long wanted) {
        long length = Math.min(wanted, 2 * limits.rows());
        return (long) ((double) limits.rows()
                * SegmentRange.around(shuffle(), limits.rows(), 0, length, 0).size()
                / shuffle().segments());
    }

    private boolean servesEveryPass(long drawn) {
        return drawn >= limits.rows();
    }

    private Shuffle shuffle() {
        return Shuffle.of(0, limits.rows(), limits.encoding());
    }

    private double seconds(long drawn) {
        double nanos = nanos(drawn);
        double threads = Math.clamp(
                (double) Math.max(limits.rows(), storedRows) * limits.recordBytes() / BYTES_PER_THREAD,
                1,
                Math.max(1, CORES_BUSY * cores));
        // The survey read every value of every row, which is about as much work as drawing them all.
        double growth = (double) limits.rows() / Math.max(1, limits.encoding().trainingRows());
        double bySurvey = surveyCoreSeconds / cores * growth * nanos / nanos(limits.rows());
        return SECONDS_PER_SCAN + Math.max(nanos / 1e9 / threads, bySurvey);
    }

    private double nanos(long drawn) {
        long rows = limits.rows();
        int columns = limits.encoding().columns().size();
        // A vector that is fetched by itself brings the dozens of rows around it, so only a small draw leaves much
        // unread.
        double vectorsRead = Math.min(rows, 40.0 * drawn);
        return (double) rows * columns * NANOS_PER_VALUE_SCANNED
                + Math.max(0, storedRows - rows) * NANOS_PER_OTHER_STORED_ROW
                + vectorsRead * limits.vectorBytes() * NANOS_PER_VECTOR_BYTE_SCANNED
                + drawn * (columns * NANOS_PER_VALUE_SPOOLED + limits.recordBytes() * NANOS_PER_BYTE_SPOOLED);
    }
}
