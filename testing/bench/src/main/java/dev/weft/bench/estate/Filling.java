package dev.weft.bench.estate;

import static dev.weft.bench.analysts.Report.print;
import static dev.weft.bench.estate.Gateways.persist;

import dev.weft.bench.analysts.Client;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Makes the tables, with one statement for each day of each. It can be repeated after any failure, and then makes what is missing. */
final class Filling {
    private static final int COPIES = 3;
    private static final int BUCKET_ROWS = 8192;
    private static final long SPLIT_ROWS = 1_000_000;

    /** A worker needs about this many splits in hand to stay busy, since a day waits for its slowest. */
    private static final int SPLITS_PER_WORKER = 3;

    private static final int WRITERS_MAX = 36;
    private static final int PROGRESS_SECONDS = 15;

    private final Gateways gateways;
    private final Client client;
    private final Meters meters;
    private final AtomicLong nextDay = new AtomicLong();

    Filling(Gateways gateways, Client client) {
        this.gateways = gateways;
        this.client = client;
        this.meters = new Meters(client);
    }

    /** The year that the cluster's tables were begun with. */
    static Year year(Client client) {
        List<Object> row = persist(
                        "Reading the settings", () -> client.rows("SELECT seed, per_day FROM estate.settings"))
                .getFirst();
        return new Year((Long) row.get(0), (Long) row.get(1));
    }

    /** How many days have been made, up to the last that has any rows. */
    static long days(Client client) {
        String lastDay = "SELECT coalesce(date_diff('day', %s, max(shipped_at)) + 1, 0) FROM estate.shipments"
                .formatted(Year.hour(0));
        return number(client, lastDay);
    }

    /** @param limit after which no further day is begun */
    void fill(double bytesPerWorker, int days, long seed, Duration limit) {
        double shipments = bytesPerWorker * meters.workers() / COPIES / Year.SHIPMENT_BYTES;
        // Whole splits make files that are too large to be merged again.
        long unit = shipments / days >= 2 * SPLIT_ROWS ? SPLIT_ROWS : 1;
        long perDay = Math.max(24, Math.round(shipments / days / unit) * unit);
        execute("CREATE SCHEMA IF NOT EXISTS estate");
        execute("CREATE TABLE IF NOT EXISTS estate.settings AS SELECT BIGINT '%d' AS seed, BIGINT '%d' AS per_day"
                .formatted(seed, perDay));
        Year year = year(client);
        if (client.rows("SHOW TABLES FROM estate LIKE 'under_way'").isEmpty()) {
            execute("CREATE TABLE IF NOT EXISTS estate.shipments AS %s WITH NO DATA"
                    .formatted(year.shipmentRows(Year.numbers(0, 1))));
            execute("CREATE TABLE IF NOT EXISTS estate.readings AS %s WITH NO DATA"
                    .formatted(year.readingRows(Year.numbers(0, 1), 0)));
            fillDays(year, Math.round(shipments / year.perDay()), limit);
            finish(year);
        }
        print(
                "%d days of %,d shipments; %.2f GB a worker with copies",
                days(client), year.perDay(), gigabytesPerWorker(bytes()));
    }

    private void fillDays(Year year, long wantedDays, Duration limit) {
        double splitsPerStatement =
                (Math.ceilDiv(year.perDay(), SPLIT_ROWS) + Math.ceilDiv(year.readingsPerDay(), SPLIT_ROWS)) / 2.0;
        int writers = Math.clamp(Math.round(SPLITS_PER_WORKER * meters.workers() / splitsPerStatement), 1, WRITERS_MAX);
        IntStream.range(0, WRITERS_MAX).forEach(number -> {
            try (Client writer = writer(number)) {
                persist("Settling", () -> writer.rows("SETTLE WRITES"));
            }
        });
        long begun = days(client);
        long bytesBefore = bytes();
        long start = System.nanoTime();
        meters.read();
        Runnable progress = () -> {
            long bytes = bytes();
            double seconds = (System.nanoTime() - start) / 1e9;
            double coreSeconds = meters.read().coreSeconds();
            print(
                    "%4.0f s: day %d of %d, %.2f GB a worker with copies; %.1f MB a core-second before copies, %.2f cores busy a worker",
                    seconds,
                    Math.min(nextDay.get(), wantedDays),
                    wantedDays,
                    gigabytesPerWorker(bytes),
                    (bytes - bytesBefore) / 1e6 / coreSeconds,
                    coreSeconds / seconds / meters.workers());
        };
        try (ScheduledExecutorService threads = Executors.newScheduledThreadPool(writers + 1)) {
            var _ = threads.scheduleAtFixedRate(progress, PROGRESS_SECONDS, PROGRESS_SECONDS, TimeUnit.SECONDS);
            // The condition is tested before a day is taken, so no day is left out below one that is made.
            CompletableFuture.allOf(IntStream.range(0, writers)
                            .mapToObj(number -> CompletableFuture.runAsync(
                                    () -> {
                                        try (Client writer = writer(number)) {
                                            while (nextDay.get() < Math.max(1, begun)
                                                    || System.nanoTime() - start < limit.toNanos()) {
                                                long day = nextDay.getAndIncrement();
                                                if (day >= Math.max(begun, wantedDays)) {
                                                    return;
                                                }
                                                fillDay(writer, year, day);
                                            }
                                        }
                                    },
                                    threads))
                            .toArray(CompletableFuture[]::new))
                    .join();
        }
        progress.run();
    }

    /** Shipments come first, so that their last day is the last of both tables. */
    private static void fillDay(Client writer, Year year, long day) {
        long from = 24 * day;
        long to = from + 24;
        insert(
                writer,
                "shipments",
                Year.shippedIn(from, to),
                year.shipmentRows(Year.numbers(year.firstShipmentOf(from), year.firstShipmentOf(to))));
        insert(
                writer,
                "readings",
                Year.readIn(from, to),
                year.readingRows(Year.numbers(year.firstReadingOf(from), year.firstReadingOf(to)), day));
    }

    /** Settles and looks before each try, since an earlier one may have committed unseen. */
    private static void insert(Client writer, String table, String ofTheDay, String rows) {
        persist("A day of " + table, () -> {
            writer.rows("SETTLE WRITES");
            if (writer.rows("SELECT count(*) FROM estate.%s WHERE %s".formatted(table, ofTheDay))
                    .equals(List.of(List.of(0L)))) {
                // Each node then stores the rows that it makes, instead of sending them to a growing number of writers.
                writer.rows("SET SESSION scale_writers = false");
                writer.rows("INSERT INTO estate.%s %s".formatted(table, rows));
            }
            return table;
        });
    }

    /** Makes the small tables. That of the lookups comes last, and marks the large ones as whole. */
    private void finish(Year year) {
        long shipments = days(client) * year.perDay();
        if (number(client, "SELECT count(*) FROM estate.shipments") != shipments
                || number(client, "SELECT count(*) FROM estate.readings") != shipments * Year.READINGS) {
            throw new IllegalStateException(
                    "Rows are missing or doubled; drop the schema estate, and prepare it again");
        }
        execute("CREATE TABLE IF NOT EXISTS estate.customers AS SELECT n AS customer_id, n % 5 AS tier FROM "
                + Year.numbers(1, year.customers() + 1));
        execute(
                "CREATE TABLE IF NOT EXISTS estate.under_way WITH (bucketed_by = ARRAY['tracking_number'], bucket_count = %d) AS %s"
                        .formatted(
                                Math.ceilDiv(year.perDay(), BUCKET_ROWS),
                                year.shipmentRows(Year.numbers(shipments - year.perDay(), shipments))));
    }

    private Client writer(int number) {
        return gateways.client("loader" + number, number);
    }

    private long bytes() {
        String latest = "(SELECT max_by(bytes, version) FROM estate.\"%s$versions\")";
        return number(client, "SELECT " + latest.formatted("shipments") + " + " + latest.formatted("readings"));
    }

    private double gigabytesPerWorker(long bytes) {
        return COPIES * bytes / 1e9 / meters.workers();
    }

    private void execute(String sql) {
        persist("Making a table", () -> client.rows(sql));
    }

    private static long number(Client client, String sql) {
        return (Long) persist("A look at the tables", () -> client.rows(sql))
                .getFirst()
                .getFirst();
    }
}
