package dev.weft.language.bind;

import dev.weft.language.bind.BlockFunctions.Contraction;
import dev.weft.language.bind.BoundExpression.Block;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.BlockQuery.Aggregate;
import dev.weft.language.template.Term;
import dev.weft.tensor.Fold;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The GROUP BY and the aggregates of one SELECT. */
final class Grouping {
    private final JoinKeys keys;
    private final Set<Integer> groups;
    private final List<Aggregate> aggregates = new ArrayList<>();
    private Optional<TextPosition> bareBlock = Optional.empty();

    /** @param groups classes of keys */
    Grouping(JoinKeys keys, Set<Integer> groups) {
        this.keys = keys;
        this.groups = groups;
    }

    Block aggregate(TextPosition position, Fold fold, Contraction argument) {
        Block block = argument.result();
        keys.requireSingle(
                position,
                BlockFunctions.intersection(argument.along(), groups),
                "grouping by it leaves a partial result for each block");
        keys.requireSingle(
                position,
                BlockFunctions.difference(BlockFunctions.union(block.rows(), block.cols()), groups),
                "this aggregate would combine different blocks element by element; GROUP BY it, or reduce along it");
        keys.requireSingle(
                position,
                BlockFunctions.difference(keys.classes(), BlockFunctions.union(groups, argument.along())),
                "this aggregate would meet its argument once for each of its blocks; is a join missing?");
        aggregates.add(new Aggregate(fold, block.term()));
        return new Block(
                new Term.Aggregated(aggregates.size() - 1),
                BlockFunctions.intersection(block.rows(), groups),
                BlockFunctions.intersection(block.cols(), groups));
    }

    /** Notes that a column other than a key is used outside any aggregate. */
    void usedOutside(TextPosition position) {
        bareBlock = bareBlock.or(() -> Optional.of(position));
    }

    /** The query's aggregates. Call this once the select list is bound. */
    List<Aggregate> aggregates() {
        if (!aggregates.isEmpty() && bareBlock.isPresent()) {
            throw bareBlock
                    .get()
                    .error("this column must be inside an aggregate; or aggregate in a subquery, and join to that");
        }
        return List.copyOf(aggregates);
    }

    Set<Integer> groups() {
        return groups;
    }
}
