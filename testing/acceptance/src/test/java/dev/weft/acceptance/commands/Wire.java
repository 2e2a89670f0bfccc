package dev.weft.acceptance.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Carries clients' connections to a gateway, until a certain text passes. Then a fault begins, just before that text. */
final class Wire implements AutoCloseable {
    sealed interface Fault {}

    /** As after a power loss: nothing more arrives, and nothing is closed. */
    record Silence() implements Fault {}

    /** The machine is back at once. It takes new connections, and resets an old one when the client uses it. */
    record Reboot() implements Fault {}

    /** That one message is late, and all else goes on. */
    record Delay(Duration length) implements Fault {}

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean struck = new AtomicBoolean();
    private final URI gateway;
    private final String trigger;
    private final Fault fault;

    Wire(URI gateway, String trigger, Fault fault) throws IOException {
        this.gateway = gateway;
        this.trigger = trigger;
        this.fault = fault;
        Thread.startVirtualThread(this::accept);
    }

    String server() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    boolean hasStruck() {
        return struck.get();
    }

    private void accept() {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(gateway.getHost(), gateway.getPort());
                sockets.add(client);
                sockets.add(server);
                boolean doomed = fault instanceof Silence || fault instanceof Reboot && !struck.get();
                Thread.startVirtualThread(() -> carry(client, server, doomed, fault instanceof Reboot));
                Thread.startVirtualThread(() -> carry(server, client, doomed, false));
            }
        } catch (IOException _) {
            // Closed.
        }
    }

    private void carry(Socket from, Socket to, boolean doomed, boolean resets) {
        try {
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
                if (doomed && struck.get()) {
                    if (resets) {
                        from.setSoLinger(true, 0);
                        from.close();
                    }
                    return;
                }
                int at = new String(buffer, 0, length, ISO_8859_1).indexOf(trigger);
                int before = at >= 0 && !struck.getAndSet(true) ? at : length;
                to.getOutputStream().write(buffer, 0, before);
                if (before < length && fault instanceof Delay(Duration delay)) {
                    Thread.sleep(delay);
                    to.getOutputStream().write(buffer, before, length - before);
                }
            }
            if (!(doomed && struck.get())) {
                to.shutdownOutput();
            }
        } catch (IOException | InterruptedException _) {
            // One end has gone.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
