package dev.weft.algebra.unroll;

import dev.weft.algebra.Operator;
import dev.weft.algebra.ProgramException;
import dev.weft.algebra.Shape;
import dev.weft.algebra.Signature;
import dev.weft.algebra.Slot;
import dev.weft.algebra.syntax.Position;
import dev.weft.algebra.template.BlockQuery;
import dev.weft.algebra.template.Check;
import dev.weft.algebra.template.Source;
import dev.weft.algebra.template.Template;
import dev.weft.algebra.unroll.Value.Extent;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Turns the instances of an era into operators, and checks their shapes on the way. */
final class Lowering {
    /** @param training whether dropout is on */
    record Mode(Signature signature, int rows, boolean training) {}

    private record Table(List<Extent> keys, List<Value> values) {
        static Table of(Value value) {
            return new Table(List.of(value.rows(), value.cols()), List.of(value));
        }
    }

    private final Era era;
    private final Mode mode;
    private final Function<Target, Operator.Read> past;
    private final Budget budget;
    private final Matrices matrices = new Matrices();
    private final Map<Slot, Value> values = new HashMap<>();

    Lowering(Era era, Mode mode, Function<Target, Operator.Read> past, Budget budget) {
        this.era = era;
        this.mode = mode;
        this.past = past;
        this.budget = budget;
    }

    Matrices matrices() {
        return matrices;
    }

    Value valueOf(Slot member) {
        return values.get(member);
    }

    /** Whatever it reads in its iteration must have been lowered already. */
    void lower(Instance instance) {
        Template template = instance.template();
        Table table = Instance.located(template, () -> query(template.query(), instance));
        values.put(instance.member(), table.values().getFirst());
    }

    private Table query(BlockQuery query, Instance instance) {
        List<Table> folded = new ArrayList<>();
        Passes.forEach(query, instance.variables(), budget, () -> {
            budget.spend(query.position(), instance.template());
            int before = matrices.graph().size();
            Table pass = pass(query, instance);
            folded.add(folded.isEmpty() ? pass : fold(query, instance, folded.removeLast(), pass));
            budget.spend(query.position(), matrices.graph().size() - before);
        });
        if (folded.isEmpty()) {
            throw error(query.position(), instance, "this query has no rows; give the case a definition of its own");
        }
        Table table = folded.getFirst();
        if (query.aggregates().isEmpty()) {
            return table;
        }
        TermLowering terms = terms(instance, List.of(), table.values());
        return new Table(table.keys(), query.values().stream().map(terms::lower).toList());
    }

    /** The keys of the result, with the arguments of the aggregates if there are any, or else the result's values. */
    private Table pass(BlockQuery query, Instance instance) {
        List<Extent> extents = new ArrayList<>();
        List<Value> columns = new ArrayList<>();
        for (Source source : query.sources()) {
            Table table = source(source, instance);
            extents.addAll(table.keys());
            columns.addAll(table.values());
        }
        query.checks().forEach(check -> check(check, query.keyNames(), extents, instance));
        TermLowering terms = terms(instance, columns, List.of());
        return new Table(
                query.keys().stream()
                        .map(key -> key == BlockQuery.ZERO ? Extent.SINGLE : extents.get(key))
                        .toList(),
                query.aggregates().isEmpty()
                        ? query.values().stream().map(terms::lower).toList()
                        : query.aggregates().stream()
                                .map(aggregate -> terms.lower(aggregate.term()))
                                .toList());
    }

    private Table fold(BlockQuery query, Instance instance, Table sofar, Table next) {
        List<Value> folded = new ArrayList<>();
        for (int index = 0; index < sofar.values().size(); index++) {
            Value left = sofar.values().get(index);
            Value right = next.values().get(index);
            if (!left.kept().equals(right.kept())) {
                throw error(
                        query.position(),
                        instance,
                        "shapes do not match: this union has both " + left + " and " + right);
            }
            BinaryFunction function =
                    query.aggregates().get(index).fold() == Fold.SUM ? BinaryFunction.ADD : BinaryFunction.MAX;
            Formula formula = new Formula.Binary(function, new Formula.Input(0), new Formula.Input(1));
            folded.add(matrices.apply(formula, List.of(left, right), List.of(), false));
        }
        return new Table(sofar.keys(), folded);
    }

    private Table source(Source source, Instance instance) {
        return switch (source) {
            case Source.Reference reference -> {
                Target target = era.resolve(reference, instance.variables());
                yield Table.of(
                        target instanceof Target.Current
                                ? values.get(target.member())
                                : matrices.add(past.apply(target)));
            }
            case Source.Batch(var part) -> {
                int cols = switch (part) {
                    case FEATURES -> mode.signature().featureWidth();
                    case LABELS -> mode.signature().labelWidth();
                    case WEIGHTS -> 1;
                };
                yield Table.of(matrices.add(new Operator.Batch(new Shape(mode.rows(), cols, true), part)));
            }
            case Source.Generated generated ->
                Table.of(terms(instance, List.of(), List.of()).generate(generated));
            case Source.Subquery(var query) -> query(query, instance);
            case Source.Branches(int variable, var queries) ->
                query(queries.get(instance.variables()[variable]), instance);
        };
    }

    private void check(Check check, List<String> names, List<Extent> extents, Instance instance) {
        Function<Integer, String> spans =
                key -> names.get(key) + " spans " + (extents.get(key).batched() ? "the batch of " : "")
                        + extents.get(key).length();
        switch (check) {
            case Check.Same(var position, int left, int right) -> {
                if (extents.get(left).length() != extents.get(right).length()) {
                    throw error(
                            position,
                            instance,
                            "shapes do not match: " + spans.apply(left) + " but " + spans.apply(right));
                }
            }
            case Check.Single(var position, int key, String otherwise) -> {
                if (!extents.get(key).equals(Extent.SINGLE)) {
                    throw error(
                            position,
                            instance,
                            "the result would depend on block shape: " + spans.apply(key) + ", and " + otherwise);
                }
            }
            case Check.OneWide(var position, var keys) -> {
                List<Integer> wide = keys.stream()
                        .filter(key -> !extents.get(key).equals(Extent.SINGLE))
                        .toList();
                if (wide.size() > 1) {
                    throw error(
                            position,
                            instance,
                            "the result would depend on block shape: " + names.get(wide.get(0)) + " and "
                                    + names.get(wide.get(1)) + " are not joined");
                }
            }
        }
    }

    private TermLowering terms(Instance instance, List<Value> columns, List<Value> aggregates) {
        return new TermLowering(
                matrices, budget, mode.signature().seed(), mode.training(), instance.variables(), columns, aggregates);
    }

    private ProgramException error(Position position, Instance instance, String problem) {
        return position.error("in " + Instance.name(instance.member(), era.first()) + ", " + problem);
    }
}
