package dev.weft.simulation.training.world;

import dev.weft.cluster.health.Measure;
import dev.weft.cluster.rpc.Address;
import dev.weft.simulation.machine.SimulatedDisk;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/** An address, with a disk and whatever process runs on it. */
public final class Server {
    public final Address address;
    public final String machine;
    public final boolean gateway;
    public final boolean computes;
    public final Traffic traffic = new Traffic();

    /** How much longer than usual its disk and its link take. */
    public final Map<Measure, Duration> delays = new EnumMap<>(Measure.class);

    public String id;
    public SimulatedDisk disk;
    public Boot boot;

    /** Without power it does not even refuse a connection. */
    boolean powered = true;

    private final World world;

    Server(World world, Address address, String machine, boolean gateway, boolean computes) {
        this.world = world;
        this.address = address;
        this.machine = machine;
        this.gateway = gateway;
        this.computes = computes;
        replaceDisk();
    }

    public boolean isRunning() {
        return boot != null;
    }

    public boolean isAwake() {
        return isRunning() && boot.life.pausedUntil <= world.now();
    }

    public boolean isReady() {
        return isRunning() && boot.training != null;
    }

    public void start() {
        if (!isRunning()) {
            powered = true;
            boot = new Boot(world, this);
            world.scheduler.spawn(boot.life, boot::start);
        }
    }

    /** The gateways see its connections close. */
    public void kill() {
        stop();
        for (Server other : world.gateways()) {
            if (other.isRunning() && world.network.connects(this, other)) {
                other.boot.noticeDisconnection(id);
            }
        }
    }

    public void losePower() {
        stop();
        powered = false;
        disk.losePower();
    }

    /** Takes the extra time that one read, sync or message needs here. */
    void dawdle(Measure what) {
        if (delays.containsKey(what)) {
            world.scheduler.pass(delays.get(what).toNanos());
        }
    }

    public void replaceDisk() {
        id = world.newId();
        disk = new SimulatedDisk();
    }

    private void stop() {
        if (isRunning()) {
            world.scheduler.kill(boot.life);
            boot = null;
        }
    }

    @Override
    public String toString() {
        return address.host();
    }
}
