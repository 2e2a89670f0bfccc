package dev.weft.training.job.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.input.SuspectFailure;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

final class AttendanceTest implements Clock {
    private static final Throwable INTERNAL = new SuspectFailure("a bug", false, null);
    private static final Throwable TOO_LARGE = new SuspectFailure("too large", true, null);

    private long now;

    @Test
    void besideAMemberThatStaysDownOnlyTheInternalErrorOfAQueryComesToCount() {
        var cluster = new MemoryCluster();
        try (ClusterNode gateway = cluster.addNode()) {
            ClusterNode first = cluster.addNode();
            ClusterNode second = cluster.addNode();
            var attendance = new Attendance(gateway.membership(), this);
            assertThat(attendance.beforeWork()).accepts(INTERNAL, TOO_LARGE);

            sleep(Duration.ofHours(1));
            Predicate<Throwable> whileOneGoes = attendance.beforeWork();
            first.close();
            assertThat(whileOneGoes).rejects(INTERNAL, TOO_LARGE);
            sleep(Duration.ofMinutes(9));
            assertThat(attendance.beforeWork()).rejects(INTERNAL, TOO_LARGE);

            sleep(Duration.ofMinutes(2));
            assertThat(attendance.beforeWork()).accepts(INTERNAL).rejects(TOO_LARGE, new IllegalStateException());

            second.close();
            assertThat(attendance.beforeWork()).rejects(INTERNAL);
        }
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void sleep(Duration duration) {
        now += duration.toNanos();
    }
}
