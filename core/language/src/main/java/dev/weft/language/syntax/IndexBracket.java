package dev.weft.language.syntax;

import io.trino.sql.tree.Expression;
import java.util.Optional;

/** One index of a pattern or of a reference. */
public sealed interface IndexBracket {
    TextPosition position();

    /** One value, as in {@code [l-1]}. */
    record Single(TextPosition position, Expression value) implements IndexBracket {
        @Override
        public String toString() {
            return "[" + value + "]";
        }
    }

    /** A range, as in {@code [l:1...3]}, {@code [i:1...]} or {@code [1...l]}. Both ends are included. */
    record Range(TextPosition position, Optional<String> variable, Expression from, Optional<Expression> to)
            implements IndexBracket {
        @Override
        public String toString() {
            return "[" + variable.map(name -> name + ":").orElse("") + from + "..."
                    + to.map(Expression::toString).orElse("") + "]";
        }
    }
}
