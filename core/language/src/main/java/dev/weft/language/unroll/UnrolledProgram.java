package dev.weft.language.unroll;

import dev.weft.language.Cancellation;
import dev.weft.language.KeyedTable;
import dev.weft.language.Operator;
import dev.weft.language.OperatorGraph;
import dev.weft.language.Program;
import dev.weft.language.ProgramException;
import dev.weft.language.RoundingNotes;
import dev.weft.language.Shape;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.language.TableVersionRef;
import dev.weft.language.bind.Binder;
import dev.weft.language.syntax.ProgramText;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.Template;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A program in which every range of iterations is unrolled and checked when it is made, so that no step can fail later.
 */
public final class UnrolledProgram implements Program {
    private static final Slot LOSS = new Slot(Template.LOSS, List.of());
    private static final Slot PREDICT = new Slot(Template.PREDICT, List.of());
    private static final Comparator<Slot> SLOT_ORDER = Comparator.comparing(Slot::family)
            .thenComparing(slot -> slot.indices().toArray(Integer[]::new), Arrays::compare);

    private final Signature signature;
    private final Map<String, String> standIns;
    private final TemplateIndex templateIndex;
    private final IterationRanges iterationRanges;
    private final boolean derives;
    private final long heapBytes;
    private final KeyedLowering keyedLowering;
    private final Map<IterationRange, OperatorLowering> training = new HashMap<>();
    private final Map<Long, Step> steps = new HashMap<>();
    private final Map<Step, Step> distinctSteps = new HashMap<>();

    public UnrolledProgram(ProgramText text, Signature signature) {
        List<Template> templates = Binder.bind(text, signature);
        this.standIns = text.standIns();
        this.signature = signature;
        UnrollBudget budget = new UnrollBudget();
        templateIndex = new TemplateIndex(templates);
        derives = templates.stream().anyMatch(template -> template.query().hasTableExpression());
        iterationRanges = new IterationRanges(templateIndex, budget);
        for (IterationRange iterationRange : iterationRanges.ranges()) {
            OperatorLowering lowering = lowerTraining(iterationRange, budget);
            lowering.forgetNodes();
            training.put(iterationRange, lowering);
        }
        keyedLowering = lowerKeys();
        for (IterationRange iterationRange : iterationRanges.ranges()) {
            iterationRange.past().forEach((target, position) -> requireSteadyShape(iterationRange, target, position));
            if (!standIns.isEmpty()) {
                requireStandIns(
                        iterationRange.first(), text.predict().orElseThrow().position());
            }
            if (iterationRange.first() > 0) {
                clause(LOSS)
                        .ifPresent(position ->
                                requireNumber(training.get(iterationRange).valueOf(LOSS), position));
                clause(PREDICT).ifPresent(position -> requireScorable(iterationRange, position));
            }
        }
        heapBytes = budget.heapBytes();
    }

    @Override
    public List<KeyedTable> keyedTables() {
        return keyedLowering.tables();
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    @Override
    public synchronized Step step(long iteration) {
        if (iteration < 0) {
            throw new IllegalArgumentException("no iteration " + iteration);
        }
        return steps.computeIfAbsent(
                iterationRanges.representative(iteration),
                first -> distinctSteps.computeIfAbsent(keyedLowering.split(build(first)), step -> step));
    }

    @Override
    public long steadyFrom() {
        return iterationRanges.steadyFrom();
    }

    @Override
    public synchronized Optional<Step> scoring(long version, int rows) {
        if (version < 0 || rows < 1) {
            throw new IllegalArgumentException("cannot score " + rows + " rows at version " + version);
        }
        return clause(PREDICT).map(_ -> scoring(iterationRanges.rangeOf(version + 1), rows));
    }

    /** Every table of an iteration, each after those that it reads. */
    public synchronized List<Table> tables(long iteration) {
        IterationRange iterationRange = iterationRanges.rangeOf(iteration);
        UnrollBudget budget = new UnrollBudget();
        List<Table> tables = new ArrayList<>();
        for (TemplateInstance instance : iterationRange.instances()) {
            Map<TextPosition, SequencedSet<TableVersionRef>> reads = new HashMap<>();
            UnionExpansion.forEachReference(instance.template().query(), instance.variables(), budget, reference -> {
                ReferenceTarget target = iterationRange.resolve(reference, instance.variables());
                long at = switch (target) {
                    case ReferenceTarget.Current _ -> iteration;
                    case ReferenceTarget.Lagged lagged -> iteration - lagged.lag();
                    case ReferenceTarget.Pinned pinned -> pinned.iteration();
                };
                reads.computeIfAbsent(reference.position(), _ -> new LinkedHashSet<>())
                        .add(new TableVersionRef(target.member(), at));
            });
            tables.add(new Table(new TableVersionRef(instance.member(), iteration), instance.template(), reads));
        }
        return tables;
    }

    /** @param reads what each reference of the template stands for; a union stands for several */
    public record Table(
            TableVersionRef member, Template template, Map<TextPosition, SequencedSet<TableVersionRef>> reads) {}

    private KeyedLowering lowerKeys() {
        SortedMap<Long, Step> whole =
                new TreeMap<>(Map.of(0L, new Step(List.of(), new LinkedHashMap<>(), OptionalInt.empty())));
        for (IterationRange range :
                signature.inputs().keys().isEmpty() ? List.<IterationRange>of() : iterationRanges.ranges()) {
            whole.put(range.first(), build(range.first()));
            if (range.last() != Template.ENDLESS) {
                whole.put(range.last(), build(range.last()));
            }
        }
        return new KeyedLowering(whole, signature.inputs(), templateIndex::positionOf);
    }

    /**
     * The program with joins and aggregations in place of each definition that has an expression over whole tables.
     *
     * @param text what the templates were bound from
     */
    public synchronized String printAsJoins(ProgramText text) {
        DerivedProgram derived = new DerivedProgram(text, templateIndex.templates());
        iterationRanges
                .ranges()
                .forEach(iterationRange ->
                        derived.add(iterationRange, lowerTraining(iterationRange, new UnrollBudget())));
        return derived.text();
    }

    /** Says which tables 8-bit precision rounds, once all iterations are alike. */
    public synchronized String roundingNotes() {
        IterationRange range = iterationRanges.rangeOf(steadyFrom());
        OperatorLowering lowering = training.get(range);
        Step step = step(steadyFrom());
        int[] positions = keyedLowering.positionsIn(step, lowering.matrices().graph());
        SortedMap<Integer, Slot> tables = new TreeMap<>();
        for (TemplateInstance table : range.instances()) {
            tables.putIfAbsent(positions[lowering.valueOf(table.member()).operator()], table.member());
        }
        return RoundingNotes.of(step, tables.subMap(0, step.operators().size()));
    }

    private OperatorLowering lowerTraining(IterationRange iterationRange, UnrollBudget budget) {
        OperatorLowering lowering = lowering(
                iterationRange, new OperatorLowering.Mode(signature, signature.batchSize(), true, derives), budget);
        iterationRange.instances().forEach(lowering::lower);
        return lowering;
    }

    private Step build(long iteration) {
        OperatorLowering lowering = training.get(iterationRanges.rangeOf(iteration));
        MatrixGraphBuilder matrixGraphBuilder = lowering.matrices();
        TreeMap<Slot, IterationRanges.Kept> slots = new TreeMap<>(SLOT_ORDER);
        slots.putAll(iterationRanges.state(iteration));
        SequencedMap<Slot, Integer> state = new LinkedHashMap<>();
        slots.forEach((slot, kept) -> {
            MatrixValue value = kept.iteration() == iteration
                    ? matrixGraphBuilder.stored(lowering.valueOf(kept.member()))
                    : matrixGraphBuilder.add(new Operator.Read(shape(kept.member(), kept.iteration()), kept.before()));
            state.put(slot, value.operator());
        });
        return extract(matrixGraphBuilder, state, Optional.ofNullable(lowering.valueOf(LOSS)));
    }

    private Step scoring(IterationRange iterationRange, int rows) {
        UnrollBudget budget = new UnrollBudget();
        // Lower only what PREDICT reads. The rest could fail on shapes that only a full batch gives.
        Set<Slot> needed = new HashSet<>(Set.of(PREDICT));
        List<TemplateInstance> instances = new ArrayList<>();
        iterationRange.instances().forEach(instances::add);
        for (TemplateInstance instance : instances.reversed()) {
            if (needed.contains(instance.member())) {
                UnionExpansion.forEachReference(
                        instance.template().query(), instance.variables(), budget, reference -> {
                            if (iterationRange.resolve(reference, instance.variables())
                                    instanceof ReferenceTarget.Current(Slot member)) {
                                needed.add(member);
                            }
                        });
            }
        }
        OperatorLowering lowering =
                lowering(iterationRange, new OperatorLowering.Mode(signature, rows, false, derives), budget);
        instances.stream()
                .filter(instance -> needed.contains(instance.member()))
                .forEach(lowering::lower);
        Step step = extract(lowering.matrices(), new LinkedHashMap<>(), Optional.of(lowering.valueOf(PREDICT)));
        if (KeyedLowering.spansKeys(step.operators().get(step.result().orElseThrow()))) {
            throw clause(PREDICT).orElseThrow().error("it has an axis over all keys");
        }
        List<Operator> operators =
                step.operators().stream().map(this::withStandIn).toList();
        return keyedLowering.split(new Step(operators, step.state(), step.result()));
    }

    private Operator withStandIn(Operator operator) {
        return operator instanceof Operator.Read(var shape, Slot(var family, var indices))
                        && standIns.containsKey(family)
                ? new Operator.Read(shape, new Slot(standIns.get(family), indices))
                : operator;
    }

    /** Each table that PREDICT is to do without must have a stand-in of its shape, in the same version. */
    private void requireStandIns(long version, TextPosition position) {
        Step step = step(version);
        Map<Slot, Shape> shapes = new HashMap<>();
        step.state()
                .forEach((slot, id) -> shapes.put(slot, step.operators().get(id).shape()));
        standIns.forEach((family, standIn) -> {
            Cancellation.pass();
            List<Slot> slots = shapes.keySet().stream()
                    .filter(slot -> slot.family().equals(family))
                    .toList();
            if (slots.isEmpty()
                    || !slots.stream()
                            .allMatch(slot -> shapes.get(slot).equals(shapes.get(new Slot(standIn, slot.indices()))))) {
                throw position.error(
                        "%s cannot be used for %s: both must be state with the same indices and shapes, and without key_space rows"
                                .formatted(standIn, family));
            }
        });
    }

    private static Step extract(
            MatrixGraphBuilder matrixGraphBuilder, SequencedMap<Slot, Integer> state, Optional<MatrixValue> result) {
        List<Integer> roots = new ArrayList<>(state.values());
        result.ifPresent(value -> roots.add(matrixGraphBuilder.stored(value).operator()));
        OperatorGraph.Extract extract = matrixGraphBuilder.graph().extract(roots);
        state.replaceAll((_, operator) -> extract.ids().applyAsInt(operator));
        return new Step(
                extract.operators(),
                Collections.unmodifiableSequencedMap(state),
                result.isPresent() ? OptionalInt.of(extract.ids().applyAsInt(roots.getLast())) : OptionalInt.empty());
    }

    private OperatorLowering lowering(IterationRange iterationRange, OperatorLowering.Mode mode, UnrollBudget budget) {
        return new OperatorLowering(
                iterationRange,
                mode,
                target -> new Operator.Read(
                        shape(target.member(), IterationRanges.earliest(iterationRange, target)),
                        iterationRanges.slotOf(target)),
                budget);
    }

    private Shape shape(Slot member, long iteration) {
        return training.get(iterationRanges.rangeOf(iteration)).valueOf(member).kept();
    }

    private Optional<TextPosition> clause(Slot clause) {
        return templateIndex.find(clause, 1).map(instance -> instance.template().position());
    }

    /**
     * Checks that a table from the past keeps its shape. A range was lowered for the shapes that its first iteration
     * reads, and by induction they then hold for all of it.
     */
    private void requireSteadyShape(IterationRange reader, ReferenceTarget target, TextPosition position) {
        Slot member = target.member();
        long earliest = IterationRanges.earliest(reader, target);
        MatrixValue first = training.get(iterationRanges.rangeOf(earliest)).valueOf(member);
        for (IterationRange writer : iterationRanges.writers(reader, target)) {
            MatrixValue later = training.get(writer).valueOf(member);
            if (!later.kept().equals(first.kept())) {
                throw position.error("shapes do not match: " + TemplateInstance.name(member, earliest) + " is " + first
                        + " but " + TemplateInstance.name(member, writer.first()) + " is " + later);
            }
        }
    }

    private static void requireNumber(MatrixValue loss, TextPosition position) {
        if (!loss.stored().equals(new Shape(1, 1, false))) {
            throw position.error(
                    "LOSS must be one number for the whole batch, such as sum(total(m)), but this is " + loss);
        }
    }

    /** Refuses a PREDICT in which a row's prediction depends on which other rows happen to be scored with it. */
    private void requireScorable(IterationRange iterationRange, TextPosition position) {
        Step step;
        try {
            step = scoring(iterationRange, signature.batchSize() == 2 ? 3 : 2);
        } catch (ProgramException e) {
            throw new ProgramException(
                    e.line(), e.column(), "PREDICT must work for any number of rows, but " + e.problem());
        }
        List<Operator> operators = step.operators();
        if (!operators.get(step.result().orElseThrow()).shape().batched()) {
            throw position.error("PREDICT must have a row for each row of the features");
        }
        for (Operator operator : operators) {
            if (operator instanceof Operator.Batch batch && batch.part() != Operator.BatchPart.FEATURES) {
                throw position.error("PREDICT must not depend on the labels");
            }
            if (mixesExamples(operator, operators)) {
                throw position.error("PREDICT must treat each row on its own, but this combines the rows of a batch");
            }
        }
    }

    private static boolean mixesExamples(Operator operator, List<Operator> operators) {
        boolean readsBatch = operator.inputs().stream()
                .anyMatch(input -> operators.get(input).shape().batched());
        return switch (operator) {
            case Operator.Product product
            when operators.get(product.right()).shape().batched() -> true;
            // A fixed matrix that happens to have as many rows as were tried.
            case Operator.Apply apply
            when readsBatch ->
                apply.inputs().stream()
                        .map(input -> operators.get(input).shape())
                        .anyMatch(shape -> !shape.batched() && shape.rows() > 1);
            default -> readsBatch && !operator.shape().batched();
        };
    }
}
