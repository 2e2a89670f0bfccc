package dev.weft.store.simulation;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;

/** Runs blocking code in simulated time, one thread at a time, in an order that depends on nothing else. */
final class Scheduler {
    /** Threads that are paused and killed together. */
    static final class Life {
        boolean ended;
        long pausedUntil;
    }

    /** Unwinds a thread whose life has ended. */
    static final class Killed extends Error {
        Killed() {
            super(null, null, false, false);
        }
    }

    static final class Strand {
        private final Life life;
        private final Semaphore turn = new Semaphore(0);
        private Alarm alarm;

        private Strand(Life life) {
            this.life = life;
        }
    }

    private record Alarm(long time, long order, Strand strand) {}

    private final PriorityQueue<Alarm> alarms =
            new PriorityQueue<>(Comparator.comparingLong(Alarm::time).thenComparingLong(Alarm::order));
    private final Semaphore done = new Semaphore(0);
    private Strand running;
    private long now;
    private long steps;
    private boolean over;
    private Throwable failure;

    long now() {
        return now;
    }

    long steps() {
        return steps;
    }

    Strand current() {
        return running;
    }

    /** Returns when the script has, or as soon as any thread has thrown. */
    void run(Runnable script) throws Throwable {
        spawn(new Life(), () -> {
            script.run();
            over = true;
        });
        passTurn();
        done.acquire();
        if (failure != null) {
            throw failure;
        }
    }

    void spawn(Life life, Runnable body) {
        var strand = new Strand(life);
        wakeAt(strand, now);
        Thread.startVirtualThread(() -> {
            strand.turn.acquireUninterruptibly();
            try {
                checkAlive();
                body.run();
            } catch (Throwable thrown) {
                if (!life.ended && !over) {
                    failure = thrown;
                    over = true;
                }
            }
            strand.alarm = null;
            passTurn();
        });
    }

    void sleep(Duration duration) {
        checkAlive();
        Strand self = running;
        wakeAt(self, now + duration.toNanos());
        passTurn();
        self.turn.acquireUninterruptibly();
        checkAlive();
    }

    /** Ends a sleep early. */
    void wake(Strand strand) {
        wakeAt(strand, now);
    }

    void checkAlive() {
        if (over || running.life.ended) {
            throw new Killed();
        }
    }

    private void wakeAt(Strand strand, long time) {
        strand.alarm = new Alarm(time, steps++, strand);
        alarms.add(strand.alarm);
    }

    private void passTurn() {
        for (Alarm next = alarms.poll(); next != null; next = alarms.poll()) {
            Strand strand = next.strand();
            if (strand.alarm != next) {
                continue;
            }
            if (!over && strand.life.pausedUntil > next.time()) {
                wakeAt(strand, strand.life.pausedUntil);
                continue;
            }
            now = over ? now : next.time();
            running = strand;
            strand.turn.release();
            return;
        }
        done.release();
    }
}
