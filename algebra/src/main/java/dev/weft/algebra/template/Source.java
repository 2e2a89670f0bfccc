package dev.weft.algebra.template;

import dev.weft.algebra.Operator.BatchPart;
import dev.weft.algebra.syntax.Position;
import dev.weft.tensor.Formula.Distribution;
import java.util.List;
import java.util.Optional;

/** An item of a FROM clause. All but the last two have the keys {@code r} and {@code c} and the value {@code m}. */
public sealed interface Source {
    /** @param indices those after the iteration's */
    record Reference(Position position, String family, When when, List<Arithmetic> indices) implements Source {}

    record Batch(BatchPart part) implements Source {}

    /** A matrix whose elements are {@code scale} times a random number, or else just {@code scale}. */
    record Generated(Position position, Arithmetic rows, Arithmetic cols, Arithmetic scale, Optional<Draw> draw)
            implements Source {}

    record Subquery(BlockQuery query) implements Source {}

    /** {@code UNION ALL}: a loop's variable picks the branch. */
    record Branches(int variable, List<BlockQuery> queries) implements Source {}

    record Draw(Distribution distribution, Arithmetic stream) {}

    /** The iteration that a reference names. */
    sealed interface When {}

    /** The reader's iteration plus an offset. A family without indices is always read at offset 0. */
    record Relative(Arithmetic offset) implements When {}

    record Fixed(long iteration) implements When {}
}
