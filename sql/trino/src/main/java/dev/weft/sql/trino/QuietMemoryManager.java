package dev.weft.sql.trino;

import com.google.inject.Inject;
import dev.weft.sql.trino.admission.RestartYoungestQuery;
import dev.weft.sql.trino.task.host.MemoryCalls;
import dev.weft.sql.trino.task.placed.RunningTasks;
import io.airlift.json.JsonCodec;
import io.trino.execution.LocationFactory;
import io.trino.execution.scheduler.NodeSchedulerConfig;
import io.trino.memory.ClusterMemoryManager;
import io.trino.memory.LowMemoryKiller;
import io.trino.memory.LowMemoryKiller.ForTaskLowMemoryKiller;
import io.trino.memory.MemoryInfo;
import io.trino.memory.MemoryManagerConfig;
import io.trino.node.AllNodes;
import io.trino.node.InternalNodeManager;
import io.trino.server.ServerConfig;
import io.trino.spi.HostAddress;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import org.weakref.jmx.MBeanExporter;

/**
 * Trino asks every node for its memory once a second, from every gateway, at the expense of training. This asks only
 * the nodes where one of our tasks has been running for a while, since only those can be stuck for want of memory.
 */
public final class QuietMemoryManager extends ClusterMemoryManager {
    @Inject
    QuietMemoryManager(
            MemoryCalls calls,
            RunningTasks tasks,
            LocationFactory locations,
            MBeanExporter exporter,
            JsonCodec<MemoryInfo> codec,
            @ForTaskLowMemoryKiller LowMemoryKiller taskKiller,
            RestartYoungestQuery queryKiller,
            ServerConfig server,
            MemoryManagerConfig memory,
            NodeSchedulerConfig scheduler) {
        super(
                calls,
                new BusyNodes(tasks),
                locations,
                exporter,
                codec,
                taskKiller,
                queryKiller,
                server,
                memory,
                scheduler);
    }

    private record BusyNodes(RunningTasks tasks) implements InternalNodeManager {
        @Override
        public AllNodes getAllNodes() {
            return new AllNodes(
                    tasks.nodesBusyFor(Duration.ofSeconds(1)), Set.of(), Set.of(), Set.of(), Set.of(), Set.of());
        }

        @Override
        public boolean isGone(HostAddress address) {
            return false;
        }

        @Override
        public boolean refreshNodes(boolean forceAndWait) {
            return true;
        }

        @Override
        public void addNodeChangeListener(Consumer<AllNodes> listener) {}

        @Override
        public void removeNodeChangeListener(Consumer<AllNodes> listener) {}
    }
}
