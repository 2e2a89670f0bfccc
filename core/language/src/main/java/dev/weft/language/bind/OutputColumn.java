package dev.weft.language.bind;

import dev.weft.language.syntax.TextPosition;
import java.util.List;

/** A column of a SELECT's result. Keys and values are numbered apart, as in a block query. */
sealed interface OutputColumn {
    int NONE = -1;

    /** The columns of every table of a family, a batch or a generator. */
    List<OutputColumn> BLOCKS = List.of(new Key("r", 0), new Key("c", 1), new Value("m", 0, 1));

    String name();

    record Key(String name, int index) implements OutputColumn {}

    /**
     * A column of blocks, with the keys that number its block rows and columns. A key is {@link #NONE} along an axis of
     * length 1.
     */
    record Value(String name, int rowKey, int colKey) implements OutputColumn {}

    /** The column that both branches of a UNION ALL can fill. */
    static OutputColumn common(TextPosition position, OutputColumn first, OutputColumn other) {
        if (first instanceof Key(var _, int index)
                && other instanceof Key(var _, int otherIndex)
                && index == otherIndex) {
            return first;
        }
        if (first instanceof Value left
                && other instanceof Value right
                && agree(left.rowKey(), right.rowKey())
                && agree(left.colKey(), right.colKey())) {
            Value both = new Value(
                    first.name(), Math.max(left.rowKey(), right.rowKey()), Math.max(left.colKey(), right.colKey()));
            if (both.rowKey() == NONE || both.rowKey() != both.colKey()) {
                return both;
            }
        }
        throw position.error("the branches of this UNION ALL do not agree on what their columns mean");
    }

    private static boolean agree(int key, int other) {
        return key == other || key == NONE || other == NONE;
    }
}
