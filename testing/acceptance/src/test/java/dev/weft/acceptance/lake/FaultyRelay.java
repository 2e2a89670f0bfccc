package dev.weft.acceptance.lake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weft.harness.PortRange;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Passes whole HTTP requests on to a server, one for each connection. A rule may act before or after each, and send any bytes for its answer. */
final class FaultyRelay implements AutoCloseable {
    static final String UNAVAILABLE = "HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
    static final String FORBIDDEN = "HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
    static final String END_OF_HEAD = "\r\n\r\n";

    private static final Pattern LENGTH = Pattern.compile("(?im)^Content-Length: (\\d+)");
    private static final Rule SOUND = (_, server) -> server.call();

    /** @param line the method and the path */
    record Request(String line, String body) {}

    /** Texts stand for bytes here, one for each character. */
    interface Rule {
        String answer(Request request, Callable<String> server) throws Exception;
    }

    /** Something that another client does. */
    interface Event {
        void happen() throws Exception;
    }

    private final PortRange ports = PortRange.claim(1);
    private final ServerSocket listener;
    private final int serverPort;
    private volatile Rule rule = SOUND;

    FaultyRelay(String server) throws IOException {
        serverPort = URI.create(server).getPort();
        listener = new ServerSocket(ports.first(), 256, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Thread.startVirtualThread(() -> serve(client));
                }
            } catch (IOException _) {
                // The relay was closed.
            }
        });
    }

    String endpoint() {
        return "http://127.0.0.1:" + ports.first();
    }

    void follow(Rule next) {
        rule = next;
    }

    void heal() {
        rule = SOUND;
    }

    /** Answers 503 to the requests whose line matches a pattern. */
    void fail(String lines) {
        follow((request, server) -> request.line().matches(lines) ? UNAVAILABLE : server.call());
    }

    /** Delays the next request whose body has a text, until something has happened. */
    void before(String text, Event event) {
        follow((request, server) -> {
            if (request.body().contains(text)) {
                heal();
                event.happen();
            }
            return server.call();
        });
    }

    private void serve(Socket client) {
        try (client) {
            var input = new BufferedInputStream(client.getInputStream());
            String head = readHead(input);
            if (head.contains("100-continue")) {
                client.getOutputStream().write(("HTTP/1.1 100 Continue" + END_OF_HEAD).getBytes(ISO_8859_1));
            }
            Matcher length = LENGTH.matcher(head);
            var body = new String(input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0), ISO_8859_1);
            var request = new Request(head.substring(0, head.indexOf(" HTTP/")), body);
            client.getOutputStream()
                    .write(rule.answer(request, () -> forward(head, body)).getBytes(ISO_8859_1));
        } catch (IOException _) {
            // One side has closed the connection.
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private static String readHead(InputStream input) throws IOException {
        var head = new StringBuilder();
        while (head.indexOf(END_OF_HEAD, head.length() - END_OF_HEAD.length()) < 0) {
            int next = input.read();
            if (next < 0) {
                throw new EOFException();
            }
            head.append((char) next);
        }
        return head.toString();
    }

    /** It asks in HTTP/1.0, whose answers have no chunks. */
    private String forward(String head, String body) throws IOException {
        try (var server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
            String plain = head.replace(" HTTP/1.1\r", " HTTP/1.0\r")
                    .replaceAll("(?im)^(Expect|Connection|Upgrade):.*\r\n", "");
            server.getOutputStream().write((plain + body).getBytes(ISO_8859_1));
            String[] answer = new String(server.getInputStream().readAllBytes(), ISO_8859_1).split(END_OF_HEAD, 2);
            String length = LENGTH.matcher(answer[0]).find() ? "" : "\r\nContent-Length: " + answer[1].length();
            return answer[0] + length + "\r\nConnection: close" + END_OF_HEAD + answer[1];
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        ports.close();
    }
}
