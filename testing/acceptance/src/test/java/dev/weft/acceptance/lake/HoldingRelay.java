package dev.weft.acceptance.lake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weft.harness.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.Optional;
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
    private volatile Optional<Pattern> toLose = Optional.empty();
    private volatile byte[] lost;
    private volatile Optional<Pattern> toLeaveUnanswered = Optional.empty();
    private volatile Optional<Socket> unanswered = Optional.empty();
    private volatile Optional<Pattern> refused = Optional.empty();

    HoldingRelay(String server) throws IOException {
        listener = new ServerSocket(ports.first(), 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    try {
                        var upstream = new Socket(
                                InetAddress.getLoopbackAddress(),
                                URI.create(server).getPort());
                        Thread.startVirtualThread(() -> copy(client, upstream));
                        Thread.startVirtualThread(() -> copy(upstream, client));
                    } catch (IOException _) {
                        // The server is down, and may come back.
                        client.close();
                    }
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

    /** Breaks the connection under the next request in whose text a pattern is found, and keeps that request. */
    void loseOnce(Pattern request) {
        toLose = Optional.of(request);
    }

    /** Lets the next request in whose text a pattern is found arrive, and breaks the connection in place of its final answer. */
    void loseAnswerOnce(Pattern request) {
        toLeaveUnanswered = Optional.of(request);
    }

    boolean hasLostAnswer() {
        return unanswered.filter(Socket::isClosed).isPresent();
    }

    /** Spoils the signatures of the requests in whose head a pattern is found, so that the server refuses them. */
    void refuse(Pattern requests) {
        refused = Optional.of(requests);
    }

    /** Lets the lost request arrive after all, and waits for its answer. */
    void deliverLost() throws IOException {
        try (var late = new Socket(InetAddress.getLoopbackAddress(), ports.first())) {
            late.getOutputStream().write(lost);
            late.getInputStream().read();
        }
    }

    private void copy(Socket from, Socket to) {
        try (from;
                to) {
            var buffer = new byte[1 << 16];
            for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
                String text = new String(buffer, 0, count, ISO_8859_1);
                if (toLose.filter(request -> request.matcher(text).find()).isPresent()) {
                    toLose = Optional.empty();
                    lost = Arrays.copyOf(buffer, count);
                    return;
                }
                if (toLeaveUnanswered
                        .filter(request -> request.matcher(text).find())
                        .isPresent()) {
                    toLeaveUnanswered = Optional.empty();
                    unanswered = Optional.of(to);
                }
                if (unanswered.equals(Optional.of(from)) && text.startsWith("HTTP/1.1 200")) {
                    return;
                }
                if (refused.filter(requests -> requests.matcher(text).find()).isPresent()) {
                    buffer[text.indexOf("Signature=") + "Signature=".length()] = 'x';
                }
                if (held.matcher(text).find()) {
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
