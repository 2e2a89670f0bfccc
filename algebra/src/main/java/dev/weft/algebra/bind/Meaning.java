package dev.weft.algebra.bind;

import dev.weft.algebra.template.Arithmetic;
import dev.weft.algebra.template.Term;
import java.util.Set;

/** What an expression stands for. */
sealed interface Meaning {
    /** The position of a block along one axis. */
    record Key(int id) implements Meaning {}

    /** A number that does not depend on any table. */
    record Numeric(Arithmetic value, Type type) implements Meaning {}

    /**
     * A block of a matrix.
     *
     * @param rows the keys that number its block rows: several if its operands were not joined on rows, in which case
     *     all but one must turn out to be single rows, which are repeated
     */
    record Block(Term term, Set<Integer> rows, Set<Integer> cols) implements Meaning {}

    enum Type {
        INTEGER,
        REAL,
        BOOLEAN
    }
}
