package dev.weft.cluster.raft.call;

import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.RpcException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** What came of putting one question to several gateways. */
public record RollCall<A>(List<A> answers, List<Silence> silences) {
    /** @param running whether a process is there all the same */
    public record Silence(Address gateway, String why, boolean running) {}

    public static <A> RollCall<A> take(Collection<Address> gateways, Function<Address, A> ask, Executor threads) {
        List<Silence> silences = new CopyOnWriteArrayList<>();
        Function<Address, A> noting = gateway -> {
            try {
                return askTwice(gateway, ask);
            } catch (RpcException e) {
                silences.add(new Silence(gateway, String.valueOf(e.getMessage()), e.peerIsRunning()));
                throw e;
            }
        };
        List<A> answers = List.copyOf(
                FanOut.ask(gateways, Function.identity(), noting, threads).values());
        return new RollCall<>(answers, List.copyOf(silences));
    }

    /** A connection that was kept open outlasts a machine that loses power. Only a new one tells that from a pause. */
    private static <A> A askTwice(Address gateway, Function<Address, A> ask) {
        try {
            return ask.apply(gateway);
        } catch (RpcException e) {
            if (!e.peerIsRunning()) {
                throw e;
            }
            return ask.apply(gateway);
        }
    }
}
