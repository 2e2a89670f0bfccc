package dev.weft.faults.workload;

import static dev.weft.faults.client.Crew.THINKING;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Clients that read tables as they were at any moment of the run, and drop one and bring it back. */
final class Historians {
    /** This is long enough for files that nothing holds to be collected. */
    private static final Duration DROPPED_MAX = Duration.ofSeconds(15);

    private Historians() {}

    /** @param tables exist by now */
    static void readThePast(Crew crew, Recorder recorder, List<Table> tables) {
        long earliest = recorder.now();
        Client historian = crew.client("historian");
        crew.repeat(THINKING, () -> {
            var random = ThreadLocalRandom.current();
            Table table = tables.get(random.nextInt(tables.size()));
            historian.send(table.batchesAt(random.nextLong(earliest, recorder.now() + 1)));
        });
    }

    /** @param table has its first batch, and no other client */
    static void dropAndUndrop(Crew crew, Table table) {
        Client client = crew.client("undropper");
        var lastBatch = new AtomicLong();
        crew.repeat(
                THINKING,
                () -> crew.redefine(() -> {
                    client.send(table.append(lastBatch.incrementAndGet(), 0));
                    client.insist(table.drop());
                    settle(client);
                    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(DROPPED_MAX.toNanos()));
                    client.insist(table.undrop(), Call::isAnswered);
                    settle(client);
                    client.insist(table.batchesAbove(0), Call::isAnswered);
                }));
    }

    /** Keeps an attempt that got no answer from landing after the next step. */
    private static void settle(Client client) {
        client.insist(new Statement(Ask.OTHER, "writes", "SETTLE WRITES"));
    }
}
