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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/**
 * Calls to one node that are patient with a busy node, but not with a silent one. No single time limit can tell the two
 * apart, so while an answer is overdue, the node is asked something that costs it nothing.
 */
record TaskRpc(Rpc rpc, Address address) {
    /**
     * The time limit of the first try, which doubles with each further one. After losing packets one connection can
     * stay stuck, while a new one gets through.
     */
    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration OVERDUE = Duration.ofMillis(1500);
    private static final Duration PING_TIMEOUT = Duration.ofMillis(1750);

    /**
     * How often a silent node is pinged. Once is too few, because the first ping may have timed out only because this
     * node was paused itself.
     */
    private static final int PINGS = 2;

    private static final int TRIES = 5;
    private static final Duration PAUSE = Duration.ofMillis(50);

    /**
     * @param attempt how often the statement has been restarted. Each time it gets more patient, so that it still ends
     *     on a cluster where every node is slow
     * @throws TrinoTransportException if the node cannot be reached
     */
    <Q, R> RpcMessage<R> call(Endpoint<Q, R> endpoint, RpcMessage<Q> request, int attempt) {
        for (int tries = 1; ; tries++) {
            Duration timeout = FIRST_TIMEOUT.multipliedBy(1L << (tries - 1));
            try {
                return await(
                        CompletableFuture.supplyAsync(
                                () -> rpc.exchange(Peer.at(address), endpoint, request, timeout),
                                Thread::startVirtualThread),
                        attempt);
            } catch (Unreachable e) {
                if (tries == TRIES) {
                    throw broken(e);
                }
                Uninterruptibles.sleepUninterruptibly(PAUSE.multipliedBy(tries));
            }
        }
    }

    private <T> T await(Future<T> answer, int attempt) {
        while (true) {
            try {
                return Uninterruptibles.getUninterruptibly(answer, OVERDUE);
            } catch (TimeoutException _) {
                ping(answer, attempt);
            } catch (ExecutionException e) {
                Throwables.throwIfUnchecked(e.getCause());
                throw new IllegalStateException(e);
            }
        }
    }

    private void ping(Future<?> answer, int attempt) {
        for (int pings = 1; answer.state() != Future.State.SUCCESS; pings++) {
            try {
                rpc.call(Peer.at(address), TaskCalls.PING, null, PING_TIMEOUT.multipliedBy(1 + attempt));
                return;
            } catch (Unreachable e) {
                if (pings == PINGS && answer.state() != Future.State.SUCCESS) {
                    throw broken(e);
                }
            }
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
