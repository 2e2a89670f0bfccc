package dev.weft.planner.layout;

import dev.weft.language.Alignment;
import dev.weft.language.Operator;
import java.util.List;

/**
 * The units in which a layout deals out work, so that its borders suit the {@link Alignment} of a program's operators.
 *
 * @param tile the rows or columns that the borders of tiles are multiples of
 * @param batch the rows that a group of micro-batches is a multiple of
 */
public record Grain(int tile, int batch) {
    public static final Grain FINEST = new Grain(1, 1);

    /** The finest grain that suits all of some operators. */
    static Grain of(List<Operator> operators) {
        int tile = 1;
        int batch = 1;
        for (Operator operator : operators) {
            Alignment alignment = operator.alignment();
            tile = commonMultiple(tile, commonMultiple(alignment.rows(), alignment.cols()));
            if (operator instanceof Operator.Product product && Anchor.sumsOverBatch(product, operators)) {
                batch = commonMultiple(batch, alignment.inner());
            } else {
                tile = commonMultiple(tile, alignment.inner());
            }
        }
        return new Grain(tile, batch);
    }

    /**
     * The grain of tiles that are also whole stored blocks. If blocks of this size seldom end where an operator may be cut, tiles follow
     * the blocks alone, and the weights between the two kinds of border travel in each iteration.
     */
    public Grain inBlocksOf(int block) {
        int both = commonMultiple(tile, block);
        return new Grain(both <= 2 * Math.max(tile, block) ? both : block, batch);
    }

    /** The least common multiple, or a length that no matrix exceeds. */
    static int commonMultiple(int one, int other) {
        long multiple = one;
        while (multiple % other != 0) {
            multiple += one;
        }
        return Math.clamp(multiple, 1, Integer.MAX_VALUE);
    }
}
