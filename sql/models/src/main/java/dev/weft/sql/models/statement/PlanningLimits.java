package dev.weft.sql.models.statement;

import static io.trino.spi.StandardErrorCode.QUERY_QUEUE_FULL;

import dev.weft.sql.spi.statement.FairQueue;
import dev.weft.training.model.PlanningWatchdog;
import io.trino.spi.TrinoException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Watches the planning of a client's program, and lets only a few plannings go on for long. */
final class PlanningLimits {
    private static final int LONG_PLANNINGS_MAX = 4;

    /** The slots for long plannings. Nobody waits for one, since a planning may hold its program's lock. */
    private final FairQueue longOnes =
            new FairQueue(new FairQueue.Limits(LONG_PLANNINGS_MAX, 0, 0, 0), _ -> false, System::nanoTime);

    private final Duration longAfter;
    private final Duration timeMax;

    /**
     * Too many large programs are being planned. This error says nothing about the model's query, so anyone may read
     * it.
     */
    static final class Exceeded extends TrinoException {
        private Exceeded() {
            super(
                    QUERY_QUEUE_FULL,
                    "Too many large programs are being planned; nothing was changed, and the statement can be retried");
        }
    }

    PlanningLimits() {
        this(Duration.ofSeconds(10), PlanningWatchdog.STATEMENT_TIME_MAX);
    }

    PlanningLimits(Duration longAfter, Duration timeMax) {
        this.longAfter = longAfter;
        this.timeMax = timeMax;
    }

    <T> T plan(String user, Supplier<T> work) {
        try (Turn turn = new Turn(user)) {
            return PlanningWatchdog.once(timeMax, turn::requireIfLong, work);
        }
    }

    private final class Turn implements AutoCloseable {
        private final String user;
        private Optional<FairQueue.Ticket> ticket = Optional.empty();

        Turn(String user) {
            this.user = user;
        }

        void requireIfLong(Duration spent) {
            if (spent.compareTo(longAfter) > 0) {
                ticket = ticket.or(() -> Optional.of(longOnes.join(user)));
                ticket.filter(place -> place.turn().getNow(false)).orElseThrow(Exceeded::new);
            }
        }

        @Override
        public void close() {
            ticket.ifPresent(longOnes::leave);
        }
    }
}
