package dev.weft.training.encoding.fit;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;

/**
 * The lengths of a column's series, and the readings in the last steps of each. The summaries of any parts add up to the same whole.
 *
 * @param lengths of those that are not empty, up to the most steps that are fed
 */
record StepSummary(NumberSummary lengths, List<NumberSummary> channels) {
    private static final int ELEMENTS_FOR_A_CHANNEL = 5;

    static StepSummary empty(int channels) {
        return new StepSummary(
                NumberSummary.ofColumn(),
                Stream.generate(NumberSummary::ofColumn).limit(channels).toList());
    }

    void add(double[] readings, int stepsMax, double weight) {
        int steps = Math.min(stepsMax, readings.length / channels.size());
        lengths.add(steps);
        for (int at = readings.length - steps * channels.size(); at < readings.length; at++) {
            channels.get(at % channels.size()).add(readings[at], weight);
        }
    }

    void add(StepSummary other) {
        lengths.add(other.lengths);
        Streams.forEachPair(channels.stream(), other.channels.stream(), NumberSummary::add);
    }

    /** Its size, in summaries of an element. Those of a channel have more extremes. */
    long size() {
        return ELEMENTS_FOR_A_CHANNEL * (channels.size() + 1L);
    }

    long steps() {
        return (long) lengths.moments().sum().value();
    }

    /** Without a series to go by, one step. */
    int longest() {
        return lengths.count() == 0 ? 1 : (int) TameNumbers.ofLabel(lengths).max();
    }
}
