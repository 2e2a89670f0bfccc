package dev.weft.bench.estate;

import static dev.weft.bench.analysts.Report.print;
import static dev.weft.bench.estate.Gateways.persist;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import dev.weft.bench.analysts.Client;
import dev.weft.bench.analysts.Crowd;
import dev.weft.bench.analysts.Question;
import dev.weft.bench.analysts.Question.Kind;
import dev.weft.bench.estate.Ledger.Faults;
import dev.weft.bench.estate.Ledger.Totals;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** The questions about shipments and readings, the writes to the readings, and what each answer must be. */
final class Shipping implements Crowd.Tables {
    /** About a second's readings, at the full size. */
    private static final int BATCH_ROWS = 200;

    private static final int RECENT_BATCHES = 30;
    private static final int MONTH_HOURS = 30 * 24;
    private static final int CORRECTION_DEGREES = 3;

    private final Year year;
    private final long hours;
    private final long shipments;
    private final long readings;
    private final Ledger<Integer> appends = new Ledger<>();
    private final Ledger<List<Long>> corrections = new Ledger<>();
    private final Set<Long> corrected = new HashSet<>();

    Shipping(Year year, long days) {
        this.year = year;
        hours = 24 * days;
        shipments = year.firstShipmentOf(hours);
        readings = year.firstReadingOf(hours);
    }

    /** Takes in what earlier runs wrote, once none of their writes can still commit. */
    void adoptEarlierWrites(Client client) {
        persist("Listing earlier appends", () -> client.rows(batchesSql(1)))
                .forEach(row -> appends.adopt((Long) row.getFirst(), BATCH_ROWS));
        persist(
                        "Listing earlier corrections",
                        () -> client.rows("SELECT correction, reading_id FROM estate.readings WHERE correction > 0"))
                .stream()
                .collect(groupingBy(row -> (Long) row.get(0), mapping(row -> (Long) row.get(1), toList())))
                .forEach((number, ids) -> {
                    corrections.adopt(number, ids);
                    corrected.addAll(ids);
                });
    }

    /** Whether this is the answer to {@link Year#PASS}, while nothing is being written. */
    boolean isWholePass(List<List<Object>> rows) {
        long allReadings =
                readings + (long) BATCH_ROWS * appends.confirmedFrom(1).size();
        return rows.stream()
                .map(row -> row.subList(0, 2))
                .toList()
                .equals(List.of(List.of(shipments, 16 * shipments), List.of(allReadings, 16 * allReadings)));
    }

    @Override
    public Question lookup(RandomGenerator random) {
        long rank = (long) Math.exp(random.nextDouble() * Math.log(year.perDay() + 1.0));
        return lookup("by tracking number", Math.min(rank, year.perDay()));
    }

    @Override
    public Question hottestLookup() {
        return lookup("in a burst", 1);
    }

    @Override
    public Question scan(RandomGenerator random) {
        long hour = random.nextLong(hours);
        long day = hour / 24 * 24;
        long customer = 1 + random.nextLong(year.customers());
        int percent = random.nextInt(100);
        if (percent < 2) {
            return ofCustomer("a customer's year", customer, 0, hours);
        } else if (percent < 20) {
            return ofCustomer("a customer's month", customer, Math.max(0, day + 24 - MONTH_HOURS), day + 24);
        } else if (percent < 40) {
            return byTime("a day's shipments", "pieces", "", day, day + 24, year::pieces);
        } else if (percent < 60) {
            return byTime(
                    "an hour's, joined",
                    "tier",
                    "JOIN estate.customers USING (customer_id)",
                    hour,
                    hour + 1,
                    shipment -> year.customer(shipment) % 5);
        }
        return percent < 80 ? readingsOf(hour) : newestReadings();
    }

    @Override
    public Question append() {
        long batch = appends.send(BATCH_ROWS);
        String numbers = "UNNEST(sequence(%d, %d)) AS numbers(n)".formatted(firstOf(batch), firstOf(batch + 1) - 1);
        return new Question(
                Kind.WRITE,
                "append",
                "INSERT INTO estate.readings " + year.readingRows(numbers, hours / 24 - 1),
                _ -> appends.confirm(batch));
    }

    /** Corrects readings from all over the year, none of which was corrected before. It adds to a value, so that applying it twice would show. */
    Question correction(int count, RandomGenerator random) {
        List<Long> ids = random.longs(0, readings)
                .boxed()
                .filter(corrected::add)
                .limit(count)
                .toList();
        long number = corrections.send(ids);
        return new Question(
                Kind.WRITE,
                "correction",
                "UPDATE estate.readings SET temperature_c = temperature_c + %d, correction = %d WHERE reading_id IN (%s)"
                        .formatted(
                                CORRECTION_DEGREES,
                                number,
                                ids.stream().map(String::valueOf).collect(joining(", "))),
                _ -> corrections.confirm(number));
    }

    /** Reads back every write, and returns how many are lost or mangled. The year's rows count as one more if they are not all there once. */
    int audit(Client client) {
        Set<Long> batches = appends.confirmedFrom(1);
        Set<Long> rounds = corrections.confirmedFrom(1);
        Faults ofAppends = appends.judge(
                totals(persist("The audit of appends", () -> client.rows(batchesSql(1)))), batches, this::ofBatch);
        Faults ofCorrections = corrections.judge(
                totals(persist(
                        "The audit of corrections", () -> client.rows(readingsSql("correction", "correction > 0")))),
                rounds,
                correctedIn(0, readings));
        List<List<Object>> ofYear = persist(
                "The audit of the year",
                () -> client.rows(
                        "SELECT count(*), sum(reading_id % 1024) FROM estate.readings WHERE reading_id < " + readings));
        long rest = readings % 1024;
        boolean whole =
                ofYear.equals(List.of(List.of(readings, readings / 1024 * (1023 * 512) + rest * (rest - 1) / 2)));
        print(
                "audit: %d confirmed appends, %s; %d confirmed corrections, %s; the year's readings are %s",
                batches.size(), ofAppends, rounds.size(), ofCorrections, whole ? "there once" : "WRONG: " + ofYear);
        return ofAppends.count() + ofCorrections.count() + (whole ? 0 : 1);
    }

    private Question lookup(String shape, long rank) {
        long shipment = shipments - rank;
        return new Question(
                Kind.LOOKUP,
                shape,
                "SELECT customer_id, pieces, weight_kg FROM estate.under_way WHERE tracking_number = '%s'"
                        .formatted(year.trackingNumber(shipment)),
                List.of(List.of(year.customer(shipment), year.pieces(shipment), year.weight(shipment)))::equals);
    }

    private Question ofCustomer(String shape, long customer, long firstHour, long endHour) {
        return ofShipments(
                shape,
                "pieces",
                "WHERE customer_id = %d AND %s".formatted(customer, Year.shippedIn(firstHour, endHour)),
                () -> year.shipmentsOf(customer, year.firstShipmentOf(firstHour), year.firstShipmentOf(endHour)),
                year::pieces);
    }

    private Question byTime(
            String shape, String key, String join, long firstHour, long endHour, LongUnaryOperator keyOf) {
        return ofShipments(
                shape,
                key,
                join + " WHERE " + Year.shippedIn(firstHour, endHour),
                () -> LongStream.range(year.firstShipmentOf(firstHour), year.firstShipmentOf(endHour)),
                keyOf);
    }

    private Question ofShipments(
            String shape, String key, String clauses, Supplier<LongStream> chosen, LongUnaryOperator keyOf) {
        String sql = "SELECT %s, count(*), sum(weight_kg) FROM estate.shipments %s GROUP BY 1".formatted(key, clauses);
        return new Question(Kind.SCAN, shape, sql, rows -> {
            Map<Long, Totals> expected = new HashMap<>();
            chosen.get()
                    .forEach(shipment -> expected.merge(
                            keyOf.applyAsLong(shipment), new Totals(1, year.weight(shipment)), Totals::plus));
            return expected.equals(totals(rows));
        });
    }

    /** The corrections that show must be right, and all other readings of the hour must be as they were made. */
    private Question readingsOf(long hour) {
        long first = year.firstReadingOf(hour);
        long end = year.firstReadingOf(hour + 1);
        Set<Long> required = corrections.confirmedFrom(1);
        return new Question(
                Kind.SCAN, "an hour's readings", readingsSql("correction", Year.readIn(hour, hour + 1)), rows -> {
                    Map<Long, Totals> found = new HashMap<>(totals(rows));
                    Totals all = found.values().stream().reduce(Totals.NONE, Totals::plus);
                    found.remove(0L);
                    long changed =
                            found.values().stream().mapToLong(Totals::rows).sum();
                    return corrections
                                            .judge(found, required, correctedIn(first, end))
                                            .count()
                                    == 0
                            && all.equals(asMade(LongStream.range(first, end))
                                    .plus(new Totals(0, (double) CORRECTION_DEGREES * changed)));
                });
    }

    private Question newestReadings() {
        long from = Math.max(1, appends.next() - RECENT_BATCHES);
        Set<Long> required = appends.confirmedFrom(from);
        return new Question(
                Kind.SCAN,
                "the newest readings",
                batchesSql(from),
                rows -> appends.judge(totals(rows), required, this::ofBatch).count() == 0);
    }

    private Ledger.Expectation<List<Long>> correctedIn(long first, long end) {
        return (_, ids) -> {
            Totals before = asMade(ids.stream().mapToLong(id -> id).filter(id -> id >= first && id < end));
            return before.plus(new Totals(0, (double) CORRECTION_DEGREES * before.rows()));
        };
    }

    private Totals ofBatch(long batch, int rows) {
        return asMade(LongStream.range(firstOf(batch), firstOf(batch) + rows));
    }

    private Totals asMade(LongStream ids) {
        var temperatures = ids.mapToDouble(year::temperature).summaryStatistics();
        return new Totals(temperatures.getCount(), temperatures.getSum());
    }

    private long firstOf(long batch) {
        return readings + (batch - 1) * BATCH_ROWS;
    }

    private String batchesSql(long from) {
        return readingsSql(
                "1 + (reading_id - %d) / %d".formatted(readings, BATCH_ROWS), "reading_id >= " + firstOf(from));
    }

    private static String readingsSql(String key, String condition) {
        return "SELECT %s, count(*), sum(temperature_c) FROM estate.readings WHERE %s GROUP BY 1"
                .formatted(key, condition);
    }

    private static Map<Long, Totals> totals(List<List<Object>> rows) {
        return rows.stream()
                .collect(toMap(row -> (Long) row.get(0), row -> new Totals((Long) row.get(1), (Double) row.get(2))));
    }
}
