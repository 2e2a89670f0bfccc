package dev.weft.faults.workload;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Gateway;
import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Rows;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Two writers add numbered marks to the end of one row, so a lookup shows which updates were made and in what order. Crowds
 * send that very lookup meanwhile: a gateway that shared a running one's answer with a latecomer would hide a confirmed mark.
 */
final class HotKeys {
    private static final int CROWD = 4;
    private static final int MARKS_PER_BURST = 2;
    private static final Duration BURST_MAX = Duration.ofSeconds(6);
    private static final Duration BETWEEN_BURSTS = Duration.ofSeconds(3);
    private static final Duration BETWEEN_MARKS = Duration.ofSeconds(2);

    private final Crew crew;
    private final String table;
    private final AtomicLong lastMark = new AtomicLong();

    HotKeys(Crew crew, String table) {
        this.crew = crew;
        this.table = table;
    }

    Statement create() {
        return new Statement(Ask.OTHER, table, """
                CREATE TABLE IF NOT EXISTS %s (key bigint, marks varchar) \
                WITH (bucketed_by = ARRAY['key'], bucket_count = 4)""".formatted(table));
    }

    /** Every other crowd asks for one block of the model instead. */
    void start(Supplier<Statement> hotBlock) {
        Client rival = crew.client("rival-marker");
        crew.repeat(BETWEEN_MARKS, () -> rival.send(nextMark()));
        Client marker = crew.client("marker");
        crew.repeat(BETWEEN_BURSTS, () -> {
            var random = ThreadLocalRandom.current();
            Gateway gateway = crew.gateways().get(random.nextInt(crew.gateways().size()));
            Client reader = crew.client("marker", gateway);
            amidCrowd(gateway, random.nextBoolean() ? hotBlock : () -> lookup(lastMark.get()), () -> {
                for (int turn = 0; turn < MARKS_PER_BURST; turn++) {
                    reader.send(lookup(marker.send(nextMark()).argument()));
                }
            });
        });
    }

    /** Adds a writer that follows each MERGE with an UPDATE of the row that it has made sure of. */
    void startUpdates() {
        Client updater = crew.client("updater");
        crew.repeat(
                BETWEEN_BURSTS,
                () -> crew.redefine(() -> {
                    Call merged = updater.send(nextMark());
                    long mark = lastMark.incrementAndGet();
                    if (merged.succeeded() && Rows.keyOf(mark) == Rows.keyOf(merged.argument())) {
                        updater.send(new Statement(
                                Ask.MARK,
                                table,
                                mark,
                                "UPDATE %s SET marks = marks || ' %d' WHERE key = %d"
                                        .formatted(table, mark, Rows.keyOf(mark))));
                    }
                }));
    }

    private void amidCrowd(Gateway gateway, Supplier<Statement> question, Runnable work) {
        var done = new AtomicBoolean();
        long leaveAt = System.nanoTime() + BURST_MAX.toNanos();
        List<Thread> crowd = IntStream.range(0, CROWD)
                .mapToObj(number -> crew.client("crowd-" + number, gateway))
                .map(client -> crew.spawn("crowd", () -> {
                    while (client.send(question.get()).succeeded() && !done.get() && System.nanoTime() - leaveAt < 0) {
                        // There is no pause, so that some lookup is always under way.
                    }
                }))
                .toList();
        work.run();
        done.set(true);
        crowd.forEach(Crew::join);
    }

    private Statement nextMark() {
        long mark = lastMark.incrementAndGet();
        return new Statement(Ask.MARK, table, mark, """
                MERGE INTO %s t USING (VALUES (%d, '%d')) s(key, mark) ON t.key = s.key \
                WHEN MATCHED THEN UPDATE SET marks = t.marks || ' ' || s.mark \
                WHEN NOT MATCHED THEN INSERT VALUES (s.key, s.mark)""".formatted(table, Rows.keyOf(mark), mark));
    }

    private Statement lookup(long mark) {
        long key = Rows.keyOf(mark);
        return new Statement(Ask.MARKS, table, key, "SELECT key, marks FROM %s WHERE key = %d".formatted(table, key));
    }

    Statement lookupOfLatest() {
        return lookup(lastMark.get());
    }

    /** Its window keeps it off the short path, so a gateway can answer it only by a query or with a shared result. */
    Statement reportOnLatest() {
        long key = Rows.keyOf(lastMark.get());
        return new Statement(
                Ask.MARKS,
                table,
                key,
                "SELECT key, marks, count(*) OVER () FROM %s WHERE key = %d".formatted(table, key));
    }

    Statement everything() {
        return new Statement(Ask.MARKS, table, Call.NO_ARGUMENT, "SELECT key, marks FROM " + table);
    }
}
