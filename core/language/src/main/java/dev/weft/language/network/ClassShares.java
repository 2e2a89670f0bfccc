package dev.weft.language.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * The logarithms of the classes' natural shares, at which the last biases of a network start if it is drawn by class or calibrated. It would otherwise spend its
 * first steps on learning them.
 */
public record ClassShares(List<Stretch> stretches) {
    public static final ClassShares UNKNOWN = new ClassShares(List.of());

    /** Only so many of the largest classes have shares of their own in the program's text. The others get their mean. */
    public static final int LISTED_MAX = 64;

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

    /** One row, as an expression. Classes that a model gains later have 0. */
    String text() {
        List<String> blocks = stretches.stream()
                .map(stretch ->
                        String.format(Locale.ROOT, "constant_blocks(1, %d, %.3f)", stretch.classes, stretch.logShare))
                .toList();
        return "pad_columns(%s, 0, label_width - %d)"
                .formatted(
                        blocks.size() == 1 ? blocks.getFirst() : "concat(" + String.join(", ", blocks) + ")",
                        stretches.stream().mapToInt(Stretch::classes).sum());
    }
}
