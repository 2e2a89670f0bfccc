package dev.weft.sql.trino.view;

import static java.util.Locale.ENGLISH;

import com.google.common.collect.Sets;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.AllColumns;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.JoinUsing;
import io.trino.sql.tree.Lateral;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.Relation;
import io.trino.sql.tree.SampledRelation;
import io.trino.sql.tree.SelectItem;
import io.trino.sql.tree.SetOperation;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.TableSubquery;
import io.trino.sql.tree.WithQuery;
import io.trino.sql.util.AstUtils;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The former columns of the sources of a view that has no note. Its own columns tell them, for a source whose columns all reach its result. */
final class DeducedSources {
    /**
     * The way from a view's result to a part of its query.
     *
     * @param places the view's columns in whose places that part's stand, or none if that is unknown
     * @param keepsNames is false in a later branch of a set operation
     */
    private record Way(Map<String, WithQuery> namedQueries, List<String> places, boolean keepsNames) {
        Way at(List<String> others) {
            return new Way(namedQueries, others, keepsNames);
        }

        Way seeing(Map<String, WithQuery> others) {
            return new Way(others, places, keepsNames);
        }
    }

    /** The view's columns, and those of its {@code USING}, which a star such as {@code t.*} leaves out. */
    private final Set<String> knownAsOld;

    private final Set<String> knownAsNew = new HashSet<>();
    private final IdentityHashMap<Node, Way> reached = new IdentityHashMap<>();
    private final Set<Node> reachedByAlias = Sets.newIdentityHashSet();
    private final Set<WithQuery> followed = Sets.newIdentityHashSet();
    private final IdentityHashMap<WithQuery, Map<String, WithQuery>> visibleIn = new IdentityHashMap<>();

    /** The present columns of the sources whose names the result keeps. */
    private final Map<QualifiedName, List<String>> ofFirstBranches = new HashMap<>();

    DeducedSources(Query query, List<String> columns) {
        knownAsOld = new HashSet<>(columns);
        AstUtils.preOrder(query).forEach(node -> {
            if (node instanceof Join join && join.getCriteria().orElse(null) instanceof JoinUsing using) {
                using.getColumns().forEach(key -> knownAsOld.add(key.getValue().toLowerCase(ENGLISH)));
            }
        });
        follow(query, new Way(Map.of(), columns, true));
        if (comparesUnknownColumns(query, false)) {
            reached.clear();
        }
    }

    private void follow(Node node, Way way) {
        reached.put(node, way);
        switch (node) {
            case Query query -> {
                Map<String, WithQuery> named = new HashMap<>(way.namedQueries());
                query.getWith()
                        .ifPresent(with -> with.getQueries().forEach(each -> {
                            visibleIn.put(each, Map.copyOf(named));
                            named.put(each.getName().getValue().toLowerCase(ENGLISH), each);
                        }));
                follow(query.getQueryBody(), way.seeing(named));
            }
            case QuerySpecification select -> {
                starsOf(select)
                        .forEach(star -> under(star, select)
                                .flatMap(from -> functionCalledBy(star, from).stream())
                                .forEach(reachedByAlias::add));
                underStars(select).forEach(from -> follow(from, way.at(placesOfStar(select, way.places()))));
            }
            case SetOperation operation
            when operation.getCorresponding().isEmpty() -> {
                follow(operation.getRelations().getFirst(), way);
                operation.getRelations().stream()
                        .skip(1)
                        .forEach(branch -> follow(branch, new Way(way.namedQueries(), way.places(), false)));
            }
            case TableSubquery subquery -> follow(subquery.getQuery(), way);
            case Lateral lateral -> follow(lateral.getQuery(), way);
            case SampledRelation sample -> follow(sample.getRelation(), way);
            case AliasedRelation aliased when aliased.getColumnNames() == null -> follow(aliased.getRelation(), way);
            case Join join -> List.of(join.getLeft(), join.getRight()).forEach(side -> follow(side, way.at(List.of())));
            case Table table
            when table.getName().getPrefix().isEmpty()
                    && way.namedQueries().get(table.getName().getSuffix()) instanceof WithQuery named -> {
                if (named.getColumnNames().isEmpty() && followed.add(named)) {
                    follow(named.getQuery(), way.seeing(visibleIn.getOrDefault(named, Map.of())));
                }
            }
            default -> {}
        }
    }

    private static List<String> placesOfStar(QuerySpecification select, List<String> ofAll) {
        List<SelectItem> items = select.getSelect().getSelectItems();
        List<AllColumns> stars = starsOf(select).toList();
        int width = ofAll.size() - items.size() + 1;
        if (stars.size() != 1 || width < 1) {
            return List.of();
        }
        int place = items.indexOf(stars.getFirst());
        return ofAll.subList(place, place + width);
    }

    private static Stream<AllColumns> starsOf(QuerySpecification select) {
        return select.getSelect().getSelectItems().stream()
                .filter(AllColumns.class::isInstance)
                .map(AllColumns.class::cast);
    }

    /** The relations whose columns a query hands on under their own names. */
    private static Stream<Relation> underStars(QuerySpecification select) {
        return starsOf(select).filter(star -> star.getAliases().isEmpty()).flatMap(star -> under(star, select));
    }

    private static Stream<Relation> under(AllColumns star, QuerySpecification select) {
        return select.getFrom().stream()
                .flatMap(from ->
                        star.getTarget().map(target -> calledSo(target, from)).orElseGet(() -> Stream.of(from)));
    }

    /** The function whose alias a star such as {@code p.*} names. That covers its own columns, and not those that it passes on. */
    private static Optional<Relation> functionCalledBy(AllColumns star, Relation under) {
        return star.getTarget().isPresent()
                        && under instanceof AliasedRelation aliased
                        && aliased.getRelation() instanceof TableFunctionInvocation function
                ? Optional.of(function)
                : Optional.empty();
    }

    private static Stream<Relation> calledSo(Expression target, Relation from) {
        QualifiedName name = switch (target) {
            case Identifier plain -> QualifiedName.of(List.of(plain));
            case DereferenceExpression dotted -> DereferenceExpression.getQualifiedName(dotted);
            default -> null;
        };
        return name == null ? Stream.empty() : calledSo(name, from);
    }

    private static Stream<Relation> calledSo(QualifiedName name, Relation from) {
        return switch (from) {
            case Join join -> Stream.of(join.getLeft(), join.getRight()).flatMap(side -> calledSo(name, side));
            case SampledRelation sample -> calledSo(name, sample.getRelation());
            case AliasedRelation aliased ->
                Stream.of(from).filter(_ -> name.equals(QualifiedName.of(List.of(aliased.getAlias()))));
            default -> nameOf(from).filter(own -> own.hasSuffix(name)).map(_ -> from).stream();
        };
    }

    /** Whether a star that does not reach the result could change the rows unseen, since its columns are compared or numbered. */
    private boolean comparesUnknownColumns(Node node, boolean isCompared) {
        boolean comparesAStar = node instanceof QuerySpecification select
                ? (isCompared || ColumnUses.compares(select))
                        && starsOf(select).findAny().isPresent()
                : isCompared && node instanceof Table;
        boolean comparesParts = switch (node) {
            case SetOperation _ -> true;
            case Query query -> isCompared || ColumnUses.isByNumber(query.getOrderBy());
            default -> isCompared && node instanceof TableSubquery;
        };
        return (comparesAStar && !reached.containsKey(node))
                || node.getChildren().stream().anyMatch(part -> comparesUnknownColumns(part, comparesParts));
    }

    /** Only a source has such a name. */
    static Optional<QualifiedName> nameOf(Node node) {
        return switch (node) {
            case Table table -> Optional.of(table.getName());
            case TableFunctionInvocation call -> Optional.of(call.getName());
            default -> Optional.empty();
        };
    }

    /** Whether {@link #formerColumns} can also judge the columns that a table function passes on from its input. */
    boolean knowsPassedColumns(Node function) {
        return !reachedByAlias.contains(function);
    }

    /** Those of a source's present columns that it had then. In doubt those are all. */
    List<String> formerColumns(Node source, List<String> present) {
        if (!(reached.get(source) instanceof Way way)) {
            return present;
        }
        QualifiedName name = nameOf(source).orElseThrow();
        if (way.keepsNames()) {
            ofFirstBranches.put(name, present);
            present.stream().filter(column -> !knownAsOld.contains(column)).forEach(knownAsNew::add);
        }
        List<String> old =
                present.stream().filter(column -> !knownAsNew.contains(column)).toList();
        return present.equals(ofFirstBranches.get(name)) ? old : byPlace(way.places(), present, old);
    }

    /**
     * Names tell only if a first branch has the very same columns. Otherwise the new ones must be the last, and either the others have the
     * view's names or a first branch has gained them too.
     */
    private List<String> byPlace(List<String> places, List<String> present, List<String> old) {
        if (places.isEmpty() || present.size() <= places.size()) {
            return present;
        }
        if (old.equals(places) && ofFirstBranches.containsValue(present)) {
            return old;
        }
        List<String> first = present.subList(0, places.size());
        return first.equals(old) || first.equals(places) ? first : present;
    }
}
