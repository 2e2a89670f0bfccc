package dev.weft.language.bind;

import dev.weft.language.bind.BoundExpression.Block;
import dev.weft.language.bind.BoundExpression.Key;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.BlockQuery;
import dev.weft.language.template.Term;
import io.trino.sql.tree.AllColumns;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.GroupBy;
import io.trino.sql.tree.GroupingElement;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.Relation;
import io.trino.sql.tree.SelectItem;
import io.trino.sql.tree.SimpleGroupBy;
import io.trino.sql.tree.SingleColumn;
import io.trino.sql.tree.TableSubquery;
import io.trino.sql.tree.Union;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Binds one SELECT. */
final class SelectBinder {
    private static final int COLUMNS_MAX = 64;

    record Bound(BlockQuery query, List<OutputColumn> outputs) {}

    /**
     * One item of the select list. If it is a block index, its id is its class in {@link JoinKeys}, or {@link
     * BlockQuery#ZERO}.
     */
    private record Item(TextPosition position, String name, BoundExpression meaning) {}

    private final DefinitionContext context;
    private final QuerySpecification select;
    private final TextPosition position;
    private final JoinKeys keys = new JoinKeys();

    private SelectBinder(DefinitionContext context, QuerySpecification select) {
        this.context = context;
        this.select = select;
        this.position = context.position(select);
    }

    static Bound bind(Relation body, DefinitionContext context) {
        return switch (body) {
            case QuerySpecification select -> new SelectBinder(context, select).bind();
            case TableSubquery parenthesized -> bind(body(parenthesized.getQuery(), context), context);
            case Union _ ->
                throw context.position(body)
                        .error("a union must be aggregated: SELECT r, c, sum(m) FROM (...) GROUP BY r, c");
            default -> throw ExpressionBinder.unsupported(context.position(body), body);
        };
    }

    static Relation body(Query query, DefinitionContext context) {
        TextPosition position = context.position(query);
        refuse(
                position,
                "WITH",
                query.getWith().isPresent()
                        || !query.getFunctions().isEmpty()
                        || !query.getSessionProperties().isEmpty());
        refuse(position, "ORDER BY", query.getOrderBy().isPresent());
        refuse(
                position,
                "LIMIT or OFFSET",
                query.getLimit().isPresent() || query.getOffset().isPresent());
        return query.getQueryBody();
    }

    private static void refuse(TextPosition position, String clause, boolean present) {
        if (present) {
            throw position.error("a recursive program does not support " + clause);
        }
    }

    private Bound bind() {
        refuse(position, "DISTINCT", select.getSelect().isDistinct());
        refuse(position, "HAVING", select.getHaving().isPresent());
        refuse(position, "WINDOW", !select.getWindows().isEmpty());
        refuse(position, "ORDER BY", select.getOrderBy().isPresent());
        refuse(
                position,
                "LIMIT or OFFSET",
                select.getLimit().isPresent() || select.getOffset().isPresent());

        FromBinder from = new FromBinder(context, keys);
        ColumnScope scope = select.getFrom().map(from::bind).orElse(ColumnScope.EMPTY);
        select.getWhere().ifPresent(condition -> from.where(condition, scope));
        Grouping grouping = new Grouping(
                keys, select.getGroupBy().map(clause -> groups(clause, scope)).orElse(Set.of()));
        List<Item> items = items(scope, grouping);

        List<BlockQuery.Aggregate> aggregates = grouping.aggregates();
        if (aggregates.isEmpty()
                && (select.getGroupBy().isPresent() || !from.loops().isEmpty())) {
            throw position.error(
                    (from.loops().isEmpty() ? "GROUP BY" : "a union") + " needs an aggregate of blocks: sum or max");
        }
        List<Integer> selected = new ArrayList<>();
        List<OutputColumn> outputs = outputs(items, selected);
        Set<Integer> positioned = aggregates.isEmpty() ? keys.classes() : grouping.groups();
        for (Item item : items) {
            if (item.meaning() instanceof Key(int key) && key != BlockQuery.ZERO && !positioned.contains(key)) {
                throw item.position().error("this column must be in GROUP BY");
            }
        }
        keys.requireSingle(
                position,
                BlockFunctions.difference(positioned, Set.copyOf(selected)),
                "the result would have a row for each of its blocks; is a join or an aggregate missing?");
        List<Term> values = items.stream()
                .map(Item::meaning)
                .filter(Block.class::isInstance)
                .map(meaning -> ((Block) meaning).term())
                .toList();
        BlockQuery query = new BlockQuery(
                position,
                from.sources(),
                from.loops(),
                from.filters(),
                keys.names(),
                keys.checks(),
                aggregates,
                List.copyOf(selected),
                values);
        return new Bound(query, outputs);
    }

    private Set<Integer> groups(GroupBy clause, ColumnScope scope) {
        ExpressionBinder binder =
                new ExpressionBinder(context::position, context.names(), scope, keys, Optional.empty());
        Set<Integer> groups = new TreeSet<>();
        for (GroupingElement element : clause.getGroupingElements()) {
            if (!(element instanceof SimpleGroupBy simple)) {
                throw ExpressionBinder.unsupported(context.position(element), element);
            }
            for (Expression written : simple.getExpressions()) {
                Expression expression = written instanceof LongLiteral ordinal ? selectedAt(ordinal) : written;
                if (binder.bind(expression) instanceof Key(int key)) {
                    groups.add(keys.classOf(key));
                } else if (!isZero(expression)) {
                    throw context.position(written)
                            .error("only the positions of blocks, such as r and c, can be grouped by");
                }
            }
        }
        return groups;
    }

    private Expression selectedAt(LongLiteral ordinal) {
        List<SelectItem> items = select.getSelect().getSelectItems();
        long index = ordinal.getParsedValue() - 1;
        if (index >= 0 && index < items.size() && items.get((int) index) instanceof SingleColumn column) {
            return column.getExpression();
        }
        throw context.position(ordinal).error("the select list has no column " + ordinal.getParsedValue());
    }

    private List<Item> items(ColumnScope scope, Grouping grouping) {
        ExpressionBinder binder =
                new ExpressionBinder(context::position, context.names(), scope, keys, Optional.of(grouping));
        List<Item> items = new ArrayList<>();
        for (SelectItem item : select.getSelect().getSelectItems()) {
            if (item instanceof SingleColumn column) {
                Expression expression = column.getExpression();
                String name = column.getAlias()
                        .or(() -> impliedName(expression))
                        .map(VisibleNames::of)
                        .orElse("");
                items.add(
                        isZero(expression)
                                ? new Item(context.position(item), name, new Key(BlockQuery.ZERO))
                                : item(binder, item, name, binder.bind(expression)));
            } else if (item instanceof AllColumns all && all.getTarget().isEmpty()) {
                scope.columns().stream()
                        .filter(column -> !column.merged())
                        .forEach(column -> items.add(item(binder, item, column.name(), binder.use(item, column))));
            } else {
                throw context.position(item).error("list the columns, or write a plain *");
            }
            if (items.size() > COLUMNS_MAX) {
                throw position.error("a query may have at most " + COLUMNS_MAX + " columns");
            }
        }
        return items;
    }

    private Item item(ExpressionBinder binder, Node node, String name, BoundExpression meaning) {
        return new Item(
                context.position(node),
                name,
                meaning instanceof Key(int key) ? new Key(keys.classOf(key)) : binder.asBlock(node, meaning));
    }

    private static Optional<Identifier> impliedName(Expression expression) {
        return switch (expression) {
            case Identifier identifier -> Optional.of(identifier);
            case DereferenceExpression qualified -> qualified.getField();
            default -> Optional.empty();
        };
    }

    /** Whether the expression is the literal 0, which is the position of the only block along an axis of length 1. */
    private static boolean isZero(Expression expression) {
        return expression instanceof LongLiteral literal && literal.getParsedValue() == 0;
    }

    /** Returns the result's columns, and fills in the distinct keys that are selected. */
    private List<OutputColumn> outputs(List<Item> items, List<Integer> selected) {
        OutputColumn[] outputs = new OutputColumn[items.size()];
        for (int column = 0; column < outputs.length; column++) {
            if (items.get(column).meaning() instanceof Key(int key)) {
                if (key == BlockQuery.ZERO || !selected.contains(key)) {
                    selected.add(key);
                }
                outputs[column] = new OutputColumn.Key(items.get(column).name(), selected.lastIndexOf(key));
            }
        }
        for (int column = 0; column < outputs.length; column++) {
            if (items.get(column).meaning() instanceof Block block) {
                outputs[column] = value(items.get(column), block, selected);
            }
        }
        return List.of(outputs);
    }

    private OutputColumn value(Item item, Block block, List<Integer> selected) {
        int rowKey = firstOf(selected, block.rows());
        int colKey = firstOf(selected, block.cols());
        for (int index = 0; index < selected.size(); index++) {
            if (index != rowKey && index != colKey && selected.get(index) != BlockQuery.ZERO) {
                keys.requireSingle(
                        item.position(),
                        Set.of(selected.get(index)),
                        "this value does not extend along it, so it would be repeated for each block");
            }
        }
        return new OutputColumn.Value(item.name(), rowKey, colKey == rowKey ? OutputColumn.NONE : colKey);
    }

    private static int firstOf(List<Integer> selected, Set<Integer> axis) {
        return selected.stream()
                .filter(axis::contains)
                .findFirst()
                .map(selected::indexOf)
                .orElse(OutputColumn.NONE);
    }
}
