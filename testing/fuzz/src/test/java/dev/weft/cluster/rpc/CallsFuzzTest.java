package dev.weft.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.fuzz.Fuzzer;
import dev.weft.fuzz.Pipe;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CallsFuzzTest {
    private static final Endpoint<Transaction, Transaction> ECHO =
            new Endpoint<>("echo", Transaction.class, Transaction.class);

    /** The only bytes that a node reads from a stranger. The seed is the node's own greeting, and a guess at a proof. */
    @Test
    void noGreetingOpensALink() throws Exception {
        Handshake handshake = new Handshake(Secret.of("a secret that the stranger does not know"), "node");
        Pipe listener = new Pipe();
        assertThatThrownBy(() -> handshake.accept(listener)).isInstanceOf(EOFException.class);
        byte[] seed = Arrays.copyOf(listener.written(), listener.written().length + 32);
        Fuzzer.of("handshakes", List.of(seed))
                .refusingWith(List.of(EOFException.class))
                .run(input -> {
                    try {
                        fail("Let in " + handshake.accept(new Pipe(input)).peerId());
                    } catch (Handshake.Refused _) {
                        // It was read to the end, and judged.
                    }
                });
    }

    @Test
    void frames() throws Exception {
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.register(ECHO, request -> request);
        Transaction value = Transaction.on(Snapshot.EMPTY)
                .requireAbsent("a")
                .put("a", List.of(1, 2), List.of("f"))
                .delete("b")
                .build();
        Pipe sound = new Pipe();
        Dispatcher.request(ECHO, new RpcMessage<>(value, ByteBuffer.allocate(9)))
                .writeTo(sound);
        Fuzzer.of("call frames", List.of(sound.written()))
                .refusingWith(List.of(IOException.class))
                .allocatingAtMost(3L * RpcMessage.DATA_BYTES_MAX)
                .run(input -> assertThat(dispatcher
                                .answer(RpcFrame.readFrom(new Pipe(input)))
                                .name())
                        .isIn("ok", "failed", "unserved"));
    }
}
