package dev.weft.sql.trino.web;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Heap;
import dev.weft.sql.trino.reflect.PrivateField;
import io.airlift.http.server.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.IdleTimeout;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.handler.QoSHandler;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Invocable;

/**
 * Bounds what clients can hold of a node by being slow: threads that wait to read a body or to write a reply, headers that
 * never end, and connections that say nothing. Slowness alone is no offence. Only when one of these runs short are
 * connections closed, the worst first, and first of all those of the address that has most.
 */
public final class SlowClients extends Handler.Wrapper {
    private static final Duration ROUND = Duration.ofMillis(100);

    /**
     * How many threads may wait for slow clients, of the hundred that write results and the two hundred that read
     * requests.
     */
    private static final int WAITING_MAX = 48;

    /** A request that has waited for less than this in all may only be part of a burst. */
    private static final long GRACE_NANOS = Duration.ofMillis(200).toNanos();

    private static final long HEADER_BYTES_MAX = Heap.BYTES / 32;

    /** The most connections. An encrypted one holds about 64 kB. */
    private static final long CONNECTIONS_MAX = Math.min(Heap.BYTES / 8 / (64 << 10), 20_000);

    /** What one connection holds of something that is scarce, and how badly it has behaved. */
    private record Holder(EndPoint connection, long amount, long badness) {
        InetAddress address() {
            return connection.getRemoteSocketAddress() instanceof InetSocketAddress remote
                    ? remote.getAddress()
                    : InetAddress.getLoopbackAddress();
        }
    }

    private final Set<Exchange> waiting = ConcurrentHashMap.newKeySet();
    private BackgroundLoop sweeper;

    private SlowClients(Handler next) {
        super(next);
    }

    /**
     * Installs this handler in front of the server's own. The server is already running, and so has no public way to do
     * that.
     */
    public static void guard(HttpServer http) {
        Server server = PrivateField.<Server>of(HttpServer.class, "server").get(http);
        var guard = new SlowClients(limitTransfers(new UnansweredPolls(server.getHandler())));
        guard.setServer(server);
        server.addManaged(guard);
        PrivateField.of(Handler.Wrapper.class, "_handler").set(server, guard);
    }

    /** Uploads, exports and backups hold a thread throughout. Those beyond the limit wait without one. */
    private static Handler limitTransfers(Handler next) {
        var queue = new QoSHandler(next);
        queue.includePath("/weft/*");
        queue.setMaxRequestCount(2 * WAITING_MAX);
        queue.setMaxSuspend(Duration.ofSeconds(30));
        return queue;
    }

    @Override
    protected void doStart() throws Exception {
        super.doStart();
        sweeper = BackgroundLoop.start(Thread.ofPlatform().daemon().name("slow-clients"), () -> ROUND, this::sweep);
    }

    @Override
    protected void doStop() throws Exception {
        sweeper.close();
        super.doStop();
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) throws Exception {
        var exchange =
                new Exchange(request.getConnectionMetaData().getConnection().getEndPoint());
        Request.addCompletionListener(request, _ -> waiting.remove(exchange));
        Request watched = new Request.Wrapper(request) {
            @Override
            public void demand(Runnable arrived) {
                exchange.beginWait();
                super.demand(Invocable.from(Invocable.getInvocationType(arrived), () -> {
                    exchange.endWait();
                    arrived.run();
                }));
            }
        };
        return super.handle(
                watched,
                new Response.Wrapper(watched, response) {
                    @Override
                    public void write(boolean last, ByteBuffer bytes, Callback written) {
                        exchange.beginWait();
                        super.write(last, bytes, Callback.from(exchange::endWait, written));
                    }
                },
                callback);
    }

    private void sweep() {
        shed(
                WAITING_MAX,
                waiting.stream()
                        .map(exchange -> new Holder(exchange.connection, 1, exchange.waitedNanos()))
                        .filter(holder -> holder.badness() > GRACE_NANOS));
        List<EndPoint> connections = Stream.of(getServer().getConnectors())
                .flatMap(connector -> connector.getConnectedEndPoints().stream())
                .toList();
        shed(CONNECTIONS_MAX, connections.stream().map(each -> new Holder(each, 1, idleMillis(each))));
        shed(
                HEADER_BYTES_MAX,
                connections.stream().map(each -> new Holder(each, headerBytes(each), headerBytes(each))));
    }

    private static void shed(long limit, Stream<Holder> stream) {
        List<Holder> holders = stream.toList();
        long total = holders.stream().mapToLong(Holder::amount).sum();
        if (total <= limit) {
            return;
        }
        Map<InetAddress, Long> byAddress = holders.stream()
                .collect(Collectors.groupingBy(Holder::address, Collectors.summingLong(Holder::amount)));
        Map<Holder, Long> crowd = new IdentityHashMap<>();
        holders.forEach(holder -> crowd.put(holder, byAddress.getOrDefault(holder.address(), 0L)));
        Iterator<Holder> worstFirst = holders.stream()
                .sorted(Comparator.<Holder>comparingLong(crowd::get)
                        .thenComparingLong(Holder::badness)
                        .reversed())
                .iterator();
        while (total > limit) {
            Holder worst = worstFirst.next();
            worst.connection().close(new TimeoutException("The node is short of room for slow clients"));
            total -= worst.amount();
        }
    }

    private static long idleMillis(EndPoint connection) {
        return connection instanceof IdleTimeout timed ? timed.getIdleFor() : 0;
    }

    private static long headerBytes(EndPoint connection) {
        return switch (connection.getConnection()) {
            case SslConnection tls -> headerBytes(tls.getSslEndPoint());
            case HttpConnection http -> Math.max(0, http.getParser().getHeaderLength());
            case null, default -> 0;
        };
    }

    /** One request and its reply. */
    private final class Exchange {
        private final EndPoint connection;
        private long earlierNanos;
        private long sinceNanos;

        Exchange(EndPoint connection) {
            this.connection = connection;
        }

        synchronized void beginWait() {
            sinceNanos = System.nanoTime();
            waiting.add(this);
        }

        synchronized void endWait() {
            earlierNanos = waitedNanos();
            waiting.remove(this);
        }

        synchronized long waitedNanos() {
            return earlierNanos + (waiting.contains(this) ? System.nanoTime() - sinceNanos : 0);
        }
    }
}
