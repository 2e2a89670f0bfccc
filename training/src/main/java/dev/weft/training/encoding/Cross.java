package dev.weft.training.encoding;

import java.util.List;

/**
 * A key that stands for the values of several features together. It is a sparse input, and has no dense one.
 *
 * @param distinct about how many combinations the source had when it was fitted
 * @param maskRate see {@link Feature#maskRate}. The key is also hidden wherever one of its features is
 * @param rareRows see {@link Feature.Embedded}
 */
public record Cross(List<String> columns, long distinct, double maskRate, int rareRows) {
    public String name() {
        return String.join(" x ", columns);
    }
}
