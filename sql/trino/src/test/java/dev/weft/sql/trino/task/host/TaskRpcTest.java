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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class TaskRpcTest {
    private static final Address NODE = new Address("node", 1);
    private static final Endpoint<Void, String> WORK = new Endpoint<>("work", Void.class, String.class);

    private final CompletableFuture<String> answer = new CompletableFuture<>();
    private final AtomicInteger calls = new AtomicInteger();
    private final AtomicBoolean alive = new AtomicBoolean(true);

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

    @Test
    void aLiveNodeThatTakesConnectionsIsWaitedForThoughTwoPingsAreLost() {
        Runnable ping = () -> {
            if (calls.incrementAndGet() <= 2) {
                throw silenceOnceConnected();
            }
            answer.complete("done");
        };
        assertThat(call(answer::join, ping)).isEqualTo("done");
    }

    @Test
    void aNodeThatTakesConnectionsIsGivenUpOnceItIsJudgedDown() {
        Runnable ping = () -> {
            if (calls.incrementAndGet() <= 2) {
                throw silenceOnceConnected();
            }
            alive.set(false);
            answer.join();
        };
        assertThatExceptionOfType(TrinoTransportException.class).isThrownBy(() -> call(answer::join, ping));
        answer.complete("too late");
    }

    @Test
    void aLiveNodeThatNeverAnswersIsGivenUp() {
        assertThatExceptionOfType(TrinoTransportException.class)
                .isThrownBy(() -> call(answer::join, () -> {
                    throw silenceOnceConnected();
                }));
        answer.complete("too late");
    }

    @Test
    void overdueCallsShareOnePing() {
        var pings = new AtomicInteger();
        var pong = new CompletableFuture<Void>();
        Runnable ping = () -> {
            pings.incrementAndGet();
            pong.join();
        };
        var node = new TaskRpc(new Node(answer::join, ping), NODE, alive::get);
        List<CompletableFuture<String>> waiting = Stream.generate(
                        () -> CompletableFuture.supplyAsync(() -> call(node), Thread::startVirtualThread))
                .limit(20)
                .toList();
        answer.completeOnTimeout("done", 2500, TimeUnit.MILLISECONDS);
        assertThat(waiting).map(CompletableFuture::join).containsOnly("done");
        assertThat(pings).hasValueLessThanOrEqualTo(1);
        pong.complete(null);
    }

    @Test
    void theAnswerToAnotherCallIsASignOfLife() {
        var node = new AtomicReference<TaskRpc>();
        var pings = new AtomicInteger();
        Runnable ping = () -> {
            switch (pings.incrementAndGet()) {
                case 2 -> call(node.get());
                case 3 -> answer.complete("done");
                default -> {}
            }
            throw silence();
        };
        node.set(new TaskRpc(
                new Node(() -> calls.incrementAndGet() == 1 ? answer.join() : "quick", ping), NODE, alive::get));
        assertThat(call(node.get())).isEqualTo("done");
    }

    private String call(Supplier<String> work, Runnable ping) {
        return call(new TaskRpc(new Node(work, ping), NODE, alive::get));
    }

    private static String call(TaskRpc node) {
        return node.call(WORK, RpcMessage.of(null), 0).value();
    }

    private static Unreachable silenceOnceConnected() {
        return new Unreachable(Peer.at(NODE), "no answer", null, true);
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
