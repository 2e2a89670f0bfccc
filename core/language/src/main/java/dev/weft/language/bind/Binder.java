package dev.weft.language.bind;

import dev.weft.language.Signature;
import dev.weft.language.syntax.IndexBracket;
import dev.weft.language.syntax.IndexedName;
import dev.weft.language.syntax.ProgramText;
import dev.weft.language.syntax.RecursiveDefinition;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.BlockQuery;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Template;
import dev.weft.language.template.Template.Pattern;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Binds a program's definitions. */
public final class Binder {
    private static final int INDICES_MAX = 8;
    private static final List<String> COLUMNS = List.of("r", "c", "m");

    private final VisibleNames constants;
    private final Set<String> batchTables;
    private final Map<String, Integer> arities = new HashMap<>();

    private Binder(Signature signature, Set<String> defined) {
        constants = VisibleNames.of(signature);
        arities.putAll(BatchTables.arities(signature, defined));
        batchTables = Set.copyOf(arities.keySet());
    }

    /**
     * Returns a template for each definition, in order, then those for LOSS and PREDICT and for the tables of the
     * batch.
     */
    public static List<Template> bind(ProgramText text, Signature signature) {
        Set<String> defined = text.definitions().stream()
                .map(definition -> definition.head().family())
                .collect(Collectors.toSet());
        Binder binder = new Binder(signature, defined);

        text.definitions().forEach(definition -> binder.declare(definition.head()));

        List<Template> templates = new ArrayList<>();
        text.definitions().forEach(definition -> templates.add(binder.define(definition)));
        text.loss().ifPresent(reference -> templates.add(binder.clause(Template.LOSS, reference, text)));
        text.predict().ifPresent(reference -> templates.add(binder.clause(Template.PREDICT, reference, text)));
        templates.addAll(BatchTables.templates(signature, defined));
        return List.copyOf(templates);
    }

    private void declare(IndexedName head) {
        int arity = head.brackets().size();
        if (batchTables.contains(head.family())) {
            throw head.position().error(head.family() + " comes from the batch and cannot be defined");
        }
        if (arity > INDICES_MAX) {
            throw head.position().error("a table may have at most " + INDICES_MAX + " indices");
        }
        int earlier = arities.computeIfAbsent(head.family(), _ -> arity);
        if (earlier != arity) {
            throw head.position()
                    .error(head.family() + " has " + ReferenceBinder.count(earlier) + " in an earlier definition, not "
                            + arity);
        }
    }

    private Template define(RecursiveDefinition definition) {
        IndexedName head = definition.head();
        VisibleNames names = constants;
        List<Pattern> patterns = new ArrayList<>();
        for (IndexBracket bracket : head.brackets()) {
            IndexExpression index = patterns.isEmpty()
                    ? new IndexExpression.Iteration()
                    : new IndexExpression.Variable(patterns.size() - 1);
            patterns.add(pattern(bracket, names));
            if (bracket instanceof IndexBracket.Range range) {
                names = names.withIndex(range.position(), range.variable(), index);
            }
        }
        boolean timeless = patterns.isEmpty();
        Pattern iterations = timeless ? new Pattern(IndexExpression.ZERO, Optional.empty()) : patterns.removeFirst();

        DefinitionContext context = new DefinitionContext(definition, names, arities, patterns.size());
        SelectBinder.Bound bound = body(definition, context);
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
                        .map(outputColumn -> outputColumn instanceof OutputColumn.Key ? outputColumn.name() : "m")
                        .toList(),
                definition.text().length());
    }

    private static SelectBinder.Bound body(RecursiveDefinition definition, DefinitionContext context) {
        if (definition.body() instanceof Query query) {
            return SelectBinder.bind(SelectBinder.body(query, context), context);
        }
        if (definition.body() instanceof Expression expression) {
            FromItem.TableExpression table = TableExpressionBinder.bind(expression, definition.start(), context);
            return new SelectBinder.Bound(BlockQuery.of(table.query().position(), table), OutputColumn.BLOCKS);
        }
        throw definition.start().error("a definition must be a query");
    }

    private static Pattern pattern(IndexBracket bracket, VisibleNames names) {
        ExpressionBinder binder = ExpressionBinder.ofNumbers(_ -> bracket.position(), names);
        return switch (bracket) {
            case IndexBracket.Single(var _, var value) -> {
                IndexExpression only = binder.steadyInteger(value, "a pattern");
                yield new Pattern(only, Optional.of(only));
            }
            case IndexBracket.Range(var _, var _, var from, var to) ->
                new Pattern(
                        binder.steadyInteger(from, "a pattern"), to.map(end -> binder.steadyInteger(end, "a pattern")));
        };
    }

    private static long iteration(IndexedName head, IndexExpression end) {
        if (end instanceof IndexExpression.Constant(double value) && value >= 0 && value <= Integer.MAX_VALUE) {
            return (long) value;
        }
        throw head.position()
                .error("the first index is the iteration: its ends must be constants from 0 to " + Integer.MAX_VALUE);
    }

    private static void requireTableOfBlocks(TextPosition position, List<OutputColumn> outputs) {
        Map<String, Integer> keys = new HashMap<>();
        List<OutputColumn.Value> values = new ArrayList<>();
        for (OutputColumn outputColumn : outputs) {
            boolean keyName =
                    outputColumn.name().equals("r") || outputColumn.name().equals("c");
            if (outputColumn instanceof OutputColumn.Value value && !keyName) {
                values.add(value);
            } else if (!(outputColumn instanceof OutputColumn.Key(String name, int index))
                    || !keyName
                    || keys.put(name, index) != null) {
                throw position.error("the positions of a definition's blocks must be named r and c, once each");
            }
        }
        if (values.size() != 1) {
            throw position.error("a definition must have one column of blocks, or one number, beside r and c");
        }
        OutputColumn.Value value = values.getFirst();
        if (keys.size() == 2 && keys.get("r").equals(keys.get("c"))) {
            throw position.error(
                    "r and c are equal here, so the blocks would lie on a diagonal that block shape decides");
        }
        if (!numbers(keys.get("r"), value.rowKey()) || !numbers(keys.get("c"), value.colKey())) {
            throw position.error("r must number the rows of the blocks, and c their columns; is a transpose missing?");
        }
    }

    private static boolean numbers(Integer column, int axisKey) {
        return axisKey == OutputColumn.NONE || Integer.valueOf(axisKey).equals(column);
    }

    /** Binds the LOSS or the PREDICT clause, which may call the iteration by any name that a definition uses for it. */
    private Template clause(String family, IndexedName reference, ProgramText text) {
        Set<String> iterationNames = new HashSet<>();
        for (RecursiveDefinition definition : text.definitions()) {
            List<IndexBracket> brackets = definition.head().brackets();
            if (!brackets.isEmpty() && brackets.getFirst() instanceof IndexBracket.Range range) {
                range.variable().ifPresent(iterationNames::add);
            }
        }
        Map<String, BoundExpression.Numeric> numbers = new HashMap<>(constants.numbers());
        iterationNames.forEach(name -> numbers.put(
                name, new BoundExpression.Numeric(new IndexExpression.Iteration(), BoundExpression.Type.INTEGER)));
        TextPosition position = reference.position();
        FromItem source = ReferenceBinder.bind(reference, new VisibleNames(numbers), arities, () -> {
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
