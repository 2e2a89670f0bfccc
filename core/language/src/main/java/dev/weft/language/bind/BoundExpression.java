package dev.weft.language.bind;

import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Term;
import java.util.Set;

/** What an expression stands for. */
sealed interface BoundExpression {
    /** The position of a block along one axis. */
    record Key(int id) implements BoundExpression {}

    /** A number that does not depend on any table. */
    record Numeric(IndexExpression value, Type type) implements BoundExpression {}

    /**
     * A block of a matrix.
     *
     * @param rows the keys that number its block rows: several if its operands were not joined on rows, in which case
     *     all but one must turn out to be single rows, which are repeated
     */
    record Block(Term term, Set<Integer> rows, Set<Integer> cols) implements BoundExpression {}

    enum Type {
        INTEGER,
        REAL,
        BOOLEAN
    }
}
