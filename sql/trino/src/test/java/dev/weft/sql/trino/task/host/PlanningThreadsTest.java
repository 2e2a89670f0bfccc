package dev.weft.sql.trino.task.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.trino.admission.TokenBucketQuota;
import dev.weft.testkit.MemoryCluster;
import io.trino.execution.TaskId;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.junit.jupiter.api.Test;

final class PlanningThreadsTest {
    private final TokenBucketQuota quota = new TokenBucketQuota(1, () -> true, () -> 0, () -> 0);
    private final PlanningThreads threads = new PlanningThreads(new MemoryCluster().addNode(), quota);

    @Test
    void onlyClientsTasksAreChargedToClients() throws InterruptedException {
        while (quota.recoveryNanos() == 0) {
            quota.forOverhead().charge(1_000_000);
        }
        long before = quota.recoveryNanos();
        TaskId scan = TaskId.valueOf("scan.0.0.0");

        workFor(scan, () -> threads.exempt(scan));
        workFor(TaskId.valueOf("scan.1.0.0"), () -> {});
        assertThat(quota.recoveryNanos()).isEqualTo(before);

        workFor(TaskId.valueOf("join.0.0.0"), () -> {});
        assertThat(quota.recoveryNanos()).isGreaterThan(before);
    }

    private void workFor(TaskId task, Runnable first) throws InterruptedException {
        ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
        Thread.startVirtualThread(() -> threads.get(task, () -> {
                    first.run();
                    long until = clocks.getCurrentThreadCpuTime() + 5_000_000;
                    while (clocks.getCurrentThreadCpuTime() < until) {
                        Thread.onSpinWait();
                    }
                    return true;
                }))
                .join();
    }
}
