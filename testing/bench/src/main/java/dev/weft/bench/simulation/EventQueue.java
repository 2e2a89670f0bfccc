package dev.weft.bench.simulation;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time, in seconds, and what is due in it. */
final class EventQueue {
    private record Event(double at, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return at != other.at ? Double.compare(at, other.at) : Long.compare(number, other.number);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long count;
    private double now;

    double now() {
        return now;
    }

    long nanos() {
        return (long) (1e9 * now);
    }

    long millis() {
        return (long) (1e3 * now);
    }

    void at(double time, Runnable action) {
        events.add(new Event(time, count++, action));
    }

    void every(double seconds, Runnable action) {
        at(now + seconds, () -> {
            action.run();
            every(seconds, action);
        });
    }

    void runUntil(BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            Event next = events.remove();
            now = next.at;
            next.action.run();
        }
    }
}
