package dev.weft.sql.trino.mend;

import static java.util.Locale.ENGLISH;

import com.google.common.collect.Sets;
import io.trino.metadata.ViewColumn;
import io.trino.sql.analyzer.Field;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.AllColumns;
import io.trino.sql.tree.ExistsPredicate;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.SetOperation;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableSubquery;
import io.trino.sql.tree.WithQuery;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The stars of a view whose columns all reach its result. The view's stored columns therefore tell what each stood for when
 * it was created, and it can be given that meaning again before any row is compared, grouped or sorted.
 */
final class OutputStars {
    /** The way from a view's result to a part of its query. */
    private record Way(Map<String, WithQuery> namedQueries, boolean keepsPlaces, boolean keepsNames) {}

    private final List<String> stored;

    /** For each star, whether the result has its columns' names. In a later branch of a union, they only have their places. */
    private final IdentityHashMap<AllColumns, Boolean> stars = new IdentityHashMap<>();

    private final Set<WithQuery> followed = Sets.newIdentityHashSet();
    private final IdentityHashMap<WithQuery, Map<String, WithQuery>> visibleIn = new IdentityHashMap<>();
    private final Set<String> knownAsNew = new HashSet<>();

    /** The names that each star of a first branch would take in today. */
    private final Set<List<String>> ofFirstBranches = new HashSet<>();

    private OutputStars(List<ViewColumn> columns) {
        this.stored = columns.stream()
                .map(column -> column.name().toLowerCase(ENGLISH))
                .toList();
    }

    /** Finds none if the query has another star, whose new columns could change its rows unseen. */
    static OutputStars of(Query query, List<ViewColumn> columns) {
        var found = new OutputStars(columns);
        if (Stars.couldChangeRows(query)) {
            found.follow(query, new Way(Map.of(), true, true));
            if (found.hasAnotherStar(query)) {
                found.stars.clear();
            }
        }
        return found;
    }

    private boolean hasAnotherStar(Node node) {
        return switch (node) {
            case AllColumns star -> !stars.containsKey(star);
            case ExistsPredicate exists when !Stars.couldChangeRows(exists) -> false;
            case Query query when query.getQueryBody() instanceof Table -> true;
            case SetOperation operation
            when operation.getRelations().stream().anyMatch(Table.class::isInstance) -> true;
            default -> node.getChildren().stream().anyMatch(this::hasAnotherStar);
        };
    }

    private void follow(Node node, Way way) {
        switch (node) {
            case Query query -> {
                Map<String, WithQuery> named = new HashMap<>(way.namedQueries());
                query.getWith()
                        .ifPresent(with -> with.getQueries().forEach(each -> {
                            visibleIn.put(each, Map.copyOf(named));
                            named.put(each.getName().getValue().toLowerCase(ENGLISH), each);
                        }));
                follow(query.getQueryBody(), new Way(named, way.keepsPlaces(), way.keepsNames()));
            }
            case QuerySpecification select -> followStars(select, way);
            case SetOperation operation
            when operation.getCorresponding().isEmpty() -> {
                follow(operation.getRelations().getFirst(), way);
                operation.getRelations().stream()
                        .skip(1)
                        .forEach(branch -> follow(branch, new Way(way.namedQueries(), way.keepsPlaces(), false)));
            }
            case TableSubquery subquery -> follow(subquery.getQuery(), way);
            case AliasedRelation aliased when aliased.getColumnNames() == null -> follow(aliased.getRelation(), way);
            case Join join ->
                List.of(join.getLeft(), join.getRight())
                        .forEach(side -> follow(side, new Way(way.namedQueries(), false, way.keepsNames())));
            case Table table
            when table.getName().getPrefix().isEmpty() ->
                Optional.ofNullable(way.namedQueries().get(table.getName().getSuffix()))
                        .filter(named -> named.getColumnNames().isEmpty() && followed.add(named))
                        .ifPresent(named -> follow(
                                named.getQuery(),
                                new Way(visibleIn.getOrDefault(named, Map.of()), way.keepsPlaces(), way.keepsNames())));
            default -> {}
        }
    }

    private void followStars(QuerySpecification select, Way way) {
        List<AllColumns> own = select.getSelect().getSelectItems().stream()
                .filter(AllColumns.class::isInstance)
                .map(AllColumns.class::cast)
                .toList();
        if (!own.stream().allMatch(OutputStars::canBeNarrowed)
                || !(way.keepsNames() || (way.keepsPlaces() && own.size() == 1))) {
            return;
        }
        own.forEach(star -> stars.put(star, way.keepsNames()));
        if (own.stream().anyMatch(star -> star.getTarget().isEmpty())) {
            boolean alone = select.getSelect().getSelectItems().size() == 1;
            select.getFrom()
                    .ifPresent(from ->
                            follow(from, new Way(way.namedQueries(), way.keepsPlaces() && alone, way.keepsNames())));
        }
    }

    /** A star such as {@code t.r.*} may stand for the fields of a row, which the engine expands elsewhere. */
    private static boolean canBeNarrowed(AllColumns star) {
        return star.getAliases().isEmpty() && star.getTarget().stream().allMatch(Identifier.class::isInstance);
    }

    /** The fields that the star stood for. In doubt those are all, and the engine then finds the view stale. */
    List<Field> narrow(AllColumns star, QuerySpecification select, List<Field> fields) {
        Boolean keepsNames = stars.get(star);
        if (keepsNames == null) {
            return fields;
        }
        if (!keepsNames) {
            return narrowByPlace(star, select, fields);
        }
        ofFirstBranches.add(namesOf(fields));
        namesOf(fields).stream().filter(name -> !stored.contains(name)).forEach(knownAsNew::add);
        return withoutNew(fields);
    }

    /**
     * Names tell only if the first branch has the very same columns. Otherwise the new ones must be the last of a single table, and either
     * the others have the stored names or the first branch has gained them too.
     */
    private List<Field> narrowByPlace(AllColumns star, QuerySpecification select, List<Field> fields) {
        int width = stored.size() - select.getSelect().getSelectItems().size() + 1;
        if (width < 1 || fields.size() <= width) {
            return fields;
        }
        int place = select.getSelect().getSelectItems().indexOf(star);
        List<String> names = stored.subList(place, place + width);
        List<Field> first = fields.subList(0, width);
        List<Field> old = withoutNew(fields);
        if (namesOf(old).equals(names) && ofFirstBranches.contains(namesOf(fields))) {
            return old;
        }
        return areOfOneTable(fields) && (old.equals(first) || namesOf(first).equals(names)) ? first : fields;
    }

    /** A table that is joined to itself repeats its names. */
    private static boolean areOfOneTable(List<Field> fields) {
        return fields.stream().map(Field::getOriginTable).distinct().count() == 1
                && Set.copyOf(namesOf(fields)).size() == fields.size();
    }

    private List<Field> withoutNew(List<Field> fields) {
        return fields.stream()
                .filter(field -> !knownAsNew.contains(nameOf(field)))
                .toList();
    }

    private static List<String> namesOf(List<Field> fields) {
        return fields.stream().map(OutputStars::nameOf).toList();
    }

    private static String nameOf(Field field) {
        return field.getName().orElse("").toLowerCase(ENGLISH);
    }
}
