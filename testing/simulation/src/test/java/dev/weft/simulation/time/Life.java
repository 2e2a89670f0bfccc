package dev.weft.simulation.time;

import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Map;

/** One process: threads that share clocks, and are paused and killed together. A killed thread never runs again. */
public final class Life {
    public final String name;
    public boolean ended;
    public long pausedUntil;
    public long monotonicOffsetNanos;
    public Duration wallClockError = Duration.ZERO;

    /** Whether to add up the real processor time that its threads take. */
    public boolean metered;

    public long cpuNanos;

    final Map<Object, Monitors.Monitor> monitors = new IdentityHashMap<>();
    final Map<Runnable, Strand> strandsByBody = new IdentityHashMap<>();

    public Life(String name) {
        this.name = name;
    }
}
