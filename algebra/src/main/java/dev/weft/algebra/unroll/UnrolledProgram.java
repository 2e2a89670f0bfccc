package dev.weft.algebra.unroll;

import dev.weft.algebra.Graph;
import dev.weft.algebra.Member;
import dev.weft.algebra.Operator;
import dev.weft.algebra.Program;
import dev.weft.algebra.ProgramException;
import dev.weft.algebra.Shape;
import dev.weft.algebra.Signature;
import dev.weft.algebra.Slot;
import dev.weft.algebra.Step;
import dev.weft.algebra.syntax.Position;
import dev.weft.algebra.template.Template;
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
import java.util.TreeMap;

/** A program whose every era is unrolled and checked when it is made, so that no step can fail later. */
public final class UnrolledProgram implements Program {
    private static final Slot LOSS = new Slot(Template.LOSS, List.of());
    private static final Slot PREDICT = new Slot(Template.PREDICT, List.of());
    private static final Comparator<Slot> SLOT_ORDER = Comparator.comparing(Slot::family)
            .thenComparing(slot -> slot.indices().toArray(Integer[]::new), Arrays::compare);

    private final Signature signature;
    private final Families families;
    private final Timeline timeline;
    private final long heapBytes;
    private final Map<Era, Lowering> training = new HashMap<>();
    private final Map<Long, Step> steps = new HashMap<>();
    private final Map<Step, Step> distinctSteps = new HashMap<>();

    public UnrolledProgram(List<Template> templates, Signature signature) {
        this.signature = signature;
        Budget budget = new Budget();
        families = new Families(templates);
        timeline = new Timeline(families, budget);
        for (Era era : timeline.eras()) {
            Lowering lowering = lowering(era, new Lowering.Mode(signature, signature.batchSize(), true), budget);
            era.instances().forEach(lowering::lower);
            training.put(era, lowering);
        }
        for (Era era : timeline.eras()) {
            era.past().forEach((target, position) -> requireSteadyShape(era, target, position));
            if (era.first() > 0) {
                clause(LOSS)
                        .ifPresent(position -> requireNumber(training.get(era).valueOf(LOSS), position));
                clause(PREDICT).ifPresent(position -> requireScorable(era, position));
            }
        }
        heapBytes = budget.heapBytes();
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
                timeline.representative(iteration), first -> distinctSteps.computeIfAbsent(build(first), step -> step));
    }

    @Override
    public long steadyFrom() {
        return timeline.steadyFrom();
    }

    @Override
    public synchronized Optional<Step> scoring(long version, int rows) {
        if (version < 0 || rows < 1) {
            throw new IllegalArgumentException("cannot score " + rows + " rows at version " + version);
        }
        return clause(PREDICT).map(_ -> scoring(timeline.eraOf(version + 1), rows));
    }

    /** Every table of an iteration, each after those that it reads. */
    public synchronized List<Table> tables(long iteration) {
        Era era = timeline.eraOf(iteration);
        Budget budget = new Budget();
        List<Table> tables = new ArrayList<>();
        for (Instance instance : era.instances()) {
            Map<Position, SequencedSet<Member>> reads = new HashMap<>();
            Passes.forEachReference(instance.template().query(), instance.variables(), budget, reference -> {
                Target target = era.resolve(reference, instance.variables());
                long at = switch (target) {
                    case Target.Current _ -> iteration;
                    case Target.Lagged lagged -> iteration - lagged.lag();
                    case Target.Pinned pinned -> pinned.iteration();
                };
                reads.computeIfAbsent(reference.position(), _ -> new LinkedHashSet<>())
                        .add(new Member(target.member(), at));
            });
            tables.add(new Table(new Member(instance.member(), iteration), instance.template(), reads));
        }
        return tables;
    }

    /** @param reads what each reference of the template stands for; a union stands for several */
    public record Table(Member member, Template template, Map<Position, SequencedSet<Member>> reads) {}

    private Step build(long iteration) {
        Lowering lowering = training.get(timeline.eraOf(iteration));
        Matrices matrices = lowering.matrices();
        TreeMap<Slot, Timeline.Kept> slots = new TreeMap<>(SLOT_ORDER);
        slots.putAll(timeline.state(iteration));
        SequencedMap<Slot, Integer> state = new LinkedHashMap<>();
        slots.forEach((slot, kept) -> {
            Value value = kept.iteration() == iteration
                    ? matrices.stored(lowering.valueOf(kept.member()))
                    : matrices.add(new Operator.Read(shape(kept.member(), kept.iteration()), kept.before()));
            state.put(slot, value.operator());
        });
        return extract(matrices, state, Optional.ofNullable(lowering.valueOf(LOSS)));
    }

    private Step scoring(Era era, int rows) {
        Budget budget = new Budget();
        // Lowering all of the era could fail on shapes that only a full batch gives.
        Set<Slot> needed = new HashSet<>(Set.of(PREDICT));
        List<Instance> instances = new ArrayList<>();
        era.instances().forEach(instances::add);
        for (Instance instance : instances.reversed()) {
            if (needed.contains(instance.member())) {
                Passes.forEachReference(instance.template().query(), instance.variables(), budget, reference -> {
                    if (era.resolve(reference, instance.variables()) instanceof Target.Current(Slot member)) {
                        needed.add(member);
                    }
                });
            }
        }
        Lowering lowering = lowering(era, new Lowering.Mode(signature, rows, false), budget);
        instances.stream()
                .filter(instance -> needed.contains(instance.member()))
                .forEach(lowering::lower);
        return extract(lowering.matrices(), new LinkedHashMap<>(), Optional.of(lowering.valueOf(PREDICT)));
    }

    private static Step extract(Matrices matrices, SequencedMap<Slot, Integer> state, Optional<Value> result) {
        List<Integer> roots = new ArrayList<>(state.values());
        result.ifPresent(value -> roots.add(matrices.stored(value).operator()));
        Graph.Extract extract = matrices.graph().extract(roots);
        state.replaceAll((_, operator) -> extract.ids().applyAsInt(operator));
        return new Step(
                extract.operators(),
                Collections.unmodifiableSequencedMap(state),
                result.isPresent() ? OptionalInt.of(extract.ids().applyAsInt(roots.getLast())) : OptionalInt.empty());
    }

    private Lowering lowering(Era era, Lowering.Mode mode, Budget budget) {
        return new Lowering(
                era,
                mode,
                target -> new Operator.Read(
                        shape(target.member(), Timeline.earliest(era, target)), timeline.slotOf(target)),
                budget);
    }

    private Shape shape(Slot member, long iteration) {
        return training.get(timeline.eraOf(iteration)).valueOf(member).kept();
    }

    private Optional<Position> clause(Slot clause) {
        return families.find(clause, 1).map(instance -> instance.template().position());
    }

    /** An era was lowered for the shapes that its first iteration reads. By induction they hold for all of it. */
    private void requireSteadyShape(Era reader, Target target, Position position) {
        Slot member = target.member();
        long earliest = Timeline.earliest(reader, target);
        Value first = training.get(timeline.eraOf(earliest)).valueOf(member);
        for (Era writer : timeline.writers(reader, target)) {
            Value later = training.get(writer).valueOf(member);
            if (!later.kept().equals(first.kept())) {
                throw position.error("shapes do not match: " + Instance.name(member, earliest) + " is " + first
                        + " but " + Instance.name(member, writer.first()) + " is " + later);
            }
        }
    }

    private static void requireNumber(Value loss, Position position) {
        if (!loss.stored().equals(new Shape(1, 1, false))) {
            throw position.error(
                    "LOSS must be one number for the whole batch, such as sum(total(m)), but this is " + loss);
        }
    }

    /** A prediction must not depend on which other rows happen to be scored with it. */
    private void requireScorable(Era era, Position position) {
        Step step;
        try {
            step = scoring(era, signature.batchSize() == 2 ? 3 : 2);
        } catch (ProgramException e) {
            throw new ProgramException(
                    e.line(), e.column(), "PREDICT must work for any number of rows, but " + e.problem());
        }
        List<Operator> operators = step.operators();
        if (!operators.get(step.result().orElseThrow()).shape().batched()) {
            throw position.error("PREDICT must have a row for each row of the features");
        }
        for (Operator operator : operators) {
            if (operator instanceof Operator.Batch(var _, var part) && part != Operator.BatchPart.FEATURES) {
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
