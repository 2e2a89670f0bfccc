package dev.weft.algebra.syntax;

import io.trino.sql.tree.Expression;
import java.util.Optional;

/** One index of a pattern or of a reference. */
public sealed interface Bracket {
    Position position();

    /** {@code [l-1]} */
    record Single(Position position, Expression value) implements Bracket {}

    /** {@code [l:1...3]}, {@code [i:1...]} or {@code [1...l]}; both ends are included. */
    record Range(Position position, Optional<String> variable, Expression from, Optional<Expression> to)
            implements Bracket {}
}
