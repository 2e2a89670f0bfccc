package dev.weft.simulation.time;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Runs one simulated thread at a time, on the calling thread, in an order that depends only on the seed. */
public final class Scheduler {
    public static final long FOREVER = Long.MAX_VALUE / 4;

    private static final int PREEMPTION_NANOS_MAX = 50_000_000;
    private static final ThreadLocal<Scheduler> CURRENT = new ThreadLocal<>();
    private static final ThreadMXBean CPU = ManagementFactory.getThreadMXBean();

    private record Alarm(long time, long number, Strand strand) implements Comparable<Alarm> {
        @Override
        public int compareTo(Alarm other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(number, other.number);
        }
    }

    public final Random random;

    /** The chance that a thread loses its processor for a moment just before it takes a lock. */
    public double preemption;

    /** When a paused process goes on, each of its threads is late by up to this much, so they run in no particular order. */
    public int resumeJitterNanos;

    private final PriorityQueue<Alarm> alarms = new PriorityQueue<>();
    private final Map<Object, Set<Strand>> waiting = new IdentityHashMap<>();
    private Strand running;
    private long now;
    private long alarmsSet;
    private boolean over;
    private AssertionError violation;

    public Scheduler(Random random) {
        this.random = random;
    }

    public static Scheduler current() {
        return CURRENT.get();
    }

    /** Returns when the script has. Throws as soon as any thread does. */
    public void run(Runnable script) {
        CURRENT.set(this);
        try {
            spawn(new Life("script"), () -> {
                script.run();
                over = true;
            });
            while (!over) {
                ring(alarms.remove());
            }
        } finally {
            CURRENT.remove();
        }
        if (violation != null) {
            throw violation;
        }
    }

    /** Ends the run once the present thread blocks. Unlike an exception, the code under test cannot swallow it. */
    public void fail(String message, Throwable cause) {
        if (violation == null) {
            violation = new AssertionError("At %.3f s on %s: %s".formatted(now / 1e9, life().name, message), cause);
        }
        over = true;
    }

    private void ring(Alarm alarm) {
        Strand strand = alarm.strand;
        Life life = strand.life;
        if (strand.alarm != alarm.number || life.ended || strand.coroutine == null) {
            return;
        }
        if (life.pausedUntil > alarm.time) {
            wakeAt(strand, life.pausedUntil + (resumeJitterNanos > 0 ? random.nextInt(resumeJitterNanos) : 0));
            return;
        }
        now = alarm.time;
        running = strand;
        long before = life.metered ? CPU.getCurrentThreadCpuTime() : 0;
        try {
            strand.coroutine.resume();
        } catch (Throwable thrown) {
            fail("a thread died of " + thrown, thrown);
        }
        life.cpuNanos += life.metered ? CPU.getCurrentThreadCpuTime() - before : 0;
    }

    public long now() {
        return now;
    }

    /** How many timers have been set. Any difference between two runs soon shows here. */
    public long steps() {
        return alarmsSet;
    }

    public Life life() {
        return running.life;
    }

    Strand running() {
        return running;
    }

    public Thread spawn(Life life, Runnable body) {
        Strand strand = new Strand(this, life, body);
        strand.start();
        return strand;
    }

    /** Ends a process and lets go of its memory. */
    public void kill(Life life) {
        life.ended = true;
        life.monitors.clear();
        life.strandsByBody.clear();
        alarms.removeIf(alarm -> alarm.strand.life == life);
        waiting.values().removeIf(strands -> strands.removeIf(strand -> strand.life == life) && strands.isEmpty());
    }

    /** Lets time pass. This cannot be interrupted. */
    public void pass(long nanos) {
        for (long end = now + nanos; now < end; ) {
            block(end);
        }
    }

    public void pass(Duration duration) {
        pass(duration.toNanos());
    }

    /** Like {@link #pass(Duration)}, but other threads that are ready run first even if the duration is zero. */
    public void sleep(Duration duration) {
        long end = now + duration.toNanos();
        block(end);
        pass(end - now);
    }

    /** Waits for a condition that is signalled under the key. False if the time ran out or the thread is interrupted. */
    public boolean await(Object key, long timeoutNanos, BooleanSupplier condition) {
        long end = now + timeoutNanos;
        while (!running.interrupted) {
            if (condition.getAsBoolean()) {
                return true;
            }
            if (now >= end) {
                break;
            }
            awaitSignal(key, end);
        }
        return false;
    }

    public boolean isInterrupted() {
        return running.interrupted;
    }

    /** Waits for a signal under the key, and may return early. */
    public void awaitSignal(Object key, long end) {
        Strand self = running;
        Set<Strand> strands = waiting.computeIfAbsent(key, _ -> new LinkedHashSet<>());
        strands.add(self);
        block(end);
        if (strands.remove(self) && strands.isEmpty()) {
            waiting.remove(key, strands);
        }
    }

    public void signal(Object key) {
        Set<Strand> strands = waiting.remove(key);
        if (strands != null) {
            strands.forEach(this::wake);
        }
    }

    void wake(Strand strand) {
        if (strand != running) {
            wakeAt(strand, now);
        }
    }

    void perhapsPreempt() {
        if (preemption > 0 && random.nextDouble() < preemption) {
            tryBlock(now + random.nextInt(PREEMPTION_NANOS_MAX));
        }
    }

    private void block(long end) {
        if (!tryBlock(end)) {
            throw new AssertionError("A thread blocked with a lock that is not simulated");
        }
    }

    private boolean tryBlock(long end) {
        running.alarm = -1;
        if (end < FOREVER) {
            wakeAt(running, end);
        }
        return running.foreignLocks == 0 && Coroutine.suspend();
    }

    private void wakeAt(Strand strand, long time) {
        strand.alarm = alarmsSet++;
        alarms.add(new Alarm(time, strand.alarm, strand));
    }
}
