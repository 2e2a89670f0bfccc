package dev.weft.bench.estate;

import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * The rows of the tables. Shipments and readings are numbered from 0 in time order, and every value is a formula of that
 * number, so the nodes make the rows and the client knows every answer. Measures are in quarters, whose sums are exact.
 */
final class Year {
    /** Each shipment is read so many times, in rounds over the day after it left. */
    static final int READINGS = 4;

    /** What a shipment and its readings take in one copy, as measured. */
    static final int SHIPMENT_BYTES = 325;

    static final String SOURCE = """
            SELECT tracking_number, shipped_at, carrier, service, weight_kg, pieces, distance_km, declared_value,
                temperature_c, humidity_pct, shock_g, damaged
            FROM estate.shipments
            JOIN (SELECT tracking_number, avg(temperature_c) AS temperature_c, avg(humidity_pct) AS humidity_pct, max(shock_g) AS shock_g
                  FROM estate.readings GROUP BY tracking_number) USING (tracking_number)""";

    /** Reads the source's columns and no others. Each row has a count, and the length of as many tracking numbers. */
    static final String PASS = """
            SELECT count(*), sum(length(tracking_number)), sum(millisecond(shipped_at) + length(carrier) + length(service) + weight_kg
                + pieces + distance_km + declared_value + IF(damaged, 1, 0)) FROM estate.shipments
            UNION ALL
            SELECT count(*), sum(length(tracking_number)), sum(temperature_c + humidity_pct + shock_g) FROM estate.readings
            ORDER BY 1""";

    private static final long DAY_MILLIS = 86_400_000;
    private static final LocalDateTime START = LocalDateTime.parse("2026-01-01T00:00");
    private static final DateTimeFormatter LITERAL =
            DateTimeFormatter.ofPattern("'TIMESTAMP '''uuuu-MM-dd HH:mm:ss.SSS''");

    /** Customers repeat with this period, so that the client can list the shipments of one. It is a prime. */
    private static final long CUSTOMER_PERIOD = 9_999_991;

    private final long seed;
    private final long perDay;
    private final Noise prefix;
    private final Noise customer;
    private final Noise carrier;
    private final Noise weight;
    private final Noise distance;
    private final Noise value;
    private final Noise roughness;
    private final Noise luck;
    private final Noise temperature;
    private final Noise humidity;
    private final Noise shock;
    private final Noise place;

    Year(long seed, long perDay) {
        this.seed = seed;
        this.perDay = perDay;
        Random random = new Random(seed);
        prefix = new Noise(random, 1 << 23);
        customer = new Noise(random, customers());
        carrier = new Noise(random, 8 * 3 * 12);
        weight = new Noise(random, 4000);
        distance = new Noise(random, 12_000);
        value = new Noise(random, 10_000_000);
        roughness = new Noise(random, 100);
        luck = new Noise(random, 100_000);
        temperature = new Noise(random, 160);
        humidity = new Noise(random, 250);
        shock = new Noise(random, 24);
        place = new Noise(random, 1L << 31);
    }

    long perDay() {
        return perDay;
    }

    long readingsPerDay() {
        return READINGS * perDay;
    }

    long customers() {
        return Math.max(1000, perDay / 4);
    }

    /** The first digits are scattered, and the last make it unique. */
    String trackingNumber(long shipment) {
        return "%016X".formatted((prefix.of(shipment) << 40) + shipment);
    }

    /** The lower a customer's number, the more shipments it has. */
    long customer(long shipment) {
        long slot = shipment % CUSTOMER_PERIOD;
        return 1 + customer.of(slot) / (1 + slot % 97);
    }

    LongStream shipmentsOf(long customerId, long first, long end) {
        return LongStream.range(first, Math.min(end, first + CUSTOMER_PERIOD))
                .filter(shipment -> customer(shipment) == customerId)
                .flatMap(earliest -> LongStream.iterate(earliest, next -> next < end, next -> next + CUSTOMER_PERIOD));
    }

    long pieces(long shipment) {
        return 1 + carrier.of(shipment) / 24;
    }

    double weight(long shipment) {
        return (1 + weight.of(shipment)) / 4.0;
    }

    double temperature(long reading) {
        return temperature.of(reading) / 4.0;
    }

    /** A condition for the shipments of some hours, which count from the year's first. */
    static String shippedIn(long firstHour, long endHour) {
        return "shipped_at >= %s AND shipped_at < %s".formatted(hour(firstHour), hour(endHour));
    }

    /** The same for the readings, whose hours count from a day later. */
    static String readIn(long firstHour, long endHour) {
        return "read_at >= %s AND read_at < %s".formatted(hour(24 + firstHour), hour(24 + endHour));
    }

    static String hour(long hour) {
        return START.plus(hour, ChronoUnit.HOURS).format(LITERAL);
    }

    long firstShipmentOf(long hour) {
        return Math.ceilDiv(hour * perDay, 24);
    }

    long firstReadingOf(long hour) {
        return Math.ceilDiv(hour * readingsPerDay(), 24);
    }

    /** The rows of a relation of numbers n. Rough handling and the carrier decide the chance of damage, which is 0.5% in all. */
    String shipmentRows(String numbers) {
        String slot = "(n % " + CUSTOMER_PERIOD + ")";
        return "SELECT "
                + String.join(
                        ",\n",
                        trackingSql("n") + " AS tracking_number",
                        "date_add('millisecond', n * %d / %d, %s) AS shipped_at".formatted(DAY_MILLIS, perDay, hour(0)),
                        "1 + %s / (1 + %s %% 97) AS customer_id".formatted(customer.sql(slot), slot),
                        "ARRAY['Albatross', 'Bittern', 'Curlew', 'Dunlin', 'Egret', 'Fulmar', 'Goshawk', 'Heron'][1 + %s %% 8] AS carrier"
                                .formatted(carrier.sql("n")),
                        "ARRAY['economy', 'standard', 'express'][1 + %s / 8 %% 3] AS service"
                                .formatted(carrier.sql("n")),
                        "1 + %s / 24 AS pieces".formatted(carrier.sql("n")),
                        "(1 + %s) / 4e0 AS weight_kg".formatted(weight.sql("n")),
                        "%s / 4e0 AS distance_km".formatted(distance.sql("n")),
                        "IF(%1$s %% 20 > 0, %1$s / 1e2) AS declared_value".formatted(value.sql("n")),
                        "%s < IF(%s, 1578, 50) * (1 + %s %% 8) AS damaged"
                                .formatted(luck.sql("n"), isRough("n"), carrier.sql("n")),
                        position("n", "origin_"),
                        position("(n + 1000003)", "destination_"),
                        digest(1) + " || " + digest(2) + " AS waybill_digest",
                        digest(3) + " AS seal")
                + "\nFROM " + numbers;
    }

    /** Likewise. Readings after the last day are of that day's shipments. */
    String readingRows(String numbers, long lastDay) {
        String shipment = "(least(n / %d, %d) * %d + n %% %d)".formatted(readingsPerDay(), lastDay, perDay, perDay);
        return "SELECT "
                + String.join(
                        ",\n",
                        "n AS reading_id",
                        trackingSql(shipment) + " AS tracking_number",
                        "date_add('millisecond', n * %d / %d, %s) AS read_at"
                                .formatted(DAY_MILLIS / READINGS, perDay, hour(24)),
                        "%s / 4e0 AS temperature_c".formatted(temperature.sql("n")),
                        "IF(%1$s >= 20, 25 + %1$s / 4e0) AS humidity_pct".formatted(humidity.sql("n")),
                        "%s * IF(%s, 6, 4) / 16e0 AS shock_g".formatted(shock.sql("n"), isRough(shipment)),
                        position("n", ""),
                        digest(4) + " || " + digest(5) + " AS signature",
                        "BIGINT '0' AS correction")
                + "\nFROM " + numbers;
    }

    /** A relation of numbers that the workers make, a million each. */
    static String numbers(long first, long end) {
        return "TABLE(sequence(start => %d, stop => %d)) AS numbers(n)".formatted(first, end - 1);
    }

    private String trackingSql(String shipment) {
        return "to_hex(to_big_endian_64(%s * %d + %s))".formatted(prefix.sql(shipment), 1L << 40, shipment);
    }

    private String isRough(String shipment) {
        return roughness.sql(shipment) + " < 4";
    }

    private String position(String number, String name) {
        return "36 + %1$s * 1.1e-8 AS %2$slatitude, %3$s * 1.7e-8 - 9 AS %2$slongitude"
                .formatted(place.sql(number), name, place.sql("(" + number + " + 500009)"));
    }

    /** Sixteen bytes that do not compress. */
    private String digest(int salt) {
        return "murmur3(to_big_endian_64(n * 8 + %d))".formatted((seed % 1_000_000 << 43) + salt);
    }
}
