package dev.weft.language.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The logarithms of the classes' natural shares, at which the last biases of a network start if it is drawn by class or calibrated. It would otherwise spend its
 * first steps on learning them.
 */
public record ClassShares(List<Stretch> stretches) {
    public static final ClassShares UNKNOWN = new ClassShares(List.of());

    /** Only so many of the largest classes have shares of their own in the program's text. The others get their mean. */
    private static final int LISTED_MAX = 64;

    /** An expression may read 64 tables, and each stretch counts as one. */
    private static final int STRETCHES_IN_AN_EXPRESSION = 60;

    private static final String PART = "log_shares_";

    /** Neighbouring classes with the same share. */
    public record Stretch(int classes, double logShare) {}

    /** @param sizes of which at least one is above 0 */
    public static ClassShares of(double[] sizes) {
        double[] ascending = Arrays.stream(sizes).sorted().toArray();
        double total = Arrays.stream(sizes).sum();
        double least = Arrays.stream(sizes).filter(size -> size > 0).min().orElseThrow();
        double pooledMax = sizes.length > LISTED_MAX ? ascending[sizes.length - LISTED_MAX - 1] : -1;
        double pooled =
                Arrays.stream(sizes).filter(size -> size <= pooledMax).average().orElse(0);
        List<Stretch> stretches = new ArrayList<>();
        for (double size : sizes) {
            double logOfSize = StrictMath.log(Math.max(least / 2, size > pooledMax ? size : pooled));
            double logShare = Math.round(1000 * (logOfSize - StrictMath.log(total))) / 1000.0;
            boolean joins = !stretches.isEmpty() && stretches.getLast().logShare == logShare;
            stretches.add(new Stretch(joins ? stretches.removeLast().classes + 1 : 1, logShare));
        }
        return new ClassShares(List.copyOf(stretches));
    }

    /** Whether the smaller classes have only their mean share. */
    boolean arePooled() {
        return classes() > LISTED_MAX;
    }

    private int classes() {
        return stretches.stream().mapToInt(Stretch::classes).sum();
    }

    /** The tables that {@link #text} reads, if the stretches are too many for one expression. */
    List<String> definitions() {
        List<String> parts = parts();
        return parts.size() == 1
                ? List.of()
                : IntStream.range(0, parts.size())
                        .mapToObj(part -> "%s%d[i:0...] AS (%s)".formatted(PART, part + 1, parts.get(part)))
                        .toList();
    }

    /** One row, as an expression in some iteration. Classes that a model gains later have 0. */
    String text(String iteration) {
        List<String> parts = parts();
        String all = parts.size() == 1
                ? parts.getFirst()
                : concat(IntStream.rangeClosed(1, parts.size())
                        .mapToObj(part -> "%s%d[%s]".formatted(PART, part, iteration))
                        .toList());
        return "pad_columns(%s, 0, label_width - %d)".formatted(all, classes());
    }

    private List<String> parts() {
        return stretches.stream()
                .map(stretch ->
                        String.format(Locale.ROOT, "constant_blocks(1, %d, %.3f)", stretch.classes, stretch.logShare))
                .gather(Gatherers.windowFixed(STRETCHES_IN_AN_EXPRESSION))
                .map(ClassShares::concat)
                .toList();
    }

    private static String concat(List<String> blocks) {
        return blocks.size() == 1 ? blocks.getFirst() : "concat(" + String.join(", ", blocks) + ")";
    }
}
