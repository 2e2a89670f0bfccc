package dev.weft.sql.trino.view;

import static java.util.Locale.ENGLISH;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.metadata.QualifiedObjectName;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Field;
import io.trino.sql.analyzer.Scope;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.AllColumns;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.ExistsPredicate;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FieldReference;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.JoinUsing;
import io.trino.sql.tree.Lateral;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.OrderBy;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.Relation;
import io.trino.sql.tree.SelectItem;
import io.trino.sql.tree.SetOperation;
import io.trino.sql.tree.SingleColumn;
import io.trino.sql.tree.SubqueryExpression;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.TableSubquery;
import io.trino.sql.tree.With;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Reads from an analysis where a query uses which column. A column is needed if the query names it, or takes it by its place or as a part of
 * a whole row. One that a star only hands on, to nobody, is not, so its table may lose it.
 */
final class ColumnUses {
    private static final PrivateField<Map<NodeRef<Node>, Scope>> SCOPES = PrivateField.of(Analysis.class, "scopes");

    /** @param name begins with the column's, and may go on into its value */
    record Mention(Expression expression, List<Identifier> name, Field field) {
        /** Those that a star of an outer relation stands for are not. */
        boolean isLocated() {
            return !name.isEmpty() && name.getFirst().getLocation().isPresent();
        }
    }

    /** @param fields those of the relations beneath it, or none if it stands for the parts of a value */
    record Star(AllColumns item, QuerySpecification select, List<Field> fields) {}

    /** What stays the same as stars hand a column on. One that no table holds has only its name. */
    private record Origin(Optional<QualifiedObjectName> table, String column) {
        static Origin of(Field field) {
            return new Origin(
                    field.getOriginTable(),
                    field.getOriginColumnName().or(field::getName).orElse("").toLowerCase(ENGLISH));
        }
    }

    private final Analysis analysis;
    private final List<Mention> mentions = new ArrayList<>();
    private final List<Star> stars = new ArrayList<>();
    private final Multimap<Origin, ValueUse> needed = HashMultimap.create();

    /** For the table of each open input, that input. */
    private final IdentityHashMap<Table, Relation> openInputs = new IdentityHashMap<>();

    ColumnUses(Analysis analysis) {
        this.analysis = analysis;
        findMentions();
        var values = new ValueUse.Finder(analysis);
        Set<Expression> handedOn = handedOn();
        for (Mention mention : mentions) {
            needed.put(
                    Origin.of(mention.field()),
                    handedOn.contains(mention.expression()) ? ValueUse.NONE : values.of(mention.expression()));
        }
        all(QuerySpecification.class).forEach(this::findStars);
        stars.stream()
                .filter(star -> !star.item().getAliases().isEmpty())
                .forEach(star -> star.fields().forEach(this::need));
        all(Join.class).forEach(this::needKeys);
        takenWhole().flatMap(node -> visibleIn(node).stream()).forEach(this::need);
        all(TableFunctionInvocation.class)
                .flatMap(this::inputsOf)
                .forEach(input -> openTable(input)
                        .filter(this::locatesRows)
                        .ifPresentOrElse(
                                table -> openInputs.put(table, input),
                                () -> visibleIn(input).forEach(this::need)));
    }

    List<Mention> mentions() {
        return mentions;
    }

    List<Star> stars() {
        return stars;
    }

    boolean isNeeded(Field field) {
        return needed.containsKey(Origin.of(field));
    }

    Collection<ValueUse> ofValuesOf(Field field) {
        return needed.get(Origin.of(field));
    }

    /** Whether it is all that a table function reads. A model picks its own columns, so it must see those that its table has by then. */
    boolean isOpenInput(Table table) {
        return openInputs.containsKey(table);
    }

    /** The query that picks an open input's rows, if one does. */
    Optional<QuerySpecification> pickerOf(Table table) {
        Relation input = openInputs.get(table);
        return (input instanceof AliasedRelation aliased ? aliased.getRelation() : input)
                        instanceof TableSubquery subquery
                ? Optional.of((QuerySpecification) subquery.getQuery().getQueryBody())
                : Optional.empty();
    }

    /** The analysed relations and queries of a kind. Some nodes of Trino's trees leave out children, so those are not walked. */
    <T> Stream<T> all(Class<T> kind) {
        return SCOPES.get(analysis).keySet().stream()
                .map(NodeRef::getNode)
                .filter(kind::isInstance)
                .map(kind::cast);
    }

    Stream<Relation> inputsOf(TableFunctionInvocation call) {
        return analysis.getTableFunctionAnalysis(call).getTableArgumentAnalyses().stream()
                .map(Analysis.TableArgumentAnalysis::getRelation);
    }

    /** Whether its columns can change, as those of a {@code WITH} query cannot. */
    boolean isSource(Node node) {
        return node instanceof TableFunctionInvocation
                || (node instanceof Table table
                        && analysis.getRelationName(table).getPrefix().isPresent());
    }

    private void findMentions() {
        analysis.getColumnReferenceFields().forEach((reference, resolved) -> {
            if (!(reference.getNode() instanceof FieldReference)) {
                mentions.add(new Mention(reference.getNode(), partsOf(reference.getNode()), resolved.getField()));
            }
        });
        // The column in j.bigint() is no expression of its own.
        expressions(FunctionCall.class)
                .forEach(call -> analysis.getJsonSimplifiedAccessor(call)
                        .ifPresent(accessor -> mentions.add(new Mention(
                                call,
                                call.getName().getPrefix().orElseThrow().getOriginalParts(),
                                accessor.column().getField()))));
    }

    /** The mentions that only hand a table's column on, as a star does. Whoever takes it from there is seen to use it. */
    private Set<Expression> handedOn() {
        Set<Expression> handedOn = Sets.newIdentityHashSet();
        all(QuerySpecification.class).forEach(select -> {
            Set<Origin> given = visibleIn(select).stream().map(Origin::of).collect(toSet());
            for (SelectItem item : select.getSelect().getSelectItems()) {
                if (item instanceof SingleColumn column && analysis.isColumnReference(column.getExpression())) {
                    Origin origin = Origin.of(
                            analysis.getResolvedField(column.getExpression()).getField());
                    if (origin.table().isPresent() && given.contains(origin)) {
                        handedOn.add(column.getExpression());
                    }
                }
            }
        });
        return handedOn;
    }

    private static List<Identifier> partsOf(Expression reference) {
        return switch (reference) {
            case Identifier name -> List.of(name);
            case DereferenceExpression dotted
            when DereferenceExpression.getQualifiedName(dotted) instanceof QualifiedName name ->
                name.getOriginalParts();
            default -> List.of();
        };
    }

    private void findStars(QuerySpecification select) {
        List<Analysis.SelectExpression> selected = analysis.getSelectExpressions(select);
        int next = 0;
        for (SelectItem item : select.getSelect().getSelectItems()) {
            int width = 1;
            if (item instanceof AllColumns star) {
                List<Field> fields = List.of();
                if (selected.get(next).getUnfoldedExpressions().isEmpty()) {
                    width = analysis.getSelectAllResultFields(star).size();
                    fields = selected.subList(next, next + width).stream()
                            .map(column -> analysis.getResolvedField(column.getExpression())
                                    .getField())
                            .toList();
                }
                stars.add(new Star(star, select, fields));
            }
            next += width;
        }
    }

    private void needKeys(Join join) {
        if (join.getCriteria().orElse(null) instanceof JoinUsing) {
            Analysis.JoinUsingAnalysis using = analysis.getJoinUsing(join);
            using.getLeftJoinFields()
                    .forEach(key ->
                            need(analysis.getOutputDescriptor(join.getLeft()).getFieldByIndex(key)));
            using.getRightJoinFields()
                    .forEach(key ->
                            need(analysis.getOutputDescriptor(join.getRight()).getFieldByIndex(key)));
        }
    }

    /** The parts of the query whose columns all count, since they are compared, numbered, or given to whoever reads it. */
    private Stream<Node> takenWhole() {
        Set<Node> takenByName = Sets.newIdentityHashSet();
        all(TableSubquery.class).forEach(subquery -> takenByName.add(subquery.getQuery()));
        all(Lateral.class).forEach(lateral -> takenByName.add(lateral.getQuery()));
        all(With.class)
                .flatMap(with -> with.getQueries().stream())
                .filter(named -> named.getColumnNames().isEmpty())
                .forEach(named -> takenByName.add(named.getQuery()));
        expressions(ExistsPredicate.class)
                .forEach(exists -> takenByName.add(((SubqueryExpression) exists.getSubquery()).getQuery()));
        // The union of a recursive query has no scope, so each is reached from above.
        Stream<Node> bodies = all(Query.class).map(Query::getQueryBody);
        return Stream.concat(all(Node.class), bodies).flatMap(node -> switch (node) {
            case Query query when !takenByName.contains(query) || isByNumber(query.getOrderBy()) -> Stream.of(query);
            case QuerySpecification select when compares(select) -> Stream.of(select);
            case SetOperation operation -> operation.getRelations().stream();
            case AliasedRelation aliased
            when aliased.getColumnNames() != null && !isSource(aliased.getRelation()) ->
                Stream.of(aliased.getRelation());
            default -> Stream.empty();
        });
    }

    static boolean compares(QuerySpecification select) {
        return select.getSelect().isDistinct() || select.getGroupBy().isPresent() || isByNumber(select.getOrderBy());
    }

    static boolean isByNumber(Optional<OrderBy> order) {
        return order.stream()
                .flatMap(by -> by.getSortItems().stream())
                .anyMatch(item -> item.getSortKey() instanceof LongLiteral);
    }

    /** The table, if the input is some of its rows with all its columns, and a name in it can mean no other table's. */
    private Optional<Table> openTable(Node input) {
        return switch (input) {
            case Table table when isSource(table) && !seesOtherColumns(analysis.getScope(table)) -> Optional.of(table);
            case AliasedRelation aliased when aliased.getColumnNames() == null -> openTable(aliased.getRelation());
            case TableSubquery subquery
            when subquery.getQuery().getQueryBody() instanceof QuerySpecification select
                    && !compares(select)
                    && select.getSelect().getSelectItems().size() == 1
                    && select.getSelect().getSelectItems().getFirst() instanceof AllColumns star
                    && star.getTarget().isEmpty() ->
                select.getFrom()
                        .filter(from -> !(from instanceof TableSubquery))
                        .flatMap(this::openTable);
            default -> Optional.empty();
        };
    }

    /** An open input's rows are built anew at each mention, so each must stand in the text. */
    private boolean locatesRows(Table table) {
        Set<Origin> rows = visibleIn(table).stream()
                .filter(field -> ValueUse.hasRows(field.getType()))
                .map(Origin::of)
                .collect(toSet());
        return mentions.stream()
                .filter(mention -> rows.contains(Origin.of(mention.field())))
                .allMatch(Mention::isLocated);
    }

    private static boolean seesOtherColumns(Scope scope) {
        return scope.getLocalParent()
                .or(scope::getOuterQueryParent)
                .filter(parent -> parent.getRelationType().getAllFieldCount() > 0 || seesOtherColumns(parent))
                .isPresent();
    }

    <T> Stream<T> expressions(Class<T> kind) {
        return analysis.getTypes().keySet().stream()
                .map(NodeRef::getNode)
                .filter(kind::isInstance)
                .map(kind::cast);
    }

    private List<Field> visibleIn(Node relation) {
        return List.copyOf(analysis.getOutputDescriptor(relation).getVisibleFields());
    }

    private void need(Field field) {
        needed.put(Origin.of(field), ValueUse.WHOLE);
    }
}
