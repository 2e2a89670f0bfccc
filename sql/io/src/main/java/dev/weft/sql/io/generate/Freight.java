package dev.weft.sql.io.generate;

import static java.util.concurrent.TimeUnit.DAYS;

import java.time.LocalDate;
import java.util.List;

/**
 * A freight company's year 2026. At scale 1 it has a million shipments.
 *
 * @param customers how many there are, or 0 for a number that suits the scale; and likewise {@code lanes}
 * @param keyRisk how much of its own risk each customer and each lane has, which no other column shows
 */
public record Freight(double scale, long seed, long customers, long lanes, double keyRisk) {
    static final long YEAR_START_MICROS = DAYS.toMicros(LocalDate.of(2026, 1, 1).toEpochDay());
    static final long DAY_MICROS = DAYS.toMicros(1);

    private static final List<String> CITIES = List.of(
            "Antwerp",
            "Barcelona",
            "Bremen",
            "Dublin",
            "Gdansk",
            "Genoa",
            "Gothenburg",
            "Hamburg",
            "Leeds",
            "Lisbon",
            "Lyon",
            "Marseille",
            "Milan",
            "Oslo",
            "Piraeus",
            "Prague",
            "Riga",
            "Rotterdam",
            "Valencia",
            "Vienna");
    private static final List<String> MODES = List.of("road", "rail", "sea", "air");
    private static final List<String> CARRIERS =
            List.of("Albatross", "Brightline", "Corvid", "Dromedary", "Eastwind", "Fathom", "Goshawk", "Halyard");
    private static final double[] CARRIER_RISK = {-1.2, 0.4, 1.8, -0.4, 2.4, -2.0, 0.9, 0.0};
    private static final List<String> SERVICES = List.of("standard", "economy", "express");
    private static final double[] SERVICE_RISK = {0, 1.0, -1.5};

    record Lane(String origin, String destination, String mode, double distanceKm) {}

    /** One shipment. A weight of NaN and a service of null stand for values that were not recorded. */
    record Shipment(
            long micros,
            long customer,
            long lane,
            String carrier,
            String service,
            double weightKg,
            int pieces,
            boolean late,
            int daysLate) {}

    public Freight {
        Dataset.require(scale > 0 && scale <= 1e9, "scale must be above 0 and at most 1e9");
        Dataset.require(customers >= 0 && lanes >= 0, "customers and lanes must not be negative");
        Dataset.require(keyRisk >= 0 && keyRisk <= 100, "key_risk must be from 0 to 100");
    }

    long shipmentCount() {
        return Math.max(1, Math.round(scale * 1_000_000));
    }

    long customerCount() {
        return customers > 0 ? customers : Math.max(100, Math.round(scale * 20_000));
    }

    long laneCount() {
        return lanes > 0 ? lanes : Math.max(100, Math.round(Math.sqrt(scale) * 2_000));
    }

    static String city(RowRandom rowRandom) {
        return CITIES.get(rowRandom.below(CITIES.size()));
    }

    Lane lane(long id) {
        var rowRandom = new RowRandom(seed, "lanes", id);
        int origin = rowRandom.below(CITIES.size());
        int destination = (origin + 1 + rowRandom.below(CITIES.size() - 1)) % CITIES.size();
        String mode = MODES.get((int) rowRandom.zipf(MODES.size()) - 1);
        return new Lane(CITIES.get(origin), CITIES.get(destination), mode, 100 + 2900 * rowRandom.uniform());
    }

    /**
     * Makes up a shipment. Whether it is late is chance, weighted by the carrier, service, distance and weight, and by
     * heavy loads going far.
     */
    Shipment shipment(long id) {
        var rowRandom = new RowRandom(seed, "shipments", id);
        long second = (long) ((id - 1 + rowRandom.uniform()) / shipmentCount() * DAYS.toSeconds(365));
        long lane = rowRandom.zipf(laneCount());
        int carrier = (int) rowRandom.zipf(CARRIERS.size()) - 1;
        int service = (int) rowRandom.zipf(SERVICES.size()) - 1;
        double heaviness = rowRandom.bell();
        double farness = (lane(lane).distanceKm() - 1550) / 840;
        double risk = -1.4
                + CARRIER_RISK[carrier]
                + SERVICE_RISK[service]
                + 1.3 * farness
                + 0.8 * heaviness
                + 1.5 * farness * heaviness;
        double luck = rowRandom.uniform();
        long customer = rowRandom.zipf(customerCount());
        if (keyRisk > 0) {
            risk += keyRisk
                    * (new RowRandom(seed, "customer risks", customer).bell()
                            + new RowRandom(seed, "lane risks", lane).bell());
        }
        boolean late = luck < 1 / (1 + StrictMath.exp(-1.5 * risk));
        return new Shipment(
                YEAR_START_MICROS + second * 1_000_000,
                customer,
                lane,
                CARRIERS.get(carrier),
                rowRandom.chance(0.02) ? null : SERVICES.get(service),
                rowRandom.chance(0.03) ? Double.NaN : 120 * StrictMath.exp(0.6 * heaviness),
                (int) rowRandom.zipf(40),
                late,
                late ? 1 + (int) Math.max(0, risk + rowRandom.uniform()) : 0);
    }
}
