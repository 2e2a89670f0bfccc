package dev.weft.sql.spi.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.spi.statement.FairQueue.Ticket;
import org.junit.jupiter.api.Test;

final class FairQueueTest {
    private final FairQueue queue = new FairQueue(2, 3, 2);

    @Test
    void oneUserCannotTakeEverySlot() {
        assertThat(join("ann").turn()).isDone();
        assertThat(join("ann").turn()).isNotDone();
        assertThat(join("bob").turn()).isDone();
    }

    @Test
    void aNewcomerGoesBeforeThoseWhoHaveJustBeenServed() {
        Ticket first = join("ann");
        join("bob");
        Ticket again = join("ann");
        Ticket newcomer = join("cat");

        queue.leave(first);
        assertThat(newcomer.turn()).isDone();
        assertThat(again.turn()).isNotDone();

        queue.leave(newcomer);
        assertThat(again.turn()).isDone();
    }

    @Test
    void theLineIsBoundedForEachUserAndInAll() {
        join("ann");
        join("bob");
        Ticket waiting = join("ann");
        join("ann");
        assertThat(queue.join("ann")).isEmpty();
        join("bob");
        assertThat(queue.join("cat")).isEmpty();

        queue.leave(waiting);
        assertThat(join("cat").turn()).isNotDone();
    }

    private Ticket join(String user) {
        return queue.join(user).orElseThrow();
    }
}
