package dev.weft.training.job.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GrantPolicyTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 15, 60})
    void aTimedJobUsesItsWholeTimeAfterOneLongWait(int delayed) {
        var policy = new GrantPolicy(0, new JobGoal(JobGoal.NONE, 110_000, 0), 1000, 500, 0, _ -> 1e9, 0);
        long now = 0;
        while (!policy.isOver()) {
            policy.advance(Long.MAX_VALUE, now);
            long iteration = policy.finished() + 1;
            now += iteration == delayed ? 48_000 : 500;
            policy.finished(iteration, now);
            if (policy.uncommitted().contains(iteration)) {
                policy.committed(iteration, 20, now);
            }
        }
        assertThat(now).isBetween(109_000L, 111_000L);
    }
}
