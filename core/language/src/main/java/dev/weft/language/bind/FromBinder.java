package dev.weft.language.bind;

import dev.weft.language.bind.BoundExpression.Block;
import dev.weft.language.bind.BoundExpression.Key;
import dev.weft.language.bind.BoundExpression.Numeric;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.BlockQuery;
import dev.weft.language.template.BlockQuery.Loop;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Term;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.ComparisonPredicate;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.JoinCriteria;
import io.trino.sql.tree.JoinOn;
import io.trino.sql.tree.JoinUsing;
import io.trino.sql.tree.LogicalExpression;
import io.trino.sql.tree.Predicated;
import io.trino.sql.tree.Relation;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.TableSubquery;
import io.trino.sql.tree.Union;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** Binds the FROM and WHERE of one SELECT: its sources, its unions, and which keys are equal. */
final class FromBinder {
    private static final int TABLES_MAX = 64;

    private final DefinitionContext context;
    private final JoinKeys keys;
    private final List<FromItem> sources = new ArrayList<>();
    private final List<Loop> loops = new ArrayList<>();
    private final List<IndexExpression> filters = new ArrayList<>();
    private int values;
    private int joins;

    FromBinder(DefinitionContext context, JoinKeys keys) {
        this.context = context;
        this.keys = keys;
    }

    List<FromItem> sources() {
        return List.copyOf(sources);
    }

    List<Loop> loops() {
        return List.copyOf(loops);
    }

    List<IndexExpression> filters() {
        return List.copyOf(filters);
    }

    ColumnScope bind(Relation relation) {
        return switch (relation) {
            case Join join -> join(join);
            case AliasedRelation aliased -> {
                if (aliased.getColumnNames() != null
                        && !aliased.getColumnNames().isEmpty()) {
                    throw context.position(aliased)
                            .error("name the columns with AS in a select list, not after the alias");
                }
                yield table(aliased.getRelation(), Optional.of(VisibleNames.of(aliased.getAlias())));
            }
            default -> table(relation, Optional.empty());
        };
    }

    void where(Expression condition, ColumnScope scope) {
        if (condition instanceof LogicalExpression all && all.getOperator() == LogicalExpression.Operator.AND) {
            all.getTerms().forEach(term -> where(term, scope));
            return;
        }
        ExpressionBinder binder =
                new ExpressionBinder(context::position, context.names(), scope, keys, Optional.empty());
        if (condition instanceof Predicated predicated
                && predicated.getPredicate() instanceof ComparisonPredicate comparison) {
            compare(
                    context.position(predicated.getValue()),
                    comparison.getOperator(),
                    binder.bind(predicated.getValue()),
                    binder.bind(comparison.getRight()));
        } else {
            filter(context.position(condition), binder.condition(condition));
        }
    }

    private void compare(
            TextPosition position, ComparisonPredicate.Operator operator, BoundExpression left, BoundExpression right) {
        boolean equal = operator == ComparisonPredicate.Operator.EQUAL;
        if (left instanceof Numeric first && right instanceof Numeric second) {
            filter(position, NumberFunctions.compare(operator, first.value(), second.value()));
        } else if (equal && left instanceof Key(int first) && right instanceof Key(int second)) {
            keys.join(position, first, second);
        } else if (equal
                && left instanceof Key(int key)
                && right instanceof Numeric(var value, var _)
                && value.equals(IndexExpression.ZERO)) {
            keys.requireSingle(position, Set.of(key), "this picks its first block only");
        } else if (left instanceof Block || right instanceof Block) {
            throw position.error("a condition cannot look at blocks; multiply by step(...) instead");
        } else {
            throw position.error(
                    "which blocks this condition picks would depend on block shape; positions can only be equal to each other");
        }
    }

    private void filter(TextPosition position, IndexExpression condition) {
        if (condition.varies()) {
            throw position.error("which rows a query keeps must not depend on the iteration; use several definitions");
        }
        filters.add(condition);
    }

    private ColumnScope join(Join join) {
        TextPosition position = context.position(join);
        if (++joins >= TABLES_MAX) {
            throw position.error("a query may join at most " + TABLES_MAX + " tables");
        }
        if (!Set.of(Join.Type.INNER, Join.Type.CROSS, Join.Type.IMPLICIT).contains(join.getType())) {
            throw position.error("a recursive program does not support " + join.getType() + " JOIN");
        }
        ColumnScope left = bind(join.getLeft());
        ColumnScope right = bind(join.getRight());
        JoinCriteria criteria = join.getCriteria().orElse(null);
        switch (criteria) {
            case null -> {}
            case JoinOn on -> where(on.getExpression(), left.plus(right));
            case JoinUsing using -> {
                for (Identifier column : using.getColumns()) {
                    compare(
                            context.position(column),
                            ComparisonPredicate.Operator.EQUAL,
                            shared(left, column),
                            shared(right, column));
                    right = right.merging(VisibleNames.of(column));
                }
            }
            default -> throw position.error("a recursive program does not support NATURAL JOIN");
        }
        return left.plus(right);
    }

    private BoundExpression shared(ColumnScope side, Identifier column) {
        TextPosition position = context.position(column);
        return side.find(position, Optional.empty(), VisibleNames.of(column))
                .orElseThrow(() -> position.error("both sides of this join need a column " + VisibleNames.of(column)))
                .meaning();
    }

    private ColumnScope table(Relation relation, Optional<String> alias) {
        return switch (relation) {
            case Table table
            when table.getQueryPeriod().isEmpty() && table.getBranch().isEmpty() -> reference(table, alias);
            case TableFunctionInvocation call ->
                add(GeneratorBinder.bind(call, context), alias.orElse(""), OutputColumn.BLOCKS);
            case TableSubquery subquery -> subquery(SelectBinder.body(subquery.getQuery(), context), alias.orElse(""));
            default -> throw ExpressionBinder.unsupported(context.position(relation), relation);
        };
    }

    private ColumnScope reference(Table table, Optional<String> alias) {
        String family = table.getName().toString().toLowerCase(Locale.ROOT);
        TextPosition position = context.position(table);
        Optional<Expression> call = context.callAt(position);
        if (call.isPresent()) {
            return add(
                    TableExpressionBinder.bind(call.get(), position, context),
                    alias.orElse(family),
                    OutputColumn.BLOCKS);
        }
        ReferenceBinder.Bound bound = ReferenceBinder.bind(
                context.reference(position, family), context.names(), context.arities(), context::newVariable);
        loops.addAll(bound.loops());
        if (loops.size() > TABLES_MAX) {
            throw position.error("a query may have at most " + TABLES_MAX + " unions");
        }
        String name = alias.orElse(family);
        List<ColumnScope.Column> indices = new ArrayList<>();
        bound.columns()
                .forEach((column, boundExpression) ->
                        indices.add(new ColumnScope.Column(name, column, boundExpression, false)));
        return add(bound.source(), name, OutputColumn.BLOCKS).plus(new ColumnScope(indices));
    }

    private ColumnScope subquery(Relation body, String alias) {
        List<SelectBinder.Bound> branches = branches(body).stream()
                .map(branch -> SelectBinder.bind(branch, context))
                .toList();
        if (branches.size() == 1) {
            return add(
                    new FromItem.Subquery(branches.getFirst().query()),
                    alias,
                    branches.getFirst().outputs());
        }
        List<OutputColumn> outputs = new ArrayList<>(branches.getFirst().outputs());
        for (SelectBinder.Bound branch : branches) {
            TextPosition position = branch.query().position();
            if (branch.outputs().size() != outputs.size()) {
                throw position.error("the branches of this UNION ALL have different numbers of columns");
            }
            for (int column = 0; column < outputs.size(); column++) {
                outputs.set(
                        column,
                        OutputColumn.common(
                                position, outputs.get(column), branch.outputs().get(column)));
            }
        }
        int variable = context.newVariable();
        loops.add(new Loop(variable, IndexExpression.ZERO, new IndexExpression.Constant(branches.size() - 1)));
        List<BlockQuery> queries =
                branches.stream().map(SelectBinder.Bound::query).toList();
        return add(new FromItem.Branches(variable, queries), alias, outputs);
    }

    /** Lists the branches of a union. {@code a UNION ALL b UNION ALL c} nests to the left. */
    private List<Relation> branches(Relation body) {
        List<Relation> branches = new ArrayList<>(List.of(body));
        while (branches.getFirst() instanceof Union union) {
            if (union.isDistinct() || union.getCorresponding().isPresent()) {
                throw context.position(union).error("of the unions, only plain UNION ALL is supported");
            }
            branches.removeFirst();
            branches.addAll(0, union.getRelations());
        }
        return branches;
    }

    private ColumnScope add(FromItem source, String table, List<OutputColumn> outputs) {
        sources.add(source);
        List<Integer> ids = new ArrayList<>();
        for (OutputColumn outputColumn : outputs) {
            if (outputColumn instanceof OutputColumn.Key(String name, int index) && index == ids.size()) {
                ids.add(keys.add(table.isEmpty() ? name : table + "." + name));
            }
        }
        List<ColumnScope.Column> columns = new ArrayList<>();
        for (OutputColumn outputColumn : outputs) {
            BoundExpression boundExpression = switch (outputColumn) {
                case OutputColumn.Key(var _, int index) -> new Key(ids.get(index));
                case OutputColumn.Value(var _, int rowKey, int colKey) ->
                    new Block(new Term.Column(values++), axis(ids, rowKey), axis(ids, colKey));
            };
            columns.add(new ColumnScope.Column(table, outputColumn.name(), boundExpression, false));
        }
        return new ColumnScope(columns);
    }

    private static Set<Integer> axis(List<Integer> ids, int key) {
        return key == OutputColumn.NONE ? Set.of() : Set.of(ids.get(key));
    }
}
