package dev.weft.sql.trino.mend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import dev.weft.sql.preempt.Stops;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;

/** Mends Guava's caches, through which all of Trino's go. They hand a loader's failure to every thread that waits for its entry. */
public final class CacheMends {
    private CacheMends() {}

    private static final class LoaderWasStopped extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @Fault(
            is = "A query that is stopped while it fills a shared cache fails those that wait for the same entry",
            cure = "They load it themselves",
            test = "`CacheMendsTest`")
    @Mend("/com/google/common/cache/LocalCache$Segment.get")
    public static Object getOrLoad(MethodHandle original, Object cache, Object key, int hash, Object loader)
            throws Throwable {
        while (true) {
            try {
                return original.invoke(cache, key, hash, loader);
            } catch (LoaderWasStopped _) {
                // The stopped thread may have yet to remove its entry.
                LockSupport.parkNanos(MILLISECONDS.toNanos(1));
            }
        }
    }

    @Fault.SameAs("CacheMends.getOrLoad")
    @Mend("/com/google/common/cache/LocalCache$Segment.waitForLoadingValue")
    public static Object awaitLoader(MethodHandle original, Object cache, Object entry, Object key, Object value)
            throws Throwable {
        try {
            return original.invoke(cache, entry, key, value);
        } catch (ExecutionException e) {
            throw Throwables.getCausalChain(e).stream().anyMatch(Stops::isReason) ? new LoaderWasStopped() : e;
        }
    }
}
