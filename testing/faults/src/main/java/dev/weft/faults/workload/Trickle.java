package dev.weft.faults.workload;

import static dev.weft.faults.client.Crew.THINKING;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Recorder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Appends a few rows at a time to a table that only the cluster merges. One client updates and deletes among them, so any
 * conflict that it meets is with a merge.
 */
final class Trickle {
    private static final int WRITERS = 3;

    /** Half of the changes go to so many of the latest batches, whose files are about to be merged. */
    private static final int RECENT_BATCHES = 8;

    private final Crew crew;
    private final Recorder recorder;
    private final Table table;
    private final AtomicLong lastBatch = new AtomicLong();

    /** No batch is changed twice, since a change without an answer might yet land. The first batch stays. */
    private final Set<Long> spared = new HashSet<>(Set.of(0L));

    Trickle(Crew crew, Recorder recorder, Table table) {
        this.crew = crew;
        this.recorder = recorder;
        this.table = table;
    }

    void start() {
        for (int number = 0; number < WRITERS; number++) {
            Client writer = crew.client("trickler-" + number);
            crew.repeat(THINKING, () -> writer.send(table.append(lastBatch.incrementAndGet(), 0)));
        }
        Client changer = crew.client("changer");
        crew.repeat(THINKING, () -> crew.redefine(() -> change(changer)));
        Client inspector = crew.client("inspector");
        crew.repeat(THINKING.multipliedBy(10), () -> inspector.send(table.merges()));
    }

    private void change(Client changer) {
        List<Long> batches = changer.send(table.batchesAbove(0)).rows().stream()
                .map(row -> Long.valueOf(row.getFirst()))
                .filter(batch -> !spared.contains(batch))
                .sorted()
                .toList()
                .reversed();
        if (batches.isEmpty()) {
            return;
        }
        var random = ThreadLocalRandom.current();
        int among = random.nextBoolean() ? Math.min(RECENT_BATCHES, batches.size()) : batches.size();
        long batch = batches.get(random.nextInt(among));
        spared.add(batch);
        if (random.nextBoolean()) {
            changer.send(table.delete(batch));
        } else {
            recorder.add(changer.send(table.renumber(batch, lastBatch.incrementAndGet()))
                    .as(Ask.DELETE, table.name(), batch, List.of()));
        }
    }
}
