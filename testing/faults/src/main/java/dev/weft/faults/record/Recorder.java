package dev.weft.faults.record;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes events as JSON lines, each at once, so that a run that is cut short can still be checked. */
public final class Recorder implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final BufferedWriter out;
    private final long startMillis = System.currentTimeMillis();
    private final long startNanos = System.nanoTime();

    public Recorder(Path file) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        out = Files.newBufferedWriter(file);
    }

    public static List<Event> read(Path file) throws IOException {
        List<Event> events = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            events.add(JSON.readValue(line, Event.class));
        }
        return events;
    }

    /** Unix milliseconds that never go back, so that "ended before it started" can be trusted. */
    public long now() {
        return startMillis + (System.nanoTime() - startNanos) / 1_000_000;
    }

    public synchronized void add(Event event) {
        try {
            out.write(JSON.writeValueAsString(event));
            out.newLine();
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void trouble(String what) {
        System.out.println("TROUBLE: " + what);
        add(new Event.Trouble(now(), what));
    }

    @Override
    public synchronized void close() throws IOException {
        out.close();
    }
}
