package dev.weft.harness.hostile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An attack under way. It speaks HTTP by hand, so that it can stop anywhere. Closing it ends its statements and connections. */
public final class Siege implements AutoCloseable {
    private static final Pattern NEXT = Pattern.compile("\"nextUri\":\"https?://[^/]*([^\"]*)\"");
    private static final Pattern REFUSAL =
            Pattern.compile("(?s)(?:\\AHTTP/\\S+ [45].*?\r\n\r\n|\"error\":\\{\"message\":\")([^\"\r\n]{0,120})");
    private static final int REFUSALS_MAX = 8;
    private static final int PIECE = 32 << 10;
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final Target target;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Set<String> unfinished = ConcurrentHashMap.newKeySet();
    private final List<Thread> threads = new ArrayList<>();
    private final LongAdder blows = new LongAdder();
    private final Set<String> refusals = ConcurrentHashMap.newKeySet();
    private volatile boolean struck;
    private volatile boolean over;

    interface Blow {
        void strike(int attacker) throws IOException;
    }

    Siege(Target target) {
        this.target = target;
    }

    /** How many requests have been sent or begun. */
    public long blows() {
        return blows.sum();
    }

    /** Whether some attacker has got to the end of a blow. */
    public boolean hasStruck() {
        return struck;
    }

    /** The beginnings of the first few different errors that the attackers were given. */
    public Set<String> refusals() {
        return Set.copyOf(refusals);
    }

    @Override
    public void close() {
        over = true;
        sockets.forEach(Siege::hangUp);
        for (Thread thread : threads) {
            try {
                thread.join();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
        for (String path : unfinished) {
            try (Socket socket = target.sockets()
                    .createSocket(target.url().getHost(), target.url().getPort())) {
                socket.setSoTimeout(5000);
                send(socket, head("DELETE", path, target.signature(target.user(0)), 0) + "\r\n");
                socket.getInputStream().read();
            } catch (IOException _) {
                // The gateway is down, and the statements with it.
                break;
            }
        }
    }

    Target target() {
        return target;
    }

    /** Each attacker strikes again soon after its last blow has ended, however that was. */
    void repeat(int attackers, Blow blow) {
        for (int index = 0; index < attackers; index++) {
            int attacker = index;
            threads.add(Thread.startVirtualThread(() -> {
                while (!over) {
                    try {
                        blow.strike(attacker);
                        struck = true;
                    } catch (IOException _) {
                        // Being cut off is no reason to stop.
                    }
                    LockSupport.parkNanos(PAUSE.toNanos());
                }
            }));
        }
    }

    /** Posts a statement, asks after it at most so many times, and returns where it would ask next. */
    Optional<String> run(String signature, String sql, int polls) throws IOException {
        Optional<String> next = next(exchange(head("POST", "/v1/statement", signature, sql.length()) + "\r\n" + sql));
        for (int poll = 0; next.isPresent(); poll++) {
            String path = next.get();
            unfinished.add(path);
            if (poll == polls) {
                break;
            }
            next = next(exchange(head("GET", path, signature, 0) + "\r\n"));
            unfinished.remove(path);
        }
        return next;
    }

    /** Sends the beginning of a request, then a byte every second, and never reads. Returns only by being cut off. */
    void stall(String beginning, String trickle) throws IOException {
        Socket socket = connect();
        try {
            send(socket, beginning);
            while (!over) {
                LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
                send(socket, trickle);
            }
        } finally {
            hangUp(socket);
            sockets.remove(socket);
        }
    }

    /** Without the empty line that ends it. Version 1.0 has no chunks, and the reply ends with the connection. */
    String head(String method, String path, String signature, int bodyLength) {
        return "%s %s HTTP/1.0\r\nHost: %s\r\n%s\r\nContent-Length: %d\r\n"
                .formatted(method, path, target.url().getAuthority(), signature, bodyLength);
    }

    String exchange(String request) throws IOException {
        Socket socket = connect();
        try (socket) {
            send(socket, request);
            String reply = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
            noteRefusal(reply);
            return reply;
        } finally {
            sockets.remove(socket);
        }
    }

    private void noteRefusal(String reply) {
        Matcher refusal = REFUSAL.matcher(reply);
        if (refusals.size() < REFUSALS_MAX && refusal.find()) {
            refusals.add(refusal.group(1).replaceAll("\\d+", "N"));
        }
    }

    private Socket connect() throws IOException {
        Socket socket = target.sockets().createSocket();
        sockets.add(socket);
        if (over) {
            hangUp(socket);
        }
        socket.setReceiveBufferSize(16 << 10);
        socket.connect(
                new InetSocketAddress(target.url().getHost(), target.url().getPort()), 5000);
        blows.increment();
        return socket;
    }

    private static Optional<String> next(String reply) {
        Matcher next = NEXT.matcher(reply);
        return next.find() ? Optional.of(next.group(1)) : Optional.empty();
    }

    private static void send(Socket socket, String text) throws IOException {
        for (int at = 0; at < text.length(); at += PIECE) {
            socket.getOutputStream()
                    .write(text.substring(at, Math.min(text.length(), at + PIECE))
                            .getBytes(ISO_8859_1));
        }
    }

    private static void hangUp(Socket socket) {
        try {
            // Otherwise an encrypted socket would wait for a write that is stuck.
            socket.setSoLinger(true, 0);
            socket.close();
        } catch (IOException _) {
            // It is closed already.
        }
    }
}
