package dev.weft.bench.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * How the speeds of real machines changed over time. A file has a line for each machine and a column for each moment. An entry is one
 * speed, or two that are parted by a slash: that of arithmetic, and that of sending and receiving. Only their ratios count.
 */
final class RecordedSpeeds {
    private static final String COLUMN_SECONDS = "# seconds a column:";
    private static final double COLUMN_SECONDS_DEFAULT = 0.25;

    /** How many times as long as on the mean machine some work takes. */
    record Slowdown(double arithmetic, double links) {
        Slowdown times(Slowdown other) {
            return new Slowdown(arithmetic * other.arithmetic, links * other.links);
        }
    }

    private final List<Slowdown[]> machines = new ArrayList<>();
    private double columnSeconds = COLUMN_SECONDS_DEFAULT;

    RecordedSpeeds(String text) {
        for (String line : text.lines().toList()) {
            if (line.startsWith(COLUMN_SECONDS)) {
                columnSeconds = Double.parseDouble(line.substring(COLUMN_SECONDS.length()));
            } else if (!line.startsWith("#")) {
                machines.add(
                        Stream.of(line.split(",")).map(RecordedSpeeds::parse).toArray(Slowdown[]::new));
            }
        }
        double arithmetic = mean(Slowdown::arithmetic);
        double links = mean(Slowdown::links);
        machines.forEach(machine -> Arrays.setAll(
                machine, at -> new Slowdown(machine[at].arithmetic / arithmetic, machine[at].links / links)));
    }

    static Slowdown parse(String entry) {
        String[] speeds = entry.split("/");
        return new Slowdown(1 / Double.parseDouble(speeds[0]), 1 / Double.parseDouble(speeds[speeds.length - 1]));
    }

    private double mean(ToDoubleFunction<Slowdown> part) {
        return machines.stream().flatMap(Stream::of).mapToDouble(part).average().orElseThrow();
    }

    /** One machine's record as a function of seconds, from a random moment on. At either end it turns round, so that it never jumps. */
    DoubleFunction<Slowdown> draw(RandomGenerator random) {
        Slowdown[] machine = machines.get(random.nextInt(machines.size()));
        double start = random.nextDouble(2 * machine.length);
        return seconds -> {
            int column = (int) (start + seconds / columnSeconds) % (2 * machine.length);
            return machine[Math.min(column, 2 * machine.length - 1 - column)];
        };
    }
}
