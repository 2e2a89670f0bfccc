package dev.weft.store.transfer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weft.cluster.base.BanList;
import dev.weft.cluster.base.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Tries the copies of a piece in turn, but does not wait for one that is late: the next is then tried beside it, and the
 * first good answer wins. A copy that is overtaken is left to finish, since it may be the only good one.
 */
final class ReadRace {
    /** @param node whose copy it reads */
    record Try<A>(String node, Lane lane, Supplier<A> read) {}

    /** The threads for one kind of read, and how long such a read usually takes. Where all are slow, none is late. */
    static final class Lane {
        private static final long LATE_NANOS_MIN = Duration.ofMillis(40).toNanos();
        private static final long LATE_NANOS_MAX = Duration.ofSeconds(1).toNanos();
        private static final int LATE_TIMES_USUAL = 5;
        private static final int READS_REMEMBERED = 16;

        private final Executor threads;
        private long usualNanos;

        Lane(Executor threads) {
            this.threads = threads;
        }

        synchronized long lateNanos() {
            return Math.clamp(LATE_TIMES_USUAL * usualNanos, LATE_NANOS_MIN, LATE_NANOS_MAX);
        }

        private synchronized void won(long nanos) {
            usualNanos += (Math.min(nanos, LATE_NANOS_MAX) - usualNanos) / READS_REMEMBERED;
        }
    }

    /** @param answer throws whatever the read threw */
    private record Finish<A>(Try<A> runner, long nanos, Supplier<A> answer) {}

    private final Clock clock;
    private final BanList<String> overtaken = new BanList<>(Duration.ofSeconds(2));

    ReadRace(Clock clock) {
        this.clock = clock;
    }

    /** The nodes that have just lost a race in spite of a head start. */
    Set<String> overtaken() {
        return overtaken.banned(clock.millis());
    }

    /** @param isGood sees each answer that arrives before the race is won, on the caller's thread */
    <A> Optional<A> run(List<Try<A>> tries, Predicate<A> isGood) throws InterruptedException {
        BlockingQueue<Finish<A>> finishes = new LinkedBlockingQueue<>();
        List<Try<A>> running = new ArrayList<>();
        Iterator<Try<A>> waiting = tries.iterator();
        while (waiting.hasNext() || !running.isEmpty()) {
            if (waiting.hasNext()) {
                Try<A> next = waiting.next();
                running.add(next);
                next.lane().threads.execute(() -> finishes.add(finish(next)));
            }
            Finish<A> finish = finishes.poll(running.getLast().lane().lateNanos(), NANOSECONDS);
            if (finish == null) {
                continue;
            }
            A answer = finish.answer().get();
            if (isGood.test(answer)) {
                finish.runner().lane().won(finish.nanos());
                running.subList(0, running.indexOf(finish.runner()))
                        .forEach(loser -> overtaken.ban(loser.node(), clock.millis()));
                return Optional.of(answer);
            }
            running.remove(finish.runner());
        }
        return Optional.empty();
    }

    private <A> Finish<A> finish(Try<A> runner) {
        long start = clock.nanos();
        try {
            A answer = runner.read().get();
            return new Finish<>(runner, clock.nanos() - start, () -> answer);
        } catch (RuntimeException | Error e) {
            return new Finish<>(runner, 0, () -> {
                throw e;
            });
        }
    }
}
