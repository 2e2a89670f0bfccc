package dev.weft.trainer.exec.run;

import dev.weft.cluster.rpc.Alarm;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Session;
import dev.weft.trainer.exec.Engine;
import dev.weft.trainer.exec.Host;
import dev.weft.trainer.exec.RunSpec;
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

/** A node's block executor: starts runs, and hands each the connections that its peers open. */
public final class Executor implements Engine {
    private static final Logger LOG = Logger.get(Executor.class);
    private static final int BACKLOG = 1024;

    /** A peer may be told to start a little before this node is. */
    private static final Duration START_GAP_MAX = Duration.ofSeconds(30);

    private final Handshake handshake;
    private final Path scratch;
    private final ServerSocketChannel listener;
    private final Map<String, Run> runs = new HashMap<>();

    /** @param scratch a directory for what runs spill */
    public Executor(InetSocketAddress address, Handshake handshake, Path scratch) throws IOException {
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

    /** Returns at once. The run plans and loads its tiles, and computes when it is allowed to. */
    @Override
    public synchronized Run start(RunSpec spec, Host host) {
        runs.values().removeIf(Run::isStopped);
        Run run = new Run(spec, host, handshake, scratch);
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
                Thread.ofVirtual().start(() -> admit(channel));
            } catch (ClosedChannelException _) {
                return;
            } catch (IOException e) {
                LOG.warn("Could not accept a block link: %s", e.getMessage());
            }
        }
    }

    private void admit(SocketChannel channel) {
        try {
            Session session = handshake.accept(channel);
            Link.Greeting greeting = greetingOn(channel, session);
            if (awaitRun(greeting.runId())
                    .filter(run -> run.accept(session, greeting.node()))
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

    /** Until then no run watches the link, so nobody else would notice that it has gone silent. */
    private static Link.Greeting greetingOn(SocketChannel channel, Session session) throws IOException {
        try (Alarm _ = Alarm.closing(channel, Links.SILENCE_MAX)) {
            return Link.readGreeting(session);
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
