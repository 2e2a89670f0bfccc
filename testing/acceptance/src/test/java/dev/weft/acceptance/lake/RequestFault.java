package dev.weft.acceptance.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** Fails one of the requests that a statement or a command sends, and notes them all. */
final class RequestFault implements FaultyRelay.Rule, AutoCloseable {
    enum Kind {
        /** The answer is 503, until the client has given that request up and asks for another path. */
        OUTAGE,
        CUT_IN_HEADERS,
        CUT_IN_BODY,
        /** The file that is asked for lacks its end, until the fault is closed. */
        SHORTENED_FILE;

        boolean appliesTo(String line) {
            return switch (this) {
                case OUTAGE, CUT_IN_HEADERS -> true;
                case CUT_IN_BODY -> line.matches("(GET|POST) .*");
                case SHORTENED_FILE -> line.startsWith(DOWNLOAD);
            };
        }
    }

    private static final String DOWNLOAD = "GET /lake/";
    private static final int MISSING_BYTES = 20;

    private final Kind kind;
    private final int place;
    private final int attempts;
    private final Path bucket;
    private final List<String> lines = new ArrayList<>();
    private final Map<Path, byte[]> sound = new HashMap<>();
    private int refusals;
    private boolean isOver;

    /**
     * @param place of the request among all, from zero. None fails if it is negative
     * @param attempts how often the client sends a request that keeps failing
     */
    RequestFault(Kind kind, int place, int attempts, Path bucket) {
        this.kind = kind;
        this.place = place;
        this.attempts = attempts;
        this.bucket = bucket;
    }

    synchronized List<String> lines() {
        return List.copyOf(lines);
    }

    @Override
    public String answer(FaultyRelay.Request request, Callable<String> server) throws Exception {
        if (!strikes(request.line())) {
            return server.call();
        }
        return switch (kind) {
            case OUTAGE -> FaultyRelay.UNAVAILABLE;
            case CUT_IN_HEADERS -> server.call().lines().findFirst().orElseThrow() + "\r\n";
            case CUT_IN_BODY -> {
                String whole = server.call();
                int body = whole.indexOf(FaultyRelay.END_OF_HEAD) + FaultyRelay.END_OF_HEAD.length();
                yield whole.substring(0, (body + whole.length()) / 2);
            }
            case SHORTENED_FILE -> {
                shorten(bucket.resolve(URLDecoder.decode(request.line().replace(DOWNLOAD, ""), UTF_8)));
                yield server.call();
            }
        };
    }

    private synchronized boolean strikes(String line) {
        lines.add(line);
        if (kind != Kind.OUTAGE || place < 0 || lines.size() <= place) {
            return lines.size() == place + 1;
        }
        boolean isRepeated = pathIn(line).equals(pathIn(lines.get(place)));
        isOver |= !isRepeated && refusals >= attempts;
        refusals += isRepeated ? 1 : 0;
        return isRepeated && !isOver;
    }

    private static String pathIn(String line) {
        return line.substring(line.indexOf(' '));
    }

    private synchronized void shorten(Path file) throws IOException {
        if (Files.isRegularFile(file)) {
            byte[] whole = Files.readAllBytes(file);
            sound.put(file, whole);
            Files.write(file, shortened(whole));
        }
    }

    private static byte[] shortened(byte[] whole) {
        return Arrays.copyOf(whole, Math.max(0, whole.length - MISSING_BYTES));
    }

    /** Mends a shortened file, unless it has been deleted or replaced. */
    @Override
    public synchronized void close() throws IOException {
        for (var file : sound.entrySet()) {
            if (Files.exists(file.getKey())
                    && Arrays.equals(Files.readAllBytes(file.getKey()), shortened(file.getValue()))) {
                Files.write(file.getKey(), file.getValue());
            }
        }
    }
}
