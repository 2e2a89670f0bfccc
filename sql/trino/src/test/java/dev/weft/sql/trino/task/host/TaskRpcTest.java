package dev.weft.sql.trino.task.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import io.trino.spi.HostAddress;
import io.trino.spi.TrinoTransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class TaskRpcTest {
    private static final Address NODE = new Address("node", 1);
    private static final Endpoint<Void, String> WORK = new Endpoint<>("work", Void.class, String.class);

    private final CompletableFuture<String> answer = new CompletableFuture<>();
    private final AtomicInteger calls = new AtomicInteger();

    @Test
    void aBusyNodeIsWaitedForThoughOnePingIsLost() {
        Runnable ping = () -> {
            if (calls.incrementAndGet() == 1) {
                throw silence();
            }
            answer.complete("done");
        };
        assertThat(call(answer::join, ping)).isEqualTo("done");
    }

    @Test
    void aSilentNodeIsNamed() {
        assertThatExceptionOfType(TrinoTransportException.class)
                .isThrownBy(() -> call(answer::join, () -> {
                    throw silence();
                }))
                .withMessageEndingWith("the statement can be retried")
                .matches(failure -> failure.getRemoteHost().equals(HostAddress.fromParts("node", 1)));
        answer.complete("too late");
    }

    @Test
    void aCallWhoseConnectionBreaksIsMadeAgain() {
        Supplier<String> work = () -> {
            if (calls.incrementAndGet() == 1) {
                throw silence();
            }
            return "done";
        };
        assertThat(call(work, () -> {})).isEqualTo("done");
    }

    private static String call(Supplier<String> work, Runnable ping) {
        return new TaskRpc(new Node(work, ping), NODE)
                .call(WORK, RpcMessage.of(null), 0)
                .value();
    }

    private static Unreachable silence() {
        return new Unreachable(Peer.at(NODE), "no answer", null);
    }

    private record Node(Supplier<String> work, Runnable ping) implements Rpc {
        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            if (endpoint.equals(TaskCalls.PING)) {
                ping.run();
                return RpcMessage.of(null);
            }
            return RpcMessage.of(endpoint.responseType().cast(work.get()));
        }

        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            throw new UnsupportedOperationException();
        }
    }
}
