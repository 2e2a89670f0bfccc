package dev.weft.training.scoring.explain;

import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Feature;
import java.util.Arrays;
import java.util.function.ObjDoubleConsumer;

/**
 * A column with each of its rows once for every coalition. In those that lack the column it has its baseline: a number's mean, a
 * category that the model does not know, which is how training hides one, and otherwise NULL.
 *
 * @param column its number in the coalitions
 */
record MixedCells(Cells cells, Feature feature, int column, Coalitions coalitions) implements Cells {
    /** No category is this, since text comes from UTF-8, which cannot spell half a pair of surrogates. */
    private static final String UNKNOWN = String.valueOf(Character.MIN_HIGH_SURROGATE);

    private boolean isGiven(int row) {
        return coalitions.has(row % coalitions.count(), column);
    }

    private int origin(int row) {
        return row / coalitions.count();
    }

    @Override
    public boolean isNull(int row) {
        return isGiven(row)
                ? cells.isNull(origin(row))
                : !(feature instanceof Feature.Numeric
                        || feature instanceof Feature.Vector
                        || feature instanceof Feature.Category);
    }

    @Override
    public double number(int row) {
        return isGiven(row)
                ? cells.number(origin(row))
                : ((Feature.Numeric) feature).scaling().fill();
    }

    @Override
    public String text(int row) {
        return isGiven(row) ? cells.text(origin(row)) : UNKNOWN;
    }

    @Override
    public int length(int row) {
        return isGiven(row)
                ? cells.length(origin(row))
                : ((Feature.Vector) feature).elements().size();
    }

    @Override
    public void vector(int row, double[] into) {
        if (isGiven(row)) {
            cells.vector(origin(row), into);
        } else {
            Arrays.setAll(
                    into,
                    element ->
                            ((Feature.Vector) feature).elements().get(element).fill());
        }
    }

    @Override
    public void terms(int row, ObjDoubleConsumer<String> consumer) {
        cells.terms(origin(row), consumer);
    }

    @Override
    public void termIds(int row, TermIds consumer) {
        cells.termIds(origin(row), consumer);
    }

    @Override
    public long heapBytes(int row) {
        return isGiven(row) ? cells.heapBytes(origin(row)) : 0;
    }

    @Override
    public long hash(int row) {
        return isGiven(row) ? cells.hash(origin(row)) : 0;
    }
}
