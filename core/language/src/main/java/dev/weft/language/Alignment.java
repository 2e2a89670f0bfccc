package dev.weft.language;

/**
 * The multiples on which an operator may be cut without changing a bit. An operator that treats neighbouring elements as one, as
 * when they share a scale, must see them together.
 *
 * @param rows of its result, which must be 1 if they are the examples of a batch
 * @param inner of the index that it sums over
 */
public record Alignment(int rows, int cols, int inner) {
    public static final Alignment NONE = new Alignment(1, 1, 1);
}
