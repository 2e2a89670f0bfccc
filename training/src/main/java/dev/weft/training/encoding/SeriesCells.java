package dev.weft.training.encoding;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Shows each series as the vector of its summaries: the logarithm of its length, and then each {@link Statistic} of each channel.
 * An empty series is NULL. Stored models depend on this arithmetic.
 *
 * @param original has vectors, in which the channels of a step are neighbours
 */
public record SeriesCells(Cells original, List<Channel> channels) implements DerivedCells {
    public static final double MILLIS_IN_DAY = 86_400e3;

    /**
     * One number of each step.
     *
     * @param name of a row's field. It is empty for an array of numbers
     * @param elapsed whether it is a date or a time, and so is read as the seconds since the step before
     */
    public record Channel(String name, boolean elapsed) {
        public static List<Channel> allOf(SourceColumn column) {
            return column.kind() != SourceColumn.Kind.SERIES
                    ? List.of(new Channel("", false))
                    : column.fields().stream()
                            .map(field -> new Channel(
                                    field.name(),
                                    field.kind() != SourceColumn.Kind.NUMBER
                                            && field.kind() != SourceColumn.Kind.CATEGORY))
                            .toList();
        }

        String named(String part) {
            return name.isEmpty() ? part : name + ": " + part;
        }
    }

    /** All but the share of gaps pass over the steps in which a channel is missing. The trend is the slope for each step. */
    public enum Statistic {
        LAST,
        MEAN,
        MIN,
        MAX,
        DEVIATION,
        TREND,
        GAPS
    }

    public static int summariesOf(int channels) {
        return 1 + Statistic.values().length * channels;
    }

    static List<String> namesOfSummaries(List<Channel> channels) {
        List<String> names = new ArrayList<>(List.of("ln(steps)"));
        for (Statistic statistic : Statistic.values()) {
            channels.forEach(channel -> names.add(channel.named(statistic.name().toLowerCase(Locale.ROOT))));
        }
        return names;
    }

    @Override
    public boolean isNull(int row) {
        return original.isNull(row) || original.length(row) == 0;
    }

    @Override
    public int length(int row) {
        return summariesOf(channels.size());
    }

    /** The channels of each step, the earliest step first. A gap is not finite. */
    public double[] readings(int row) {
        double[] readings = new double[original.length(row)];
        original.vector(row, readings);
        int width = channels.size();
        for (int channel = 0; channel < width; channel++) {
            if (channels.get(channel).elapsed()) {
                for (int at = readings.length - width + channel; at >= 0; at -= width) {
                    // Days since 1970 are not exact, and even intervals would seem to vary in their last digits.
                    readings[at] = at < width
                            ? Double.NaN
                            : Math.rint((readings[at] - readings[at - width]) * MILLIS_IN_DAY) / 1000;
                }
            }
        }
        return readings;
    }

    /** They are rounded to floats, so that one which varies only by rounding is seen to be constant. */
    @Override
    public void vector(int row, double[] into) {
        double[] readings = readings(row);
        int width = channels.size();
        int steps = readings.length / width;
        into[0] = (float) StrictMath.log(steps);
        for (int channel = 0; channel < width; channel++) {
            double[] statistics = statisticsOf(readings, channel, steps);
            for (int statistic = 0; statistic < statistics.length; statistic++) {
                into[1 + statistic * width + channel] = (float) statistics[statistic];
            }
        }
    }

    private double[] statisticsOf(double[] readings, int channel, int steps) {
        int width = channels.size();
        double last = Double.NaN;
        double min = Double.POSITIVE_INFINITY;
        double max = Double.NEGATIVE_INFINITY;
        double count = 0;
        // The sums are of distances from the last reading, which are exactly 0 in a channel that does not move.
        double sum = 0;
        double squares = 0;
        double sumOfSteps = 0;
        double squaresOfSteps = 0;
        double products = 0;
        for (int step = steps - 1; step >= 0; step--) {
            double reading = readings[step * width + channel];
            if (Double.isFinite(reading)) {
                last = count++ == 0 ? reading : last;
                min = reading < min ? reading : min;
                max = reading > max ? reading : max;
                double distance = reading - last;
                sum += distance;
                squares += distance * distance;
                sumOfSteps += step;
                squaresOfSteps += (double) step * step;
                products += distance * step;
            }
        }
        double mean = sum / count;
        double deviation = Math.sqrt(Math.max(0, squares / count - mean * mean));
        double trend = count < 2
                ? Double.NaN
                : (products - mean * sumOfSteps) / (squaresOfSteps - sumOfSteps * sumOfSteps / count);
        return new double[] {last, last + mean, min, max, deviation, trend, 1 - count / steps};
    }
}
