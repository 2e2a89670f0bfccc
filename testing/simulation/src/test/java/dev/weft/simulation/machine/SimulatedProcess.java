package dev.weft.simulation.machine;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.Secret;
import dev.weft.simulation.time.Life;
import dev.weft.simulation.time.Scheduler;
import dev.weft.store.node.PeriodicTask;
import dev.weft.store.node.StoreNode;
import java.net.InetAddress;

/** One run of a node's process, from its start until it is killed. */
public abstract class SimulatedProcess implements ClusterNode {
    public final Life life;

    private final Scheduler scheduler;
    private final String bootId;

    protected SimulatedProcess(Scheduler scheduler, String name, String bootId) {
        this.scheduler = scheduler;
        this.life = new Life(name);
        this.bootId = bootId;
    }

    protected void startPeriodicTasks(StoreNode store) {
        for (PeriodicTask task : store.periodicTasks()) {
            repeat(() -> {
                scheduler.sleep(task.pause());
                task.step().run();
            });
        }
    }

    /** Starts a thread that takes the step again and again. */
    public void repeat(Runnable step) {
        scheduler.spawn(life, () -> {
            while (true) {
                try {
                    step.run();
                } catch (ClusterException _) {
                    // Whoever calls other nodes must expect this, and tries again.
                }
            }
        });
    }

    @Override
    public String clusterId() {
        return "simulated";
    }

    @Override
    public String bootId() {
        return bootId;
    }

    /** The system's clock, whose calls have been redirected to the scheduler. */
    @Override
    public Clock clock() {
        return Clock.SYSTEM;
    }

    @Override
    public Secret secret() {
        return Secret.NONE;
    }

    @Override
    public InetAddress bindAddress() {
        return InetAddress.getLoopbackAddress();
    }
}
