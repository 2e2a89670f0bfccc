package dev.weft.language.template;

import dev.weft.language.Operator.BatchPart;
import dev.weft.language.Shape;
import dev.weft.language.syntax.TextPosition;
import dev.weft.tensor.Formula.Distribution;
import java.util.List;
import java.util.Optional;

/** An item of a FROM clause. All but the last two have the keys {@code r} and {@code c} and the value {@code m}. */
public sealed interface FromItem {
    /** @param indices those after the iteration's */
    record Reference(TextPosition position, String family, When when, List<IndexExpression> indices)
            implements FromItem {}

    /**
     * Columns of a part of the batch. A sparse input has {@link Shape#KEY_SPACE} of them, and its number in place of the
     * first.
     */
    record Batch(BatchPart part, int firstColumn, int width) implements FromItem {}

    /** A matrix whose elements are {@code scale} times a random number, or else just {@code scale}. */
    record Generated(
            TextPosition position,
            IndexExpression rows,
            IndexExpression cols,
            IndexExpression scale,
            Optional<Draw> draw)
            implements FromItem {}

    /** An expression over whole tables, as a query without keys whose one value is the result. */
    record TableExpression(BlockQuery query) implements FromItem {}

    record Subquery(BlockQuery query) implements FromItem {}

    /** {@code UNION ALL}: a loop's variable picks the branch. */
    record Branches(int variable, List<BlockQuery> queries) implements FromItem {}

    record Draw(Distribution distribution, IndexExpression stream) {}

    /** The iteration that a reference names. */
    sealed interface When {}

    /** The reader's iteration plus an offset. A family without indices is always read at offset 0. */
    record Relative(IndexExpression offset) implements When {}

    record Fixed(long iteration) implements When {}
}
