package dev.weft.acceptance.lake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weft.harness.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Passes requests on to an S3 server, but can hold back those for Parquet files, or any others. That stops a statement in its middle. */
final class HoldingRelay implements AutoCloseable {
    private static final Pattern PARQUET = Pattern.compile("\\.parquet HTTP/");

    private final PortRange ports = PortRange.claim(1);
    private final ServerSocket listener;
    private volatile CompletableFuture<Void> released = CompletableFuture.completedFuture(null);
    private volatile boolean holding;
    private volatile Pattern held = PARQUET;

    HoldingRelay(String server) throws IOException {
        listener = new ServerSocket(ports.first(), 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    var upstream = new Socket(
                            InetAddress.getLoopbackAddress(), URI.create(server).getPort());
                    Thread.startVirtualThread(() -> copy(client, upstream));
                    Thread.startVirtualThread(() -> copy(upstream, client));
                }
            } catch (IOException _) {
                // The relay was closed.
            }
        });
    }

    String endpoint() {
        return "http://127.0.0.1:" + ports.first();
    }

    void hold() {
        hold(PARQUET);
    }

    /** Holds back the requests in whose text a pattern is found. */
    void hold(Pattern requests) {
        held = requests;
        holding = false;
        released = new CompletableFuture<>();
    }

    /** Whether a request has come since {@link #hold}. */
    boolean isHolding() {
        return holding;
    }

    void release() {
        released.complete(null);
    }

    private void copy(Socket from, Socket to) {
        try (from;
                to) {
            var buffer = new byte[1 << 16];
            for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
                if (held.matcher(new String(buffer, 0, count, ISO_8859_1)).find()) {
                    holding = true;
                    released.join();
                }
                to.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException _) {
            // One side has closed the connection.
        }
    }

    @Override
    public void close() throws IOException {
        release();
        listener.close();
        ports.close();
    }
}
