package dev.weft.cluster;

import dev.weft.cluster.rpc.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Base ports for nodes under test, below the range that the system gives to outgoing connections. */
public final class TestPorts {
    private static final int FIRST = 21_000;
    private static final int COUNT = 200;
    private static int next = ThreadLocalRandom.current().nextInt(COUNT);

    private TestPorts() {}

    /** The first of some consecutive base ports that are free now. */
    public static synchronized int reserve(int count) {
        for (int attempt = 0; attempt < COUNT; attempt++) {
            next = next + count > COUNT ? 0 : next;
            int first = FIRST + next;
            next += count;
            if (IntStream.range(first, first + count)
                    .mapToObj(port -> new Address("127.0.0.1", port))
                    .allMatch(address -> isFree(address.rpcPort()) && isFree(address.raftPort()))) {
                return first;
            }
        }
        throw new IllegalStateException("No ports are free");
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
