package dev.weft.sql.trino.mend;

import com.google.common.primitives.Ints;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.operator.ResourceUsageTimeSeriesRecorder.ResourceUsageTimeSeriesSnapshot;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/** A node's clock may differ from the others', and from the catalog's time, by which versions are dated. */
public final class ClockMends {
    /** The starts of merged series lie fewer than twice so many buckets apart. */
    private static final int BUCKETS = 256;

    private static volatile InstantSource catalogTime = InstantSource.system();

    private ClockMends() {}

    public static void goBy(InstantSource time) {
        catalogTime = time;
    }

    /** Trino only compares the result with the statement's start, which is on this gateway's clock. */
    @Fault(
            is = "A gateway whose clock is behind refuses `FOR TIMESTAMP AS OF` a moment that has passed",
            cure = "What has passed by the catalog's time counts too",
            test = "`WrongClockTest`")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.getInstantWithRoundUp")
    public static Instant momentOnOwnClock(MethodHandle original, Object visitor, Object moment) throws Throwable {
        Duration error = Duration.between(catalogTime.instant(), Instant.now());
        return ((Instant) original.invoke(visitor, moment)).plus(error.isNegative() ? error : Duration.ZERO);
    }

    /** Trino merges into buckets as wide as the widest that it is given, so an empty series of wide ones bounds their number. */
    @Fault(
            is =
                    "Tasks' series of processor time are merged by their nodes' clocks, into 40 MB for each month that those differ",
            cure = "The buckets widen with the distance",
            test = "`WrongClockTest`")
    @Mend("operator/ResourceUsageTimeSeriesRecorder.merge")
    public static Object mergeSeries(MethodHandle original, List<ResourceUsageTimeSeriesSnapshot> series)
            throws Throwable {
        LongSummaryStatistics starts = new LongSummaryStatistics();
        for (ResourceUsageTimeSeriesSnapshot one : series) {
            if (!one.isEmpty()) {
                starts.accept(one.startTimeEpochSeconds());
            }
        }
        int width = starts.getCount() == 0
                ? 0
                : Integer.highestOneBit(Ints.saturatedCast((starts.getMax() - starts.getMin()) / BUCKETS));
        if (width <= 1) {
            return original.invoke(series);
        }
        List<ResourceUsageTimeSeriesSnapshot> widened = new ArrayList<>(series);
        widened.add(ResourceUsageTimeSeriesSnapshot.create(
                starts.getMin() / width * width, width, new long[1], new long[1]));
        return original.invoke(widened);
    }
}
