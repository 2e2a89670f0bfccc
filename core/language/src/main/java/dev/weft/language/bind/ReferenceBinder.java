package dev.weft.language.bind;

import dev.weft.language.bind.BoundExpression.Numeric;
import dev.weft.language.bind.BoundExpression.Type;
import dev.weft.language.syntax.IndexBracket;
import dev.weft.language.syntax.IndexedName;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.BlockQuery.Loop;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import io.trino.sql.tree.Expression;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntSupplier;

/** Binds {@code w[i-1][l]}, and unions such as {@code h[i][k:1...l]}. */
final class ReferenceBinder {
    /** @param columns a union's named indices, which it has as columns */
    record Bound(FromItem.Reference source, List<Loop> loops, SequencedMap<String, Numeric> columns) {}

    private ReferenceBinder() {}

    static Bound bind(
            IndexedName reference, VisibleNames outer, Map<String, Integer> arities, IntSupplier newVariable) {
        requireKnown(reference, arities);
        VisibleNames names = outer;
        List<IndexExpression> indices = new ArrayList<>();
        List<Loop> loops = new ArrayList<>();
        SequencedMap<String, Numeric> columns = new LinkedHashMap<>();
        for (IndexBracket bracket : reference.brackets()) {
            ExpressionBinder binder = ExpressionBinder.ofNumbers(_ -> bracket.position(), names);
            boolean iteration = indices.isEmpty();
            switch (bracket) {
                case IndexBracket.Single(var _, var value) ->
                    indices.add(
                            iteration
                                    ? binder.integer(value)
                                    : binder.steadyInteger(value, "an index after the first"));
                case IndexBracket.Range(var position, var name, var from, var openTo) -> {
                    Expression to = openTo.orElseThrow(() -> position.error("the range of a union needs an end"));
                    int variable = newVariable.getAsInt();
                    loops.add(new Loop(
                            variable, end(position, binder, from, iteration), end(position, binder, to, iteration)));
                    IndexExpression index = iteration
                            ? IndexExpression.Function.ADD.of(
                                    new IndexExpression.Iteration(), new IndexExpression.Variable(variable))
                            : new IndexExpression.Variable(variable);
                    indices.add(index);
                    names = names.withIndex(position, name, index);
                    name.ifPresent(column -> columns.put(column, new Numeric(index, Type.INTEGER)));
                }
            }
        }
        FromItem.When when = indices.isEmpty()
                ? new FromItem.Relative(IndexExpression.ZERO)
                : when(reference.brackets().getFirst().position(), indices.removeFirst());
        return new Bound(
                new FromItem.Reference(reference.position(), reference.family(), when, List.copyOf(indices)),
                loops,
                columns);
    }

    private static void requireKnown(IndexedName reference, Map<String, Integer> arities) {
        String family = reference.family();
        Integer arity = arities.get(family);
        if (arity == null) {
            throw reference.position().error("unknown table " + family + VisibleNames.hint(family, arities.keySet()));
        }
        if (arity != reference.brackets().size()) {
            throw reference
                    .position()
                    .error(family + " has " + count(arity) + ", not "
                            + reference.brackets().size());
        }
    }

    static String count(int indices) {
        return indices + (indices == 1 ? " index" : " indices");
    }

    /**
     * Binds one end of a union's range. A union over iterations loops over offsets, so that every iteration makes the
     * same passes.
     */
    private static IndexExpression end(
            TextPosition position, ExpressionBinder binder, Expression end, boolean iteration) {
        if (!iteration) {
            return binder.steadyInteger(end, "an index after the first");
        }
        return NumberFunctions.offsetFromIteration(binder.integer(end))
                .orElseThrow(() -> position.error("a union over iterations must be a window, such as [i-3...i-1]"));
    }

    private static FromItem.When when(TextPosition position, IndexExpression index) {
        if (index instanceof IndexExpression.Constant(double value) && value >= 0 && value <= Integer.MAX_VALUE) {
            return new FromItem.Fixed((long) value);
        }
        Optional<IndexExpression> offset = NumberFunctions.offsetFromIteration(index);
        return new FromItem.Relative(offset.orElseThrow(() ->
                position.error("the first index is the iteration: it must be like i, i-1 or a constant from 0 up")));
    }
}
