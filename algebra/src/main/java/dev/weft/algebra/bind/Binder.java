package dev.weft.algebra.bind;

import dev.weft.algebra.Operator.BatchPart;
import dev.weft.algebra.Signature;
import dev.weft.algebra.syntax.Bracket;
import dev.weft.algebra.syntax.Definition;
import dev.weft.algebra.syntax.Indexed;
import dev.weft.algebra.syntax.Position;
import dev.weft.algebra.syntax.ProgramText;
import dev.weft.algebra.template.Arithmetic;
import dev.weft.algebra.template.BlockQuery;
import dev.weft.algebra.template.Source;
import dev.weft.algebra.template.Template;
import dev.weft.algebra.template.Template.Pattern;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Binds a program's definitions. */
public final class Binder {
    private static final int INDICES_MAX = 8;
    private static final List<String> COLUMNS = List.of("r", "c", "m");
    private static final Map<String, BatchPart> BATCH_TABLES =
            Map.of("features", BatchPart.FEATURES, "labels", BatchPart.LABELS, "class_weights", BatchPart.WEIGHTS);

    private final Names constants;
    private final Map<String, Integer> arities = new HashMap<>();

    private Binder(Signature signature) {
        constants = Names.of(signature);
    }

    /** A template for each definition, in order, then those for LOSS and PREDICT and for the tables of the batch. */
    public static List<Template> bind(ProgramText text, Signature signature) {
        Binder binder = new Binder(signature);
        BATCH_TABLES.keySet().forEach(family -> binder.arities.put(family, 1));
        text.definitions().forEach(definition -> binder.declare(definition.head()));

        List<Template> templates = new ArrayList<>();
        text.definitions().forEach(definition -> templates.add(binder.define(definition)));
        text.loss().ifPresent(reference -> templates.add(binder.clause(Template.LOSS, reference, text)));
        text.predict().ifPresent(reference -> templates.add(binder.clause(Template.PREDICT, reference, text)));
        Position nowhere = new Position(1, 1);
        BATCH_TABLES.forEach((family, part) -> {
            if (part == BatchPart.FEATURES ? signature.featureWidth() > 0 : signature.labelWidth() > 0) {
                BlockQuery query = BlockQuery.of(nowhere, new Source.Batch(part));
                templates.add(
                        new Template(nowhere, family, 1, Template.ENDLESS, List.of(), 0, true, query, COLUMNS, 0));
            }
        });
        return List.copyOf(templates);
    }

    private void declare(Indexed head) {
        int arity = head.brackets().size();
        if (BATCH_TABLES.containsKey(head.family())) {
            throw head.position().error(head.family() + " comes from the batch and cannot be defined");
        }
        if (arity > INDICES_MAX) {
            throw head.position().error("a table may have at most " + INDICES_MAX + " indices");
        }
        int earlier = arities.computeIfAbsent(head.family(), _ -> arity);
        if (earlier != arity) {
            throw head.position()
                    .error(head.family() + " has " + References.count(earlier) + " in an earlier definition, not "
                            + arity);
        }
    }

    private Template define(Definition definition) {
        Indexed head = definition.head();
        Names names = constants;
        List<Pattern> patterns = new ArrayList<>();
        for (Bracket bracket : head.brackets()) {
            Arithmetic index =
                    patterns.isEmpty() ? new Arithmetic.Iteration() : new Arithmetic.Variable(patterns.size() - 1);
            patterns.add(pattern(bracket, names));
            if (bracket instanceof Bracket.Range range) {
                names = names.withIndex(range.position(), range.variable(), index);
            }
        }
        boolean timeless = patterns.isEmpty();
        Pattern iterations = timeless ? new Pattern(Arithmetic.ZERO, Optional.empty()) : patterns.removeFirst();

        Context context = new Context(definition, names, arities, patterns.size());
        SelectBinder.Bound bound = SelectBinder.bind(SelectBinder.body(definition.query(), context), context);
        context.requireAllReferencesRead();
        requireTableOfBlocks(bound.query().position(), bound.outputs());
        return new Template(
                head.position(),
                head.family(),
                iteration(head, iterations.from()),
                iterations.to().map(to -> iteration(head, to)).orElse(Template.ENDLESS),
                List.copyOf(patterns),
                context.variables(),
                timeless || patterns.stream().anyMatch(pattern -> pattern.to().isEmpty()),
                bound.query(),
                bound.outputs().stream()
                        .map(output -> output instanceof Output.Key ? output.name() : "m")
                        .toList(),
                definition.text().length());
    }

    private static Pattern pattern(Bracket bracket, Names names) {
        ExpressionBinder binder = ExpressionBinder.ofNumbers(_ -> bracket.position(), names);
        return switch (bracket) {
            case Bracket.Single(var _, var value) -> {
                Arithmetic only = binder.steadyInteger(value, "a pattern");
                yield new Pattern(only, Optional.of(only));
            }
            case Bracket.Range(var _, var _, var from, var to) ->
                new Pattern(
                        binder.steadyInteger(from, "a pattern"), to.map(end -> binder.steadyInteger(end, "a pattern")));
        };
    }

    private static long iteration(Indexed head, Arithmetic end) {
        if (end instanceof Arithmetic.Constant(double value) && value >= 0 && value <= Integer.MAX_VALUE) {
            return (long) value;
        }
        throw head.position()
                .error("the first index is the iteration: its ends must be constants from 0 to " + Integer.MAX_VALUE);
    }

    private static void requireTableOfBlocks(Position position, List<Output> outputs) {
        Map<String, Integer> keys = new HashMap<>();
        List<Output.Value> values = new ArrayList<>();
        for (Output output : outputs) {
            boolean keyName = output.name().equals("r") || output.name().equals("c");
            if (output instanceof Output.Value value && !keyName) {
                values.add(value);
            } else if (!(output instanceof Output.Key(String name, int index))
                    || !keyName
                    || keys.put(name, index) != null) {
                throw position.error("the positions of a definition's blocks must be named r and c, once each");
            }
        }
        if (values.size() != 1) {
            throw position.error("a definition must have one column of blocks, or one number, beside r and c");
        }
        Output.Value value = values.getFirst();
        if (keys.size() == 2 && keys.get("r").equals(keys.get("c"))) {
            throw position.error(
                    "r and c are equal here, so the blocks would lie on a diagonal that block shape decides");
        }
        if (!numbers(keys.get("r"), value.rowKey()) || !numbers(keys.get("c"), value.colKey())) {
            throw position.error("r must number the rows of the blocks, and c their columns; is a transpose missing?");
        }
    }

    private static boolean numbers(Integer column, int axisKey) {
        return axisKey == Output.NONE || Integer.valueOf(axisKey).equals(column);
    }

    /** The clause may call the iteration whatever the definitions call it. */
    private Template clause(String family, Indexed reference, ProgramText text) {
        Set<String> iterationNames = new HashSet<>();
        for (Definition definition : text.definitions()) {
            List<Bracket> brackets = definition.head().brackets();
            if (!brackets.isEmpty() && brackets.getFirst() instanceof Bracket.Range range) {
                range.variable().ifPresent(iterationNames::add);
            }
        }
        Map<String, Meaning.Numeric> numbers = new HashMap<>(constants.numbers());
        iterationNames.forEach(
                name -> numbers.put(name, new Meaning.Numeric(new Arithmetic.Iteration(), Meaning.Type.INTEGER)));
        Position position = reference.position();
        Source source = References.bind(reference, new Names(numbers), arities, () -> {
                    throw position.error(family + " names one table, not a union");
                })
                .source();
        return new Template(
                position,
                family,
                1,
                Template.ENDLESS,
                List.of(),
                0,
                false,
                BlockQuery.of(position, source),
                COLUMNS,
                0);
    }
}
