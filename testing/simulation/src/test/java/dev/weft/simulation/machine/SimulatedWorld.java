package dev.weft.simulation.machine;

import dev.weft.simulation.time.Life;
import dev.weft.simulation.time.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** The time and the chance of one simulated cluster. All that happens in it follows from the seed of {@link #random}. */
public abstract class SimulatedWorld {
    public final Random random;
    public final Scheduler scheduler;

    /** The process of whatever goes on no matter which node dies, such as a message on its way. */
    public final Life ether = new Life("ether");

    /** How often each thing has happened, so that a test can tell that its schedules were eventful. */
    public final Map<String, Integer> counts = new TreeMap<>();

    protected SimulatedWorld(Random random, Scheduler scheduler) {
        this.random = random;
        this.scheduler = scheduler;
    }

    public long now() {
        return scheduler.now();
    }

    /** A random number of nanoseconds that is less than the duration. */
    public long upTo(Duration duration) {
        return random.nextLong(duration.toNanos());
    }

    public <T> T any(List<T> things) {
        return things.get(random.nextInt(things.size()));
    }

    public void count(String event) {
        counts.merge(event, 1, Integer::sum);
    }
}
