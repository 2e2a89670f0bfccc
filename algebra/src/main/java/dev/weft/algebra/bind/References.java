package dev.weft.algebra.bind;

import dev.weft.algebra.bind.Meaning.Numeric;
import dev.weft.algebra.bind.Meaning.Type;
import dev.weft.algebra.syntax.Bracket;
import dev.weft.algebra.syntax.Indexed;
import dev.weft.algebra.syntax.Position;
import dev.weft.algebra.template.Arithmetic;
import dev.weft.algebra.template.BlockQuery.Loop;
import dev.weft.algebra.template.Source;
import io.trino.sql.tree.Expression;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntSupplier;

/** Binds {@code w[i-1][l]}, and unions such as {@code h[i][k:1...l]}. */
final class References {
    /** @param columns a union's named indices, which it has as columns */
    record Bound(Source.Reference source, List<Loop> loops, SequencedMap<String, Numeric> columns) {}

    private References() {}

    static Bound bind(Indexed reference, Names outer, Map<String, Integer> arities, IntSupplier newVariable) {
        requireKnown(reference, arities);
        Names names = outer;
        List<Arithmetic> indices = new ArrayList<>();
        List<Loop> loops = new ArrayList<>();
        SequencedMap<String, Numeric> columns = new LinkedHashMap<>();
        for (Bracket bracket : reference.brackets()) {
            ExpressionBinder binder = ExpressionBinder.ofNumbers(_ -> bracket.position(), names);
            boolean iteration = indices.isEmpty();
            switch (bracket) {
                case Bracket.Single(var _, var value) ->
                    indices.add(
                            iteration
                                    ? binder.integer(value)
                                    : binder.steadyInteger(value, "an index after the first"));
                case Bracket.Range(var position, var name, var from, var openTo) -> {
                    Expression to = openTo.orElseThrow(() -> position.error("the range of a union needs an end"));
                    int variable = newVariable.getAsInt();
                    loops.add(new Loop(
                            variable, end(position, binder, from, iteration), end(position, binder, to, iteration)));
                    Arithmetic index = iteration
                            ? Arithmetic.Function.ADD.of(new Arithmetic.Iteration(), new Arithmetic.Variable(variable))
                            : new Arithmetic.Variable(variable);
                    indices.add(index);
                    names = names.withIndex(position, name, index);
                    name.ifPresent(column -> columns.put(column, new Numeric(index, Type.INTEGER)));
                }
            }
        }
        Source.When when = indices.isEmpty()
                ? new Source.Relative(Arithmetic.ZERO)
                : when(reference.brackets().getFirst().position(), indices.removeFirst());
        return new Bound(
                new Source.Reference(reference.position(), reference.family(), when, List.copyOf(indices)),
                loops,
                columns);
    }

    private static void requireKnown(Indexed reference, Map<String, Integer> arities) {
        String family = reference.family();
        Integer arity = arities.get(family);
        if (arity == null) {
            throw reference.position().error("unknown table " + family + Names.hint(family, arities.keySet()));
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

    /** A union over iterations loops over offsets, so that every iteration makes the same passes. */
    private static Arithmetic end(Position position, ExpressionBinder binder, Expression end, boolean iteration) {
        if (!iteration) {
            return binder.steadyInteger(end, "an index after the first");
        }
        return Numbers.offsetFromIteration(binder.integer(end))
                .orElseThrow(() -> position.error("a union over iterations must be a window, such as [i-3...i-1]"));
    }

    private static Source.When when(Position position, Arithmetic index) {
        if (index instanceof Arithmetic.Constant(double value) && value >= 0 && value <= Integer.MAX_VALUE) {
            return new Source.Fixed((long) value);
        }
        Optional<Arithmetic> offset = Numbers.offsetFromIteration(index);
        return new Source.Relative(offset.orElseThrow(() ->
                position.error("the first index is the iteration: it must be like i, i-1 or a constant from 0 up")));
    }
}
