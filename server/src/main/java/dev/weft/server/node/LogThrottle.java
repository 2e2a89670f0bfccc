package dev.weft.server.node;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.RateBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.logging.Filter;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/**
 * Bounds the warnings and errors of each logger. Whoever can reach a port can cause some, and would otherwise rotate
 * the cluster's story out of the log within minutes. Stack traces run out first, and then whole lines.
 */
final class LogThrottle implements Filter {
    private static final int MESSAGE_LENGTH_MAX = 4000;
    private static final int LINE_OVERHEAD_BYTES = 120;

    private final Clock clock;
    private final Map<String, Allowance> byLogger = new HashMap<>();

    private final class Allowance {
        /** Enough for a line about each of a thousand nodes at once. */
        final RateBudget lines = new RateBudget(256 << 10, 200, clock);

        final RateBudget traces = new RateBudget(128 << 10, 50, clock);
        long skipped;
    }

    LogThrottle(Clock clock) {
        this.clock = clock;
    }

    @Override
    public synchronized boolean isLoggable(LogRecord record) {
        if (record.getLevel().intValue() < Level.WARNING.intValue()) {
            return true;
        }
        Allowance allowance = byLogger.computeIfAbsent(record.getLoggerName(), _ -> new Allowance());
        String message = shorten(String.valueOf(record.getMessage()));
        if (!allowance.lines.trySpend(LINE_OVERHEAD_BYTES + message.length())) {
            allowance.skipped++;
            return false;
        }
        Throwable thrown = record.getThrown();
        if (thrown != null
                && !allowance.traces.trySpend(
                        Throwables.getStackTraceAsString(thrown).length())) {
            record.setThrown(null);
            message += ": " + thrown.getClass().getName();
        }
        if (allowance.skipped > 0) {
            message += " (%d lines of this logger were left out before)".formatted(allowance.skipped);
            allowance.skipped = 0;
        }
        record.setMessage(message);
        return true;
    }

    private static String shorten(String message) {
        return message.length() > MESSAGE_LENGTH_MAX ? message.substring(0, MESSAGE_LENGTH_MAX) + "..." : message;
    }
}
