package dev.weft.store.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DurableFiles;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeParseException;
import java.util.Optional;

/**
 * A time of day that advances only while its node runs, so that no wrong wall clock can end the time of kept copies. It is
 * saved every few minutes, and goes on from there after a restart.
 */
final class RunningTime implements InstantSource {
    private static final Logger LOG = Logger.get(RunningTime.class);
    private static final Duration SAVED_EVERY = Duration.ofMinutes(5);

    private final Path file;
    private final Clock clock;
    private final Instant origin;
    private Deadline nextSave;

    /** @param first where it begins, unless it was saved before */
    RunningTime(Path file, Clock clock, Instant first) {
        this.file = file;
        this.clock = clock;
        this.origin = savedIn(file).orElse(first).minusNanos(clock.nanos());
        this.nextSave = Deadline.after(Duration.ZERO, clock);
    }

    @Override
    public synchronized Instant instant() {
        Instant now = origin.plusNanos(clock.nanos());
        if (nextSave.passed()) {
            nextSave = Deadline.after(SAVED_EVERY, clock);
            try {
                DurableFiles.replace(file, now.toString().getBytes(UTF_8));
            } catch (IOException e) {
                LOG.debug(e, "Cannot save the running time");
            }
        }
        return now;
    }

    private static Optional<Instant> savedIn(Path file) {
        try {
            return Optional.of(Instant.parse(Files.readString(file)));
        } catch (IOException | DateTimeParseException _) {
            return Optional.empty();
        }
    }
}
