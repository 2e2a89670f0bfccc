package dev.weft.sql.trino.admission;

import com.google.inject.Inject;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Charges HTTP requests to the quota. A small query costs a node far more in requests than in rows. They are never
 * delayed themselves: the debt holds the tasks back, and so the queries that would follow.
 */
public final class RequestMeter implements Filter {
    /** The attribute whose flag is set for a request whose statement waits for an equal one. A crowd of those would hold back the very query that they wait for. */
    public static final String ONLY_WAITS = RequestMeter.class.getName();

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** Most replies are written later by another thread, out of sight. */
    private static final int WITH_REPLY = 2;

    private final TokenBucketQuota cpuQuota;

    @Inject
    RequestMeter(TokenBucketQuota cpuQuota) {
        this.cpuQuota = cpuQuota;
    }

    @Override
    public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
            throws IOException, ServletException {
        var onlyWaits = new AtomicBoolean();
        request.setAttribute(ONLY_WAITS, onlyWaits);
        long before = THREADS.getCurrentThreadCpuTime();
        try {
            chain.doFilter(request, response);
        } finally {
            long cpuNanos = WITH_REPLY * (THREADS.getCurrentThreadCpuTime() - before);
            if (!onlyWaits.get()) {
                cpuQuota.charge(cpuNanos, true);
            } else {
                cpuQuota.exempt(cpuNanos);
            }
        }
    }
}
