package dev.weft.executor.run;

import dev.weft.cluster.rpc.ChannelDeadline;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.PeerConnection;
import dev.weft.executor.BlockExecutor;
import dev.weft.executor.RunCallbacks;
import dev.weft.executor.RunSpec;
import io.airlift.log.Logger;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A node's block executor: starts runs, and hands each the connections that its peers open. */
public final class NodeExecutor implements BlockExecutor {
    private static final Logger LOG = Logger.get(NodeExecutor.class);
    private static final int BACKLOG = 1024;

    /** How long a connection waits for its run, since a peer may be told to start a little before this node is. */
    private static final Duration START_GAP_MAX = Duration.ofSeconds(30);

    private final Handshake handshake;
    private final Path scratch;
    private final ServerSocketChannel listener;
    private final Map<String, Run> runs = new HashMap<>();

    /** @param scratch a directory for what runs spill */
    public NodeExecutor(InetSocketAddress address, Handshake handshake, Path scratch) throws IOException {
        this.scratch = scratch;
        this.handshake = handshake;
        this.listener = ServerSocketChannel.open()
                .setOption(StandardSocketOptions.SO_REUSEADDR, true)
                .bind(address, BACKLOG);
        Thread.ofPlatform().daemon().name("train-accept").start(this::listen);
    }

    public int port() {
        return listener.socket().getLocalPort();
    }

    /** Starts a run, and returns at once. The run plans and loads its tiles, and computes when it is allowed to. */
    @Override
    public synchronized Run start(RunSpec spec, RunCallbacks runCallbacks) {
        runs.values().removeIf(Run::isStopped);
        Run run = new Run(spec, runCallbacks, handshake, scratch);
        runs.put(spec.id(), run);
        notifyAll();
        return run;
    }

    @Override
    public synchronized void close() throws IOException {
        listener.close();
        runs.values().forEach(Run::close);
    }

    private void listen() {
        while (listener.isOpen()) {
            try {
                SocketChannel channel = listener.accept();
                handshake.expect(channel);
                Thread.ofVirtual().start(() -> admit(channel));
            } catch (ClosedChannelException _) {
                return;
            } catch (IOException e) {
                LOG.warn("Could not accept a block link: %s", e.getMessage());
                LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            }
        }
    }

    private void admit(SocketChannel channel) {
        try {
            PeerConnection peerConnection = handshake.accept(channel);
            LinkProtocol.Greeting greeting = greetingOn(channel, peerConnection);
            if (awaitRun(greeting.runId())
                    .filter(run -> run.accept(peerConnection, greeting.node()))
                    .isPresent()) {
                return;
            }
        } catch (IOException | InterruptedException e) {
            LOG.debug("Refused a block link: %s", e.getMessage());
        }
        try {
            channel.close();
        } catch (IOException e) {
            LOG.debug("Could not close a block link: %s", e.getMessage());
        }
    }

    /**
     * Reads a link's greeting, with a time limit. Until then no run watches the link, so nobody else would notice that
     * it has gone silent.
     */
    private static LinkProtocol.Greeting greetingOn(SocketChannel channel, PeerConnection peerConnection)
            throws IOException {
        try (ChannelDeadline _ = ChannelDeadline.closing(channel, Duration.ofSeconds(RunLinks.SILENT_SECONDS_MIN))) {
            return LinkProtocol.readGreeting(peerConnection);
        }
    }

    private synchronized Optional<Run> awaitRun(String id) throws InterruptedException {
        long deadline = System.nanoTime() + START_GAP_MAX.toNanos();
        while (!runs.containsKey(id) && deadline - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        return Optional.ofNullable(runs.get(id));
    }
}
