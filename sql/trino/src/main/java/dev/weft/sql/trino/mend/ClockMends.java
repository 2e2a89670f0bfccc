package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/** Versions are dated by the catalog's time, from which this gateway's clock may differ. */
public final class ClockMends {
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
}
