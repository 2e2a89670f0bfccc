package dev.weft.faults.workload;

import static dev.weft.faults.client.Crew.THINKING;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.record.Event.Call;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Loads, inserts and deletes rows in a table of its own, merges the files of all tables, and runs {@code weft export}. */
final class Chores {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    /** Every other batch stays, so that a rewritten file has rows that it must not lose. */
    private static final int DELETED_EVERY = 2;

    private final Crew crew;
    private final Table table;
    private final Path folder;
    private final AtomicLong lastBatch = new AtomicLong();
    private final Queue<Long> doomed = new ConcurrentLinkedQueue<>();

    Chores(Crew crew, Table table, Path folder) {
        this.crew = crew;
        this.table = table;
        this.folder = folder;
    }

    void start(Rounds rounds, List<Table> optimized) {
        Client loader = crew.client("loader");
        crew.repeat(PAUSE, () -> note(loader.send(table.load(lastBatch.incrementAndGet(), folder))));
        Client writer = crew.client("churner");
        crew.repeat(PAUSE, () -> note(writer.send(table.append(lastBatch.incrementAndGet(), 0))));
        Client deleter = crew.client("deleter");
        crew.repeat(THINKING, () -> {
            Long batch = doomed.peek();
            if (batch != null && deleter.send(table.delete(batch)).succeeded()) {
                doomed.remove();
            }
        });
        Client reader = crew.client("churn-analyst");
        crew.repeat(THINKING.multipliedBy(2), () -> reader.send(table.batchesAbove(0)));
        for (Table each : optimized) {
            Client optimizer = crew.client("optimizer-" + each.name());
            crew.repeat(PAUSE.multipliedBy(4), () -> optimizer.send(each.optimize()));
        }
        Client exporter = crew.client("command-exporter");
        crew.repeat(PAUSE, () -> exporter.send(Exports.byCommand(rounds.current(), Call.NO_ARGUMENT, folder)));
    }

    /**
     * Marks a confirmed batch for deletion. A write without an answer is never deleted, since it might yet land after
     * its deletion.
     */
    private void note(Call write) {
        if (write.succeeded() && write.argument() % DELETED_EVERY == 0) {
            doomed.add(write.argument());
        }
    }
}
