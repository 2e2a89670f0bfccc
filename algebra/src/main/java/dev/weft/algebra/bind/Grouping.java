package dev.weft.algebra.bind;

import dev.weft.algebra.bind.Blocks.Contraction;
import dev.weft.algebra.bind.Meaning.Block;
import dev.weft.algebra.syntax.Position;
import dev.weft.algebra.template.BlockQuery.Aggregate;
import dev.weft.algebra.template.Term;
import dev.weft.tensor.Fold;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The GROUP BY and the aggregates of one SELECT. */
final class Grouping {
    private final Keys keys;
    private final Set<Integer> groups;
    private final List<Aggregate> aggregates = new ArrayList<>();
    private Optional<Position> bareBlock = Optional.empty();

    /** @param groups classes of keys */
    Grouping(Keys keys, Set<Integer> groups) {
        this.keys = keys;
        this.groups = groups;
    }

    Block aggregate(Position position, Fold fold, Contraction argument) {
        Block block = argument.result();
        keys.requireSingle(
                position,
                Blocks.intersection(argument.along(), groups),
                "grouping by it leaves a partial result for each block");
        keys.requireSingle(
                position,
                Blocks.difference(Blocks.union(block.rows(), block.cols()), groups),
                "this aggregate would combine different blocks element by element; GROUP BY it, or reduce along it");
        keys.requireSingle(
                position,
                Blocks.difference(keys.classes(), Blocks.union(groups, argument.along())),
                "this aggregate would meet its argument once for each of its blocks; is a join missing?");
        aggregates.add(new Aggregate(fold, block.term()));
        return new Block(
                new Term.Aggregated(aggregates.size() - 1),
                Blocks.intersection(block.rows(), groups),
                Blocks.intersection(block.cols(), groups));
    }

    /** Notes that a column other than a key is used outside any aggregate. */
    void usedOutside(Position position) {
        bareBlock = bareBlock.or(() -> Optional.of(position));
    }

    /** Call this once the select list is bound. */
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
