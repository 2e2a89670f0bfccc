package dev.weft.sql.models.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.language.Cancellation;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.planner.explain.Explanation;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class PlanningLimitsTest {
    private static final Duration NEVER = Duration.ofDays(1);
    private static final Signature SIGNATURE = new Signature(256, 1, 1, 7, Map.of());

    /** It settles only after a billion iterations, and an explanation walks through them all. */
    private static final Program LATE = ProgramCompiler.bind("""
            w[0] AS (SELECT r, c, m FROM TABLE(random_blocks(4, 4))),
            w[i:1...] AS (SELECT r, c, tanh(m) AS m FROM w[i-1]),
            z[1000000000] AS (SELECT r, c, m FROM w[0])""", SIGNATURE);

    @Test
    void planningEndsWhenItsTimeIsUp() {
        PlanningLimits limits = new PlanningLimits(NEVER, Duration.ofSeconds(1));

        assertThatThrownBy(() -> limits.plan("ann", PlanningLimitsTest::explain))
                .hasMessageContaining("too large to plan in");
    }

    @Test
    void planningEndsWithItsStatement() {
        PlanningLimits limits = new PlanningLimits(NEVER, NEVER);
        Thread.currentThread().interrupt();

        assertThatThrownBy(() -> limits.plan("ann", PlanningLimitsTest::explain))
                .isInstanceOf(CancellationException.class);
        assertThat(Thread.interrupted()).isTrue();
    }

    @Test
    void oneUserGetsHalfOfTheLongPlannings() {
        PlanningLimits limits = new PlanningLimits(Duration.ofNanos(-1), NEVER);

        assertThatThrownBy(() -> whilePlanning(limits, List.of("ann", "ann", "ann")))
                .hasMessageContaining("can be retried");
        assertThat(whilePlanning(limits, List.of("ann", "ann", "bob", "bob"))).isTrue();
    }

    @Test
    void theTablesThatALongLagKeepsCountTowardsTheSizeOfAProgram() {
        assertThatThrownBy(() -> ProgramCompiler.bind("""
                        w[0][k:1...20000] AS (SELECT r, c, m FROM TABLE(random_blocks(4, 4))),
                        w[i:1...][k:1...20000] AS (SELECT r, c, tanh(m) AS m FROM w[i-1][k]),
                        z[i:70...][k:1...20000] AS (SELECT r, c, m FROM w[i-64][k])""", SIGNATURE)).hasMessageContaining("the program is too large");
    }

    private static boolean whilePlanning(PlanningLimits limits, List<String> users) {
        return users.isEmpty()
                || limits.plan(users.getFirst(), () -> {
                    Cancellation.pass();
                    return whilePlanning(limits, users.subList(1, users.size()));
                });
    }

    private static Explanation explain() {
        return Explanation.of(
                LATE,
                1,
                2_000_000_000L,
                Geometry.DEFAULT,
                List.of(new Machine(185e9, 1, 1_600_000_000L)),
                LinkCosts.NETWORK);
    }
}
