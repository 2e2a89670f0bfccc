package dev.weft.training.job.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.training.job.protocol.JobCalls.Scored;
import dev.weft.training.job.protocol.JobCalls.Scoring;
import dev.weft.training.job.protocol.RunId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class ScoringOrdersTest {
    private static final Duration LONG = Duration.ofMinutes(1);
    private static final Scored SCORED = new Scored(List.of(), Optional.empty());

    @Test
    void anOrderIsCarriedOutOnceAndItsAnswerIsKeptWhileItIsAwaited() throws InterruptedException {
        var orders = new ScoringOrders();
        var peersHaveCome = new CountDownLatch(1);
        var passes = new AtomicInteger();
        Callable<Scored> first = () -> {
            passes.incrementAndGet();
            peersHaveCome.await();
            return SCORED;
        };

        assertThat(orders.ask(order(1, 1), Duration.ZERO, first).scored()).isEmpty();
        peersHaveCome.countDown();
        assertThat(orders.ask(order(1, 1), LONG, first).scored()).contains(SCORED);
        orders.ask(order(2, 1), LONG, () -> SCORED);
        assertThat(orders.ask(order(1, 1), LONG, first).scored()).contains(SCORED);
        orders.ask(order(3, 3), LONG, () -> SCORED);
        assertThatThrownBy(() -> orders.ask(order(1, 1), LONG, first)).hasMessageContaining("no longer awaited");
        assertThat(passes).hasValue(1);
    }

    private static Scoring order(int number, int oldestAwaited) {
        return new Scoring(new RunId(1, 1), number, oldestAwaited, new byte[0], new byte[0]);
    }
}
