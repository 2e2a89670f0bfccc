package dev.weft.language.template;

import dev.weft.language.syntax.TextPosition;
import java.util.List;

/** What must hold of the shapes if a query's result is not to depend on how its tables are cut into blocks. */
public sealed interface ShapeCheck {
    /** Two joined keys must number the same rows or columns. */
    record Same(TextPosition position, int left, int right) implements ShapeCheck {}

    /** A key must number a single row or column, so that it is always 0. */
    record Single(TextPosition position, int key, String otherwise) implements ShapeCheck {}

    /** Of keys that are not joined to each other, all but one must be single. */
    record OneWide(TextPosition position, List<Integer> keys) implements ShapeCheck {}
}
