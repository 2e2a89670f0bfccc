package dev.weft.cluster;

import dev.weft.cluster.rpc.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Ten consecutive base ports for nodes under test, below the range that the system gives to outgoing connections. They are
 * claimed by listening on a port that such nodes do not use, so no other test takes them while their nodes are stopped.
 */
public final class TestPorts implements AutoCloseable {
    private static final int FIRST = Integer.getInteger("weft.test.first-port", 21_000);
    private static final int WIDTH = 10;
    private static final int RANGES = 20;
    private static int next = ThreadLocalRandom.current().nextInt(RANGES);

    private final int first;
    private final ServerSocket claim;

    private TestPorts(int first) throws IOException {
        this.first = first;
        claim = new ServerSocket(address(0).sparePort());
    }

    public static synchronized TestPorts claim() {
        for (int attempt = 0; attempt < RANGES; attempt++) {
            next = (next + 1) % RANGES;
            try {
                var ports = new TestPorts(FIRST + next * WIDTH);
                if (IntStream.range(0, WIDTH)
                        .mapToObj(ports::address)
                        .allMatch(address -> isFree(address.rpcPort()) && isFree(address.raftPort()))) {
                    return ports;
                }
                ports.close();
            } catch (IOException _) {
                // Another test has claimed these.
            }
        }
        throw new IllegalStateException("No ports are free");
    }

    public int first() {
        return first;
    }

    public Address address(int number) {
        return new Address("127.0.0.1", first + Objects.checkIndex(number, WIDTH));
    }

    @Override
    public void close() {
        try {
            claim.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
