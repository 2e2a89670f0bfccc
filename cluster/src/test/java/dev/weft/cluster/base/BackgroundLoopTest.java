package dev.weft.cluster.base;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class BackgroundLoopTest {
    @Test
    void anErrorInAStepDoesNotEndTheLoop() throws InterruptedException {
        CountDownLatch steps = new CountDownLatch(2);
        try (var _ = BackgroundLoop.start("overflowing", () -> Duration.ofMillis(10), () -> {
            steps.countDown();
            throw new StackOverflowError();
        })) {
            assertThat(steps.await(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    @Test
    void closingCanWaitForAStepThatIsUnderWay() throws InterruptedException {
        CountDownLatch begun = new CountDownLatch(1);
        CountDownLatch ended = new CountDownLatch(1);
        BackgroundLoop loop = BackgroundLoop.start("slow", () -> Duration.ofMillis(10), () -> {
            begun.countDown();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            ended.countDown();
        });
        begun.await();

        loop.closeAndWait(Duration.ofMinutes(1));

        assertThat(ended.getCount()).isZero();
    }
}
