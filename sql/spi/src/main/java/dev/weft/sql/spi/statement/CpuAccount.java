package dev.weft.sql.spi.statement;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.Supplier;

/** Where a query's processor time is charged. A table function that hands work to other threads takes it along. */
public interface CpuAccount {
    /** The account of the current thread. It is bound while the engine runs a part of a client's query. */
    ScopedValue<CpuAccount> CURRENT = ScopedValue.newInstance();

    static CpuAccount current() {
        return CURRENT.orElse(_ -> {});
    }

    void charge(long cpuNanos);

    default <T> T charging(Supplier<T> work) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadCpuTime();
        try {
            return ScopedValue.where(CURRENT, this).call(work::get);
        } finally {
            charge(threads.getCurrentThreadCpuTime() - before);
        }
    }
}
