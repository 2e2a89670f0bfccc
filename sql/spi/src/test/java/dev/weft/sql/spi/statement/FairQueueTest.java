package dev.weft.sql.spi.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.spi.statement.FairQueue.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FairQueueTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private long now;
    private FairQueue queue = queue(new FairQueue.Limits(2, 1, 3, 3));

    @Test
    void oneUserCannotTakeEverySlot() {
        assertThat(queue.join("ann").turn()).isCompletedWithValue(true);
        assertThat(queue.join("ann").turn()).isNotDone();
        assertThat(queue.join("bob").turn()).isCompletedWithValue(true);
    }

    @Test
    void aNewcomerGoesBeforeThoseWhoHaveJustBeenServed() {
        Ticket first = queue.join("ann");
        queue.join("bob");
        Ticket again = queue.join("ann");
        Ticket newcomer = queue.join("cat");

        queue.leave(first);
        assertThat(newcomer.turn()).isCompletedWithValue(true);
        assertThat(again.turn()).isNotDone();

        queue.leave(newcomer);
        assertThat(again.turn()).isCompletedWithValue(true);
    }

    @Test
    void aStreamOfNewcomersDoesNotStarveAUserWhoHasBeenServed() {
        Ticket running = queue.join("ann");
        queue.join("bob");
        Ticket again = queue.join("ann");
        for (int stranger = 0; stranger < 4; stranger++) {
            Ticket next = queue.join("stranger" + stranger);
            queue.leave(running);
            running = next;
        }

        assertThat(again.turn()).isCompletedWithValue(true);
    }

    @Test
    void aFullLineTurnsAwayWhoeverHasMostTickets() {
        queue.join("ann");
        queue.join("bob");
        List<Ticket> anns = List.of(queue.join("ann"), queue.join("ann"), queue.join("ann"));
        assertThat(queue.hasRoomFor("ann")).isFalse();
        assertThat(queue.join("ann").turn()).isCompletedWithValue(false);

        for (String modest : List.of("cat", "dan", "eve")) {
            assertThat(queue.hasRoomFor(modest)).isTrue();
            assertThat(queue.join(modest).turn()).isNotDone();
        }
        anns.forEach(ticket -> assertThat(ticket.turn()).isCompletedWithValue(false));
        assertThat(queue.hasRoomFor("fay")).isFalse();
        assertThat(queue.join("fay").turn()).isCompletedWithValue(false);
    }

    @Test
    void thePrivilegedUserGetsInWhenAllIsFull() {
        Stream.of("ann", "bob", "cat", "dan", "eve").forEach(queue::join);
        assertThat(queue.join("admin").turn()).isCompletedWithValue(true);
        assertThat(queue.join("admin").turn()).isNotDone();
    }

    @Test
    void overdueTicketsLetAFewOthersPassButNotTheirOwnUsers() {
        List<Ticket> slow = List.of(queue.join("ann"), queue.join("bob"));
        List<Ticket> behind = List.of(queue.join("ann"), queue.join("cat"), queue.join("dan"));
        slow.forEach(ticket -> queue.markOverdue(ticket, SECOND));
        assertThat(behind).noneMatch(ticket -> ticket.turn().isDone());

        now += 2 * SECOND.toNanos();
        slow.forEach(ticket -> queue.markOverdue(ticket, SECOND));
        assertThat(behind.stream().map(ticket -> ticket.turn().isDone())).containsExactly(false, true, false);
    }

    @Test
    void oneUserCannotTakeAllTheSlotsBesideOverdueTickets() {
        queue = queue(new FairQueue.Limits(4, 4, 9, 9));
        List<Ticket> slow =
                Stream.of("ann", "ann", "bob", "bob").map(queue::join).toList();
        now += 2 * SECOND.toNanos();
        slow.forEach(ticket -> queue.markOverdue(ticket, SECOND));

        assertThat(Stream.of("cat", "cat", "dan", "eve", "fay", "gus")
                        .map(user -> queue.join(user).turn().isDone()))
                .containsExactly(true, false, true, true, true, false);
    }

    @Test
    void theLineIsAsLongAsCanBeServedInFourSeconds() {
        assertThat(lineLengthWhenEachTakes(Duration.ofMillis(100))).isBetween(78L, 80L);
        assertThat(lineLengthWhenEachTakes(SECOND)).isEqualTo(8);
        assertThat(lineLengthWhenEachTakes(Duration.ofHours(1))).isEqualTo(3);
    }

    @Test
    void aUserWhoWaitsAloneMayHaveSixteenInTheSlowestLine() {
        queue = queue(new FairQueue.Limits(2, 0, 3, 1000));
        serveAHundredThatEachTake(Duration.ofHours(1));
        assertThat(Stream.generate(() -> queue.join("ann")).limit(50).toList())
                .filteredOn(ticket -> !ticket.turn().isDone())
                .hasSize(16);
    }

    @Test
    void manyUsersMayEachHaveOnePlaceInTheSlowestLineButNotTwo() {
        queue = queue(new FairQueue.Limits(2, 0, 0, 1000, 60));
        serveAHundredThatEachTake(Duration.ofHours(1));
        queue.join("ann");
        queue.join("bob");
        List<FairQueue.Ticket> firsts = new ArrayList<>();
        for (int user = 0; user < 60; user++) {
            assertThat(queue.hasRoomFor("user" + user)).isTrue();
            firsts.add(queue.join("user" + user));
        }

        assertThat(queue.join("user0").turn()).isCompletedWithValue(false);
        assertThat(queue.join("user60").turn()).isCompletedWithValue(false);
        assertThat(firsts).noneMatch(ticket -> ticket.turn().isDone());
    }

    @Test
    void aPaceKeepsTurnsApartThoughSlotsAreFreeButNotForAnAdministrator() {
        queue = queue(new FairQueue.Limits(8, 0, 3, 3));
        queue.join("ann");
        queue.pace(SECOND.toNanos());
        Ticket second = queue.join("bob");
        Ticket third = queue.join("cat");
        assertThat(second.turn()).isNotDone();

        now += SECOND.toNanos();
        queue.pace(SECOND.toNanos());
        assertThat(second.turn()).isCompletedWithValue(true);
        assertThat(third.turn()).isNotDone();
        assertThat(queue.join("admin").turn()).isCompletedWithValue(true);

        queue.pace(0);
        assertThat(third.turn()).isCompletedWithValue(true);
    }

    @Test
    void aPacedLineIsAsLongAsItsPaceServesInFourSeconds() {
        queue = queue(new FairQueue.Limits(100, 0, 3, 1000));
        IntStream.range(0, 100).forEach(_ -> queue.pace(SECOND.toNanos() / 2));

        assertThat(IntStream.range(0, 50)
                        .mapToObj(user -> queue.join("user" + user))
                        .toList())
                .filteredOn(ticket -> !ticket.turn().isDone())
                .hasSize(8);
    }

    private void serveAHundredThatEachTake(Duration time) {
        for (int round = 0; round < 100; round++) {
            Ticket ticket = queue.join("ann");
            now += time.toNanos();
            queue.leave(ticket);
        }
    }

    private long lineLengthWhenEachTakes(Duration time) {
        queue = queue(new FairQueue.Limits(2, 0, 3, 1000));
        serveAHundredThatEachTake(time);
        return IntStream.range(0, 500).mapToObj(user -> queue.join("user" + user)).toList().stream()
                .filter(ticket -> !ticket.turn().isDone())
                .count();
    }

    private FairQueue queue(FairQueue.Limits limits) {
        return new FairQueue(limits, "admin"::equals, () -> now);
    }
}
