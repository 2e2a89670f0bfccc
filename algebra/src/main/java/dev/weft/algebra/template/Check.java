package dev.weft.algebra.template;

import dev.weft.algebra.syntax.Position;
import java.util.List;

/** What must hold of the shapes if a query's result is not to depend on how its tables are cut into blocks. */
public sealed interface Check {
    Position position();

    /** Two joined keys must number the same rows or columns. */
    record Same(Position position, int left, int right) implements Check {}

    /** A key must number a single row or column, so that it is always 0. */
    record Single(Position position, int key, String otherwise) implements Check {}

    /** Of keys that are not joined to each other, all but one must be single. */
    record OneWide(Position position, List<Integer> keys) implements Check {}
}
