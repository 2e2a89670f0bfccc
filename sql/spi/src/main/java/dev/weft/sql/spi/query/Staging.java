package dev.weft.sql.spi.query;

import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Cuts the plan of a source below its joins, so that one query can copy some of a table's rows, and a later one can join the copies.
 * The source must be the input of the query's topmost table function. See journal/drawing-before-the-join.md.
 *
 * <p>A <em>branch</em> is a part of the plan that reads tables row by row. Branches, links and partitions go by their positions in the outline.
 */
public interface Staging {
    /** The positions, among the function's columns, of those by which rows are chosen. Without the first, the others are of no use. */
    List<Integer> choosingColumns();

    /** Is called while the query is planned. */
    Step stepFor(Outline outline);

    /**
     * Where a source can be cut. All but the bytes follow from its text alone.
     *
     * @param partitions each lists branches that have equal keys. The source's rows for any division of those keys add up to the whole
     */
    record Outline(List<Branch> branches, List<Choice> choices, List<Link> links, List<List<Integer>> partitions) {}

    /**
     * @param divisible whether its tables are all stored ones, which can be read by {@link FileShare}
     * @param bytes the values that it reads
     * @param tableRows of its tables as a whole, which no merging of files changes. Those of attached tables are estimated, but can be {@linkplain Count counted}
     */
    record Branch(List<String> tables, boolean divisible, List<Type> types, double bytes, double tableRows) {}

    /**
     * A branch whose rows decide some choosing columns. Leaving one out removes just the source's rows that come from it.
     *
     * @param known the positions of those among the choosing columns. Where one cannot be computed, it is NULL
     * @param grouped whether the source groups its rows, or has a window over them
     * @param merged whether it keeps only a few rows for each id, however many the branch has
     */
    record Choice(int branch, List<Integer> known, List<Type> types, boolean grouped, boolean merged) {}

    /**
     * A row of the second branch changes nothing unless its key is that of a row of the first.
     *
     * @param merged whether the source keeps only a few rows for each key, however many the second branch has
     */
    record Link(int from, int to, boolean merged) {}

    sealed interface Step {}

    /**
     * Hands the rows of one branch to a function, in place of the source's. Its columns are followed by the choice's, and then by
     * the 64-bit hash of its key for the partition, for the link to it, and for each link from it. That of a NULL is NULL.
     */
    record Write(
            int branch,
            Optional<Integer> choice,
            Optional<Integer> partition,
            Optional<Integer> linkTo,
            List<Integer> linksFrom,
            ConnectorTableFunctionHandle function)
            implements Step {}

    /** Has the topmost function give one row, of an empty text and the exact number of rows in a branch's tables as a whole. */
    record Count(int branch) implements Step {}

    /** Puts functions without arguments in the place of some branches. */
    record Read(Map<Integer, ConnectorTableFunctionHandle> functions) implements Step {}
}
