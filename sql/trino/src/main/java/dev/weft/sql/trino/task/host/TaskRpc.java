package dev.weft.sql.trino.task.host;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.spi.HostAddress;
import io.trino.spi.TrinoTransportException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Calls to one node that are patient with a busy node, but not with a silent one. No single time limit can tell the two
 * apart, so while an answer is overdue and no other has come, the node is pinged. All calls share that ping: each needs a new
 * connection, and a hundred nodes' overdue calls would bury a busy one under handshakes. See journal/estate.md.
 */
final class TaskRpc {
    /**
     * The time limit of the first try, which doubles with each further one. After losing packets one connection can
     * stay stuck, while a new one gets through.
     */
    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration OVERDUE = Duration.ofMillis(1500);
    private static final Duration PING_TIMEOUT = Duration.ofMillis(1750);

    /** The limit of a third ping, for a node that takes connections and whose heartbeats arrive. It can only be busy or stuck. */
    private static final Duration BUSY_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration GLANCE = Duration.ofMillis(250);
    private static final int TRIES = 5;
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final Rpc rpc;
    private final Address address;
    private final BooleanSupplier isAlive;
    private final AtomicLong answers = new AtomicLong();

    /** The latest ping for each time limit. */
    private final Map<Duration, Future<?>> pings = new ConcurrentHashMap<>();

    /** @param isAlive gives the judge's verdict on the node */
    TaskRpc(Rpc rpc, Address address, BooleanSupplier isAlive) {
        this.rpc = rpc;
        this.address = address;
        this.isAlive = isAlive;
    }

    Address address() {
        return address;
    }

    /**
     * @param attempt how often the statement has been restarted, or its {@link NodePatience}. Each time it gets more patient, so that it still ends
     *     on a cluster where every node is slow
     * @throws TrinoTransportException if the node cannot be reached
     */
    <Q, R> RpcMessage<R> call(Endpoint<Q, R> endpoint, RpcMessage<Q> request, int attempt) {
        for (int tries = 1; ; tries++) {
            Duration timeout = FIRST_TIMEOUT.multipliedBy(1L << (tries - 1));
            try {
                return await(send(endpoint, request, timeout), attempt);
            } catch (Unreachable e) {
                if (tries == TRIES) {
                    throw broken(e);
                }
                Uninterruptibles.sleepUninterruptibly(PAUSE.multipliedBy(tries));
            }
        }
    }

    private <Q, R> Future<RpcMessage<R>> send(Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
        return CompletableFuture.supplyAsync(
                () -> {
                    RpcMessage<R> answer = rpc.exchange(Peer.at(address), endpoint, request, timeout);
                    answers.incrementAndGet();
                    return answer;
                },
                Thread::startVirtualThread);
    }

    private <T> T await(Future<T> answer, int attempt) {
        while (true) {
            long before = answers.get();
            Optional<T> result = within(OVERDUE, answer);
            if (result.isPresent()) {
                return result.get();
            }
            awaitSignOfLife(() -> answers.get() != before || answer.state() == Future.State.SUCCESS, attempt);
        }
    }

    private void awaitSignOfLife(BooleanSupplier heard, int attempt) {
        // One miss is too few, because it may only be that this node was paused itself. It also closes the idle
        // connections, so the second tells whether a new one gets through.
        Duration timeout = PING_TIMEOUT.multipliedBy(1 + attempt);
        Optional<Unreachable> missed = ping(timeout, heard).flatMap(_ -> ping(timeout, heard));
        if (missed.filter(Unreachable::peerIsRunning).isPresent()) {
            Optional<Unreachable> last = ping(BUSY_TIMEOUT, () -> heard.getAsBoolean() || !isAlive.getAsBoolean());
            missed = last.isPresent() ? last : missed;
        }
        if (missed.isPresent() && !heard.getAsBoolean()) {
            throw broken(missed.get());
        }
    }

    /** Waits for a ping until it has ended or is no longer needed, and returns its failure. */
    private Optional<Unreachable> ping(Duration timeout, BooleanSupplier needless) {
        if (needless.getAsBoolean()) {
            return Optional.empty();
        }
        Future<?> ping = pings.compute(
                timeout,
                (_, last) -> last == null || last.isDone() ? send(TaskCalls.PING, RpcMessage.of(null), timeout) : last);
        try {
            boolean over = false;
            while (!over) {
                over = within(GLANCE, ping).isPresent() || needless.getAsBoolean();
            }
            return Optional.empty();
        } catch (Unreachable e) {
            return Optional.of(e);
        }
    }

    private static <T> Optional<T> within(Duration time, Future<T> answer) {
        try {
            return Optional.of(Uninterruptibles.getUninterruptibly(answer, time));
        } catch (TimeoutException _) {
            return Optional.empty();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e);
        }
    }

    private TrinoTransportException broken(Unreachable cause) {
        return new TrinoTransportException(
                WeftError.NODE_FAILED,
                HostAddress.fromParts(address.host(), address.port()),
                cause.getMessage() + "; the statement can be retried",
                cause);
    }
}
