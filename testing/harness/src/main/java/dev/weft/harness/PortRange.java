package dev.weft.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/**
 * Ports for one local cluster, taken from WEFT_TEST_PORTS (such as {@code 24000-24999}).
 *
 * <p>Node i uses {@code first + i} and the same at +200, +400, +600 and +800, so several small clusters interleave in
 * one block of a thousand. A range is claimed, against other processes too, by listening on the port after its last.
 */
public final class PortRange implements AutoCloseable {
    /** These lie below the ports that Linux hands out to outgoing connections. */
    private static final String DEFAULT_PORTS = "10000-19999";

    /** Browsers refuse to connect to this port, so the console of a node that listened there could not be opened. */
    private static final int BLOCKED_BY_BROWSERS = 10080;

    private static final int BLOCK = 1000;
    private static final int STRIDE = 200;
    private static final int SLOT = 10;

    private final int first;
    private final ServerSocket claim;

    private PortRange(int first, ServerSocket claim) {
        this.first = first;
        this.claim = claim;
    }

    /** Claims ports with room for at least 9 nodes, so that a small cluster can grow. */
    public static PortRange claim(int nodes) {
        String ports = System.getenv().getOrDefault("WEFT_TEST_PORTS", DEFAULT_PORTS);
        String[] bounds = ports.split("-");
        int width = (nodes / SLOT + 1) * SLOT;
        for (int block = Integer.parseInt(bounds[0]);
                block + BLOCK - 1 <= Integer.parseInt(bounds[1]);
                block += BLOCK) {
            for (int first = block; first + width <= block + STRIDE; first += width) {
                if (first <= BLOCKED_BY_BROWSERS && BLOCKED_BY_BROWSERS < first + width) {
                    continue;
                }
                try {
                    return claim(first, width);
                } catch (IOException _) {
                    // Those ports are taken, so try the next.
                }
            }
        }
        throw new IllegalStateException("No free ports for " + nodes + " nodes in " + ports);
    }

    /** Claims room for 9 nodes at exactly this port, or throws if one of the ports is taken. */
    public static PortRange claimFrom(int first) throws IOException {
        return claim(first, SLOT);
    }

    private static PortRange claim(int first, int width) throws IOException {
        var range = new PortRange(first, listen(first + width - 1));
        try {
            for (int offset = 0; offset < BLOCK; offset += STRIDE) {
                for (int port : IntStream.range(first, first + width - 1).toArray()) {
                    listen(port + offset).close();
                }
            }
            return range;
        } catch (IOException e) {
            range.close();
            throw e;
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    public int first() {
        return first;
    }

    @Override
    public void close() {
        try {
            claim.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
