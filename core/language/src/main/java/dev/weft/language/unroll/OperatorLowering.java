package dev.weft.language.unroll;

import dev.weft.language.Operator;
import dev.weft.language.ProgramException;
import dev.weft.language.Shape;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.BlockQuery;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.ShapeCheck;
import dev.weft.language.template.Template;
import dev.weft.language.unroll.MatrixValue.Extent;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula.BinaryFunction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Turns the template instances of a range of iterations into operators, and checks their shapes on the way. */
final class OperatorLowering {
    /**
     * @param training whether dropout is on
     * @param derives whether anything may ask how a table was computed. If not, its nodes are forgotten at once
     */
    record Mode(Signature signature, int rows, boolean training, boolean derives) {}

    private record Table(List<Extent> keys, List<MatrixNode> values) {
        static Table of(MatrixNode value) {
            return new Table(List.of(value.rows(), value.cols()), List.of(value));
        }
    }

    private final IterationRange iterationRange;
    private final Mode mode;
    private final Function<ReferenceTarget, Operator.Read> past;
    private final UnrollBudget budget;
    private final MatrixGraphBuilder matrixGraphBuilder = new MatrixGraphBuilder();
    private final MatrixAlgebra algebra;
    private final Map<Slot, MatrixValue> values = new HashMap<>();
    private final Map<Slot, MatrixNode> tables = new HashMap<>();
    private final Map<ReferenceTarget, MatrixNode> pastTables = new HashMap<>();
    private final SequencedMap<MatrixNode, BackwardPass> backwardPasses = new LinkedHashMap<>();

    OperatorLowering(
            IterationRange iterationRange,
            Mode mode,
            Function<ReferenceTarget, Operator.Read> past,
            UnrollBudget budget) {
        this.iterationRange = iterationRange;
        this.mode = mode;
        this.past = past;
        this.budget = budget;
        this.algebra =
                new MatrixAlgebra(matrixGraphBuilder, budget, mode.signature().seed());
    }

    MatrixGraphBuilder matrices() {
        return matrixGraphBuilder;
    }

    MatrixAlgebra algebra() {
        return algebra;
    }

    boolean isTraining() {
        return mode.training();
    }

    /** No number in a prediction may tell how many rows are scored together, so a batch counts as one of training. */
    int lengthInTraining(MatrixValue.Extent axis) {
        return axis.batched() && !mode.training() ? mode.signature().batchSize() : axis.length();
    }

    /** The value of a table, or null if the iteration has no such table. */
    MatrixValue valueOf(Slot member) {
        return values.get(member);
    }

    MatrixNode nodeOf(Slot member) {
        return mode.derives() ? tables.get(member) : algebra.node(new MatrixOperation.Given(), values.get(member));
    }

    /** Once everything is lowered, only the operators are needed, and they take a fraction of the memory. */
    void forgetNodes() {
        tables.clear();
        pastTables.clear();
        backwardPasses.clear();
    }

    Collection<BackwardPass> backwardPasses() {
        return backwardPasses.values();
    }

    /** Lowers one table. Whatever it reads in its iteration must have been lowered already. */
    void lower(TemplateInstance instance) {
        Template template = instance.template();
        int before = matrixGraphBuilder.graph().size();
        Table table = TemplateInstance.located(template, () -> query(template.query(), instance));
        KeyedLowering.misuse(matrixGraphBuilder.graph(), before).ifPresent(problem -> {
            throw error(template.position(), instance, problem);
        });
        MatrixNode result = table.values().getFirst();
        values.put(instance.member(), result.value());
        if (mode.derives()) {
            tables.put(instance.member(), algebra.named(instance.member(), result));
        }
    }

    MatrixNode gradient(TextPosition position, TemplateInstance instance, MatrixNode loss, MatrixNode table) {
        if (!loss.value().stored().equals(new Shape(1, 1, false))) {
            throw error(position, instance, "the loss must be one number for the whole batch, but it is " + loss);
        }
        BackwardPass backwardPass = backwardPasses.computeIfAbsent(loss, _ -> {
            BackwardPass fresh = new BackwardPass(algebra, loss);
            budget.spend(position, fresh.size());
            return fresh;
        });
        return backwardPass
                .gradientOf(table)
                .orElseThrow(() -> error(
                        position,
                        instance,
                        "no gradient reaches " + nameOf(table) + ": the loss does not read it in this iteration,"
                                + " or only through step, sign or stop_gradient"));
    }

    private String nameOf(MatrixNode table) {
        ReferenceTarget target = table.operation() instanceof MatrixOperation.Named(var member, var _)
                ? new ReferenceTarget.Current(member)
                : ((MatrixOperation.Past) table.operation()).target();
        return TemplateInstance.name(target.member(), IterationRanges.earliest(iterationRange, target));
    }

    private Table query(BlockQuery query, TemplateInstance instance) {
        List<Table> passes = new ArrayList<>();
        List<Table> folded = new ArrayList<>();
        UnionExpansion.forEach(query, instance.variables(), budget, () -> {
            budget.spend(query.position(), instance.template());
            int before = matrixGraphBuilder.graph().size();
            Table pass = pass(query, instance);
            passes.add(pass);
            folded.add(folded.isEmpty() ? pass : fold(query, instance, folded.removeLast(), pass));
            budget.spend(query.position(), matrixGraphBuilder.graph().size() - before);
        });
        if (folded.isEmpty()) {
            throw error(query.position(), instance, "this query has no rows; give the case a definition of its own");
        }
        Table table = folded.getFirst();
        if (query.aggregates().isEmpty()) {
            return table;
        }
        TermLowering terms = terms(instance, List.of(), withEvenTies(query, table, passes));
        return new Table(table.keys(), query.values().stream().map(terms::lower).toList());
    }

    /** The aggregates of a union. Its maximum is folded in pairs, whose rules would favour the last of the tables that tie. */
    private List<MatrixNode> withEvenTies(BlockQuery query, Table folded, List<Table> passes) {
        if (passes.size() <= 2 || !mode.signature().evenTies() || !mode.derives()) {
            return folded.values();
        }
        var rules = new DerivativeRules(algebra);
        return IntStream.range(0, folded.values().size())
                .mapToObj(index -> query.aggregates().get(index).fold() == Fold.SUM
                        ? folded.values().get(index)
                        : rules.maximumOf(
                                passes.stream()
                                        .map(pass -> pass.values().get(index))
                                        .toList(),
                                folded.values().get(index)))
                .toList();
    }

    /** The keys of the result, with the arguments of the aggregates if there are any, or else the result's values. */
    private Table pass(BlockQuery query, TemplateInstance instance) {
        List<Extent> extents = new ArrayList<>();
        List<MatrixNode> columns = new ArrayList<>();
        for (FromItem source : query.sources()) {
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

    private Table fold(BlockQuery query, TemplateInstance instance, Table sofar, Table next) {
        List<MatrixNode> folded = new ArrayList<>();
        for (int index = 0; index < sofar.values().size(); index++) {
            MatrixNode left = sofar.values().get(index);
            MatrixNode right = next.values().get(index);
            if (!left.value().kept().equals(right.value().kept())) {
                throw error(
                        query.position(),
                        instance,
                        "shapes do not match: this union has both " + left + " and " + right);
            }
            BinaryFunction function =
                    query.aggregates().get(index).fold() == Fold.SUM ? BinaryFunction.ADD : BinaryFunction.MAX;
            folded.add(algebra.lowered(algebra.binary(function, left, right)));
        }
        return new Table(sofar.keys(), folded);
    }

    /**
     * To a gradient, a fixed table of a definition for several iterations is not the previous one, even in the iteration in which it is
     * stored as that.
     */
    private static ReferenceTarget asMeant(FromItem.Reference reference, ReferenceTarget target, Template reader) {
        return reference.when() instanceof FromItem.Fixed(long iteration) && reader.first() < reader.last()
                ? new ReferenceTarget.Pinned(target.member(), iteration)
                : target;
    }

    private Table source(FromItem source, TemplateInstance instance) {
        return switch (source) {
            case FromItem.Reference reference -> {
                ReferenceTarget target = iterationRange.resolve(reference, instance.variables());
                yield Table.of(
                        target instanceof ReferenceTarget.Current
                                ? nodeOf(target.member())
                                : pastTables.computeIfAbsent(
                                        asMeant(reference, target, instance.template()),
                                        _ -> algebra.node(
                                                new MatrixOperation.Past(target),
                                                matrixGraphBuilder.add(past.apply(target)))));
            }
            case FromItem.Batch(var part, int first, int width) ->
                Table.of(algebra.node(
                        new MatrixOperation.Given(),
                        matrixGraphBuilder.add(new Operator.Batch(
                                new Shape(mode.rows(), width, true), part, first, nonZeros(part, width)))));
            case FromItem.Generated generated ->
                Table.of(terms(instance, List.of(), List.of()).generate(generated));
            case FromItem.TableExpression(var query) -> {
                List<MatrixNode> operands = query.sources().stream()
                        .map(operand -> source(operand, instance).values().getFirst())
                        .toList();
                TermLowering terms =
                        new TermLowering(this, instance, Optional.of(query.position()), operands, List.of());
                yield Table.of(terms.lower(query.values().getFirst()));
            }
            case FromItem.Subquery(var query) -> query(query, instance);
            case FromItem.Branches(int variable, var queries) ->
                query(queries.get(instance.variables()[variable]), instance);
        };
    }

    private int nonZeros(Operator.BatchPart part, int width) {
        int known = mode.signature().inputs().nonZeros();
        return part == Operator.BatchPart.FEATURES && known > 0 ? Math.min(known, width) : width;
    }

    private void check(ShapeCheck check, List<String> names, List<Extent> extents, TemplateInstance instance) {
        Function<Integer, String> spans =
                key -> names.get(key) + " spans " + (extents.get(key).batched() ? "the batch of " : "")
                        + extents.get(key).length();
        switch (check) {
            case ShapeCheck.Same(var position, int left, int right) -> {
                if (extents.get(left).length() != extents.get(right).length()) {
                    throw error(
                            position,
                            instance,
                            "shapes do not match: " + spans.apply(left) + " but " + spans.apply(right));
                }
            }
            case ShapeCheck.Single(var position, int key, String otherwise) -> {
                if (!extents.get(key).equals(Extent.SINGLE)) {
                    throw error(
                            position,
                            instance,
                            "the result would depend on block shape: " + spans.apply(key) + ", and " + otherwise);
                }
            }
            case ShapeCheck.OneWide(var position, var keys) -> {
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

    private TermLowering terms(TemplateInstance instance, List<MatrixNode> columns, List<MatrixNode> aggregates) {
        return new TermLowering(this, instance, Optional.empty(), columns, aggregates);
    }

    ProgramException error(TextPosition position, TemplateInstance instance, String problem) {
        return position.error(
                "in " + TemplateInstance.name(instance.member(), iterationRange.first()) + ", " + problem);
    }
}
