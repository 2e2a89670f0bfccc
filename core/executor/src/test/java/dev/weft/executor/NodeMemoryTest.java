package dev.weft.executor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class NodeMemoryTest {
    @Test
    void whatIsSetAsideCanBeBorrowedAfterARunHasOverdrawnTheBudget() throws InterruptedException {
        var memory = new NodeMemory(3200);
        try (NodeMemory.Account run = memory.open(2200)) {
            run.setAsideForLoans(1000);
            assertThat(run.touch(2201, false)).isFalse();
            assertThat(run.touch(2300, true)).isTrue();

            assertThat(memory.borrow(1000, Duration.ZERO)).isPresent();

            assertThat(memory.borrow(1, Duration.ZERO)).isEmpty();
            assertThat(run.touch(2301, true)).isFalse();
        }
    }
}
