package dev.weft.simulation.training.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Decides when each message arrives, if it does. */
public final class Network {
    /** Nothing passes from a sender to a receiver. */
    public record Cut(Set<Server> senders, Set<Server> receivers) {}

    public final List<Cut> cuts = new ArrayList<>();

    /** The next call of each of these endpoints is lost. */
    public final List<String> callsToLose = new ArrayList<>();

    /** The chance that a message is lost; as many again take up to half a minute, and as many of a job's come twice. */
    public double mischief;

    private final World world;

    Network(World world) {
        this.world = world;
    }

    boolean carries(Server from, Server to) {
        for (Cut cut : cuts) {
            if (from != to && cut.senders.contains(from) && cut.receivers.contains(to)) {
                return false;
            }
        }
        return true;
    }

    boolean connects(Server one, Server other) {
        return carries(one, other) && carries(other, one);
    }

    boolean misbehaves() {
        return mischief > 0 && world.random.nextDouble() < mischief;
    }

    /** Takes a message's time, and says whether it was lost on the way. */
    boolean travel() {
        world.scheduler.pass(
                world.upTo(misbehaves() ? Duration.ofSeconds(1 << world.random.nextInt(6)) : Duration.ofMillis(5)));
        return !misbehaves();
    }
}
