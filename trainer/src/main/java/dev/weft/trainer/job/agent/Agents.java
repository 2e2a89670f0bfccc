package dev.weft.trainer.job.agent;

import com.google.common.cache.CacheBuilder;
import dev.weft.algebra.Program;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.store.Store;
import dev.weft.trainer.exec.Engine;
import dev.weft.trainer.exec.RunSpec;
import dev.weft.trainer.exec.run.Executor;
import dev.weft.trainer.feed.Feeds;
import dev.weft.trainer.job.protocol.Assignment;
import dev.weft.trainer.job.protocol.Calls;
import dev.weft.trainer.job.protocol.Capacity;
import dev.weft.trainer.job.protocol.Permit;
import dev.weft.trainer.job.protocol.RunId;
import dev.weft.trainer.job.protocol.Timeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps at most one agent for each job: that of the latest epoch that this node has heard of. */
public final class Agents implements AutoCloseable {
    private static final int JOBS_REMEMBERED = 1_000;

    private final ClusterNode cluster;
    private final Store store;
    private final Feeds feeds;
    private final int threads;
    private final long memoryBytes;
    private final Engine executor;
    private final Speedometer speedometer;
    private final Map<Long, Agent> byJob = new ConcurrentHashMap<>();
    private final Map<Long, Long> bytesByJob = new ConcurrentHashMap<>();

    /** So that an assignment that was held up on its way cannot revive an epoch. */
    private final Map<Long, Long> closedEpochByJob = CacheBuilder.newBuilder()
            .maximumSize(JOBS_REMEMBERED)
            .<Long, Long>build()
            .asMap();

    private volatile Timeline lastTimeline = Timeline.NONE;

    public Agents(ClusterNode cluster, Store store, Feeds feeds, Engine executor, int threads, long memoryBytes) {
        this.cluster = cluster;
        this.store = store;
        this.feeds = feeds;
        this.threads = threads;
        this.memoryBytes = memoryBytes;
        this.executor = executor;
        this.speedometer = new Speedometer(byJob::isEmpty);
        cluster.rpc().handle(Calls.START, packed -> {
            Assignment assignment = packed.unpack();
            return start(assignment, assignment.model().program());
        });
        cluster.rpc().handle(Calls.PERMIT, this::permit);
        cluster.rpc().handle(Calls.TRACE, count -> timeline().latest(count));
        cluster.rpc().handle(Calls.MEASURE, _ -> speedometer.sustainedFlops(threads));
        cluster.rpc().handle(Calls.CLOSE, run -> {
            close(run);
            return null;
        });
        cluster.membership().publish(Capacity.NAME, this::capacity);
    }

    /** Opens the executor's port. */
    public static Engine listen(ClusterNode cluster, Path scratch) {
        int port = cluster.self().address().blockPort();
        try {
            return new Executor(new InetSocketAddress(cluster.bindAddress(), port), cluster.handshake(), scratch);
        } catch (IOException e) {
            throw new ClusterException("Cannot listen on port %d: %s".formatted(port, e.getMessage()), e);
        }
    }

    public boolean isBusy() {
        return !byJob.isEmpty();
    }

    private Timeline timeline() {
        return byJob.values().stream()
                .map(Agent::timeline)
                .max(Comparator.comparingLong(Timeline::job))
                .orElse(lastTimeline);
    }

    private Capacity capacity() {
        return new Capacity(speedometer.flops(), threads, memoryBytes, Map.copyOf(bytesByJob));
    }

    private synchronized boolean start(Assignment assignment, Program program) {
        RunId run = assignment.run();
        close(new RunId(run.job(), run.epoch() - 1));
        if (closedEpochByJob.get(run.job()) >= run.epoch()) {
            return false;
        }
        if (agentOf(run).isPresent()) {
            return true;
        }
        List<RunSpec.Peer> peers = assignment.nodes().stream()
                .map(node -> new RunSpec.Peer(
                        node.id(), node.address().host(), node.address().blockPort()))
                .toList();
        int self = peers.stream()
                .map(RunSpec.Peer::nodeId)
                .toList()
                .indexOf(cluster.self().id());
        long needed = assignment.seats().get(self).memoryBytes();
        long free = capacity().bytesFreeFor(run.job());
        if (needed > free) {
            throw new ClusterException("other jobs have taken its memory");
        }
        RunSpec spec = new RunSpec(
                run.toString(), program, assignment.layout(), self, peers, assignment.fromVersion(), threads, free);
        Agent agent = new Agent(cluster, store, feeds.reader(), assignment);
        try {
            agent.start(executor, spec, () -> close(run));
        } catch (RuntimeException e) {
            agent.close();
            throw e;
        }
        byJob.put(run.job(), agent);
        bytesByJob.put(run.job(), needed);
        return true;
    }

    private boolean permit(Permit permit) {
        Optional<Agent> agent = agentOf(permit.run());
        agent.ifPresent(found -> {
            permit.changes().forEach(change -> bytesByJob.replace(permit.run().job(), change.memoryBytes()));
            found.permit(permit);
        });
        return agent.isPresent();
    }

    private Optional<Agent> agentOf(RunId run) {
        return Optional.ofNullable(byJob.get(run.job()))
                .filter(agent -> agent.assignment().run().equals(run));
    }

    /** Closes this epoch and all before it. */
    private synchronized void close(RunId run) {
        closedEpochByJob.merge(run.job(), run.epoch(), Math::max);
        Agent agent = byJob.get(run.job());
        if (agent != null && agent.assignment().run().epoch() <= run.epoch()) {
            lastTimeline = agent.timeline();
            byJob.remove(run.job());
            bytesByJob.remove(run.job());
            agent.close();
        }
    }

    @Override
    public synchronized void close() {
        speedometer.close();
        byJob.values().forEach(agent -> close(agent.assignment().run()));
        try {
            executor.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
