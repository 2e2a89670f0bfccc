package dev.weft.executor.run;

import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.PeerConnection;
import dev.weft.executor.Activity;
import dev.weft.executor.RunSpec;
import dev.weft.executor.flow.BlockMessage;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.PinnedBlocks;
import dev.weft.executor.run.LinkProtocol.Envelope;
import dev.weft.planner.schedule.Schedule;
import dev.weft.planner.task.BroadcastTree;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import dev.weft.tensor.wire.MatrixCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The connections between this node and the other nodes of a run, each with a thread of its own. A reading thread never waits for the
 * arithmetic, so nodes cannot block each other in a cycle of full sockets, and a message that is only passing through is sent on at once.
 */
final class RunLinks {
    /** A link may be silent for as long as it would take to repeat the unsaved work, within these bounds. */
    static final int SILENT_SECONDS_MIN = 8;

    private static final int SILENT_SECONDS_MAX = 16;

    private static final int CONNECT_MILLIS_MAX = 15_000;

    private final RunSpec spec;
    private final Handshake handshake;
    private final MemoryPool pool;
    private final RunThreads threads;
    private final RunMeter meter;
    private final Consumer<BlockMessage> inbox;
    private final Map<Integer, BlockingQueue<Envelope>> outboxes = new ConcurrentHashMap<>();
    private final Map<LinkProtocol, Watch> inbound = new ConcurrentHashMap<>();

    private volatile int unsavedSeconds;
    private volatile List<RunSpec.Peer> peers;

    private static final class Watch {
        final int peer;
        long bytesSeen;
        int silentSeconds;
        int silentSecondsAllowed = SILENT_SECONDS_MIN;

        Watch(int peer) {
            this.peer = peer;
        }
    }

    RunLinks(
            RunSpec spec,
            Handshake handshake,
            MemoryPool pool,
            RunThreads threads,
            RunMeter meter,
            Consumer<BlockMessage> inbox) {
        this.spec = spec;
        this.peers = spec.peers();
        this.handshake = handshake;
        this.pool = pool;
        this.threads = threads;
        this.meter = meter;
        this.inbox = inbox;
        threads.start("watch", -1, this::watch);
    }

    /** Learns of nodes that take the places from one on. A call may be repeated. */
    synchronized void admit(int firstPlace, List<RunSpec.Peer> newcomers) {
        if (firstPlace == peers.size()) {
            peers = Stream.concat(peers.stream(), newcomers.stream()).toList();
        }
    }

    /** Opens the connections that a schedule will use, all at once instead of one by one along the pipeline. */
    void prepare(Schedule schedule) {
        for (Task task : schedule.tasks()) {
            if (task.work() instanceof Work.Send send) {
                send.route().forEach(this::outbox);
            } else if (task.work() instanceof Work.Receive(var _, List<Integer> route, var _)) {
                int position = route.indexOf(spec.self());
                int copies = BroadcastTree.firstCopies(route.size(), task.turns());

                BroadcastTree.strides(Math.ceilDiv(route.size(), copies))
                        .forEach(stride -> outbox(route.get((position + stride) % route.size())));
            }
        }
    }

    /** Notes that this node has saved its share of a version. */
    void saved() {
        unsavedSeconds = 0;
    }

    /**
     * Queues a message for the first node of its route. The caller gives up its reference to the message's block, which is released once it is
     * sent.
     */
    void send(BlockMessage message, List<Integer> route) {
        outbox(route.getFirst()).add(new Envelope(message, route.subList(1, route.size())));
    }

    /** Reads a peer's connection until the run ends, and then closes it. */
    boolean accept(PeerConnection channel, int peer) {
        if (peer < 0 || peer >= peers.size() || !peers.get(peer).nodeId().equals(channel.peerId())) {
            return false;
        }
        return threads.start("from-" + peer, peer, () -> {
            try (channel) {
                receive(new LinkProtocol(channel, () -> peers.size()), peer);
            }
        });
    }

    private void receive(LinkProtocol linkProtocol, int peer) throws IOException {
        askForPromptWaking();
        inbound.put(linkProtocol, new Watch(peer));
        RunMeter.Share share = meter.receiving();
        while (true) {
            Envelope envelope = linkProtocol.read(pool);
            meter.traceHop(Activity.ARRIVAL, envelope.message(), peer, linkProtocol.arrivingSince());
            envelope.message().maySpill();
            for (List<Integer> branch : BroadcastTree.branches(envelope.onward())) {
                envelope.message().block().retain();
                send(envelope.message(), branch);
            }
            inbox.accept(envelope.message());
            share.add(envelope.message().length());
        }
    }

    /** That costs more switches between threads, which a node of one core or with cheap links does not win back. */
    private void askForPromptWaking() {
        if (spec.threads() > 1 && spec.layout().wire() == MatrixCodec.Effort.TIGHT) {
            PromptWaking.ask();
        }
    }

    private BlockingQueue<Envelope> outbox(int peer) {
        return outboxes.computeIfAbsent(peer, _ -> {
            BlockingQueue<Envelope> outbox = new LinkedBlockingQueue<>();
            threads.start("to-" + peer, peer, () -> transmit(peer, outbox));
            return outbox;
        });
    }

    private void transmit(int peer, BlockingQueue<Envelope> outbox) throws IOException, InterruptedException {
        askForPromptWaking();
        RunSpec.Peer address = peers.get(peer);
        try (SocketChannel channel = SocketChannel.open()) {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
            channel.socket().connect(new InetSocketAddress(address.host(), address.port()), CONNECT_MILLIS_MAX);
            PeerConnection peerConnection = handshake.initiate(channel, address.nodeId());
            LinkProtocol.greet(peerConnection, new LinkProtocol.Greeting(spec.id(), spec.self()));
            LinkProtocol linkProtocol = new LinkProtocol(peerConnection, () -> peers.size());
            RunMeter.Share share = meter.sendingTo(address.nodeId());
            while (true) {
                Envelope envelope = outbox.poll(1, TimeUnit.SECONDS);
                if (envelope == null) {
                    linkProtocol.writeSignOfLife();
                } else {
                    long begun = System.nanoTime();
                    try (var _ = PinnedBlocks.of(envelope.message().block(), pool)) {
                        share.add(linkProtocol.write(envelope));
                    }
                    meter.traceHop(Activity.DEPARTURE, envelope.message(), peer, begun);
                    envelope.message().block().release();
                }
            }
        }
    }

    /**
     * Fails the run when a peer has been silent for too long. It counts its own ticks instead of reading the clock, so that a node that was
     * itself paused does not wake up and blame its peers.
     */
    private void watch() throws InterruptedException {
        while (true) {
            TimeUnit.SECONDS.sleep(1);
            unsavedSeconds++;
            inbound.forEach((linkProtocol, watch) -> {
                long seen = linkProtocol.bytesRead();
                watch.silentSeconds = seen == watch.bytesSeen ? watch.silentSeconds + 1 : 0;
                watch.bytesSeen = seen;
                if (watch.silentSeconds == 0) {
                    watch.silentSecondsAllowed = Math.clamp(unsavedSeconds, SILENT_SECONDS_MIN, SILENT_SECONDS_MAX);
                } else if (watch.silentSeconds >= watch.silentSecondsAllowed) {
                    threads.fail(watch.peer, new IOException("The link was silent for " + watch.silentSeconds + " s"));
                }
            });
        }
    }
}
