package dev.weft.server.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.sql.spi.web.Probe;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Tells a gateway that is slow from one that is gone, so that no request needs a time limit. It asks for {@code /health}
 * every second, always on one connection. A gateway that is paused, cut off or without power does not answer, and one
 * whose machine has started again resets that connection, where it would have accepted a new one.
 */
public final class GatewayWatchdog implements AutoCloseable {
    private static final int TICK_MILLIS = 1000;
    private static final Duration NUDGE_INTERVAL = Duration.ofMillis(50);
    private static final int NUDGES_MAX = 60;

    public interface Work<T> {
        T with(Gateway gateway) throws IOException, SQLException, InterruptedException;
    }

    private final Gateway gateway;
    private final CompletableFuture<GatewayLost> loss = new CompletableFuture<>();
    private final Thread watcher;
    private final boolean restarting;

    /** Returns once the gateway has answered, or throws {@link GatewayLost}. */
    public GatewayWatchdog(Gateway gateway) {
        this.gateway = gateway;
        Socket socket = greet();
        Map<String, String> headers = headersFrom(socket);
        if (headers.containsKey(Probe.NO_CLIENTS_HEADER)) {
            throw gateway.unreachable(socket, new IOException(headers.get(Probe.NO_CLIENTS_HEADER)));
        }
        restarting = headers.containsKey(Probe.RESTARTING_HEADER);
        watcher = Thread.ofPlatform().daemon().name("gateway-watchdog").start(() -> watch(socket));
    }

    /** Whether the gateway said at first that it is about to be restarted, or still starting. */
    public boolean isRestarting() {
        return restarting;
    }

    /**
     * Does the work, unless the gateway is lost first. The loss is reported as a {@link GatewayLost} only if the work
     * has come to an end, so that it may be started again. The work runs on a virtual thread, which an interrupt frees
     * even from a socket.
     */
    public <T> T guard(Work<T> work) throws IOException, SQLException {
        var outcome = new CompletableFuture<T>();
        Thread worker = Thread.startVirtualThread(() -> {
            try {
                outcome.complete(work.with(gateway));
            } catch (Throwable e) {
                outcome.completeExceptionally(e);
            }
        });
        CompletableFuture.anyOf(outcome, loss).exceptionally(_ -> null).join();
        Interruption.holdIfBegun();
        if (outcome.isDone()) {
            return result(outcome);
        }
        // Interrupt again and again, because whatever the work closes on its way out may try to say goodbye to the
        // gateway.
        for (int nudge = 0; nudge < NUDGES_MAX && worker.isAlive(); nudge++) {
            worker.interrupt();
            Uninterruptibles.joinUninterruptibly(worker, NUDGE_INTERVAL);
        }
        throw worker.isAlive() ? new CommandException(loss.join().getMessage(), loss.join()) : loss.join();
    }

    private static <T> T result(CompletableFuture<T> outcome) throws IOException, SQLException {
        try {
            return outcome.join();
        } catch (CompletionException e) {
            Throwable failure = e.getCause();
            if (failure instanceof SQLException sql && Gateway.isLostConnection(sql)) {
                throw GatewayLost.midway(Gateway.lossOf(sql), sql);
            }
            Throwables.throwIfInstanceOf(failure, IOException.class);
            Throwables.throwIfInstanceOf(failure, SQLException.class);
            Throwables.throwIfUnchecked(failure);
            throw e;
        }
    }

    private void watch(Socket first) {
        try {
            // A proxy may close a connection in good order. So does a process that ends, but it cannot be greeted
            // again.
            for (Socket next = first; ; next = greet()) {
                try (Socket socket = next) {
                    while (!Thread.currentThread().isInterrupted() && staysOpen(socket) && answers(socket)) {}
                }
                Thread.sleep(TICK_MILLIS);
            }
        } catch (IOException | CommandException e) {
            loss.complete(GatewayLost.midway(CommandException.describe(Throwables.getRootCause(e)), e));
        } catch (InterruptedException _) {
            // The watchdog has been closed.
        }
    }

    private Socket greet() {
        Socket socket = gateway.open();
        try {
            socket.setSoTimeout(TICK_MILLIS);
            if (answers(socket)) {
                return socket;
            }
            throw new IOException("it closed the connection");
        } catch (IOException e) {
            throw gateway.unreachable(socket, e);
        }
    }

    /** Reads the headers of the first answer. Any trouble with that is left for the watcher to find. */
    private static Map<String, String> headersFrom(Socket socket) {
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        try {
            new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .map(line -> line.split(": *", 2))
                    .filter(header -> header.length == 2)
                    .forEach(header -> headers.put(header[0], header[1]));
        } catch (IOException | UncheckedIOException _) {
            // Those that came will do.
        }
        return headers;
    }

    /**
     * Asks for {@code /health}, and waits for any answer at all. Silence is counted in ticks, so that a pause of this
     * process is not held against the gateway.
     */
    private boolean answers(Socket socket) throws IOException {
        String request = "GET /health HTTP/1.1\r\nHost: " + gateway.uri().getAuthority() + "\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        for (int tick = 0; tick < gateway.patienceSeconds(); tick++) {
            try {
                return socket.getInputStream().read() >= 0;
            } catch (SocketTimeoutException _) {
                // No answer has come in this tick.
            }
        }
        throw new SocketTimeoutException("no sign of life for " + gateway.patienceSeconds() + " s");
    }

    /** Skips the rest of an answer, and then waits a tick. */
    private static boolean staysOpen(Socket socket) throws IOException {
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            return false;
        } catch (SocketTimeoutException _) {
            return true;
        }
    }

    @Override
    public void close() {
        watcher.interrupt();
    }
}
