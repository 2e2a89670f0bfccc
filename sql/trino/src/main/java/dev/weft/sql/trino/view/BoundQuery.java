package dev.weft.sql.trino.view;

import static java.util.Comparator.comparingInt;
import static java.util.Locale.ENGLISH;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Sets;
import dev.weft.sql.trino.view.ColumnUses.Mention;
import dev.weft.sql.trino.view.ColumnUses.Star;
import dev.weft.sql.trino.view.QueryTokens.Span;
import io.trino.sql.SqlFormatter;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Field;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.GroupingOperation;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Lateral;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.Relation;
import io.trino.sql.tree.SetOperation;
import io.trino.sql.tree.SingleColumn;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.TableSubquery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a query so that it reads each source through a list of the columns that it needs, as {@code (SELECT "weft.s.t".a FROM t "weft.s.t") t}.
 * Every scope then has fixed columns, so each star, name, place and {@code USING} keeps its meaning with no rule of its own. The inner name is
 * like no other in the query, so a lost column is not looked for further out. The same list fixes the fields of rows, by {@link NamedFields}.
 */
final class BoundQuery {
    /** Where a column is found outside a span, if that is under another name than the query has for it. */
    private record Move(Span span, String relation, String column) {}

    /** @param namesFields whether it takes the fields of a source's rows by name */
    record Rewritten(String text, boolean namesFields) {}

    private record Edit(Span span, Supplier<String> text) {}

    private final Analysis analysis;
    private final ColumnUses uses;
    private final QueryTokens tokens;
    private final String written;
    private final Set<String> madeUp = new HashSet<>();
    private final Map<String, String> innerNames = new HashMap<>();
    private final IdentityHashMap<Node, AliasedRelation> aliases = new IdentityHashMap<>();
    private final IdentityHashMap<Field, List<Move>> moves = new IdentityHashMap<>();
    private final IdentityHashMap<Expression, Integer> groupedAt = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Query> queriesByBody = new IdentityHashMap<>();
    private final Set<Node> inputs = Sets.newIdentityHashSet();
    private final Set<Node> operands = Sets.newIdentityHashSet();

    /** What takes its columns' names from each relation: the brackets around it, or the set operation that begins with it. */
    private final IdentityHashMap<Node, Relation> heirs = new IdentityHashMap<>();

    private final List<Edit> edits = new ArrayList<>();
    private boolean namesFields;

    private BoundQuery(String formatted, Analysis analysis) {
        this.analysis = analysis;
        uses = new ColumnUses(analysis);
        tokens = new QueryTokens(formatted);
        written = formatted.toLowerCase(ENGLISH);
        uses.all(AliasedRelation.class).forEach(aliased -> aliases.put(aliased.getRelation(), aliased));
        uses.all(TableSubquery.class)
                .forEach(brackets -> heirs.put(brackets.getQuery().getQueryBody(), brackets));
        uses.all(Lateral.class)
                .forEach(brackets -> heirs.put(brackets.getQuery().getQueryBody(), brackets));
        uses.all(Query.class).forEach(query -> queriesByBody.put(query.getQueryBody(), query));
        uses.all(TableFunctionInvocation.class).flatMap(uses::inputsOf).forEach(inputs::add);
        queriesByBody.keySet().forEach(this::noteOperands);
    }

    private void noteOperands(Node node) {
        if (node instanceof SetOperation operation) {
            heirs.put(operation.getRelations().getFirst(), operation);
            operands.addAll(operation.getRelations());
            operation.getRelations().forEach(this::noteOperands);
        }
    }

    /** @param analysis of that very text, and of no view's beneath it */
    static Rewritten of(String formatted, Analysis analysis) {
        var query = new BoundQuery(formatted, analysis);
        return new Rewritten(query.rewrite(), query.namesFields);
    }

    private String rewrite() {
        uses.all(Table.class)
                .filter(table -> uses.isSource(table) && !uses.isOpenInput(table))
                .forEach(this::enclose);
        uses.all(TableFunctionInvocation.class).forEach(this::enclose);
        Set<Expression> unnamed = Sets.newIdentityHashSet();
        uses.all(QuerySpecification.class)
                .flatMap(select -> select.getSelect().getSelectItems().stream())
                .forEach(item -> {
                    if (item instanceof SingleColumn column && column.getAlias().isEmpty()) {
                        unnamed.add(column.getExpression());
                    }
                });
        uses.expressions(GroupingOperation.class).forEach(this::locateColumns);
        uses.mentions().forEach(mention -> follow(mention, unnamed.contains(mention.expression())));
        uses.all(Table.class)
                .forEach(table -> uses.pickerOf(table).ifPresent(picker -> nameFields(table, picker, unnamed)));
        uses.stars().forEach(this::expand);
        // An edit takes in those inside it.
        edits.stream()
                .sorted(comparingInt(edit -> edit.span().end() - edit.span().start()))
                .forEach(edit -> tokens.replace(edit.span(), edit.text().get()));
        return tokens.text();
    }

    private void enclose(Table table) {
        int start = tokens.startOf(table);
        boolean hasKeyword = tokens.is(start, "TABLE");
        boolean isArgument = hasKeyword && tokens.is(start + 1, "(");
        boolean isQuery = hasKeyword && !isArgument;
        Relation whole = withAlias(table);
        int nameStart = start + (isArgument ? 2 : isQuery ? 1 : 0);
        // An argument also has its closing bracket, and an AS before any alias.
        int extra = !isArgument ? 0 : aliases.containsKey(table) ? 2 : 1;
        var span = new Span(start, nameStart + QueryTokens.lengthOf(whole) + extra);

        String inner =
                innerNames.computeIfAbsent(analysis.getRelationName(table).toString(), this::makeUp);
        List<Field> shown = fieldsOf(whole);
        List<Field> own = fieldsOf(table).stream()
                .filter(field -> !field.isHidden() || !hasColumnList(table))
                .toList();
        boolean moved =
                !aliases.containsKey(table) && table.getName().getPrefix().isPresent();
        String outer = moved
                ? makeUp(table.getName().toString())
                : quote(
                        aliases.containsKey(table)
                                ? aliases.get(table).getAlias().getValue()
                                : table.getName().getSuffix());
        List<String> columns = new ArrayList<>();
        for (int i = 0; i < shown.size(); i++) {
            Field field = shown.get(i);
            if (isKept(field) && !(isQuery && field.isHidden())) {
                columns.add(selected(field, inner + "." + nameOf(own.get(i)), nameOf(field)));
                if (moved) {
                    move(field, new Move(span, outer, nameOf(field)));
                }
            }
        }
        String query =
                "(SELECT %s FROM %s %s) %s".formatted(listOf(columns), SqlFormatter.formatSql(table), inner, outer);
        edits.add(new Edit(span, () -> (isArgument ? "TABLE " : isQuery ? "SELECT * FROM " : "") + query));
        if (isQuery) {
            nameHeirsOf(table);
        }
    }

    /** The columns of {@code TABLE t} keep their table's name outside its brackets, and those of {@code SELECT *} do not. */
    private void nameHeirsOf(Table table) {
        int start = tokens.startOf(table);
        for (Relation heir = heirs.get(table); heir != null; heir = heirs.get(heir)) {
            // A function's input gets its name with the function.
            if (aliases.containsKey(heir) || inputs.contains(heir)) {
                return;
            }
            boolean bare = heir instanceof SetOperation;
            start = bare ? start : tokens.startOf(heir);
            Query query = queriesByBody.get(heir);
            // Only its own ORDER BY can name a set operation's columns, and a recursive query must stay one.
            if (operands.contains(heir)
                    || (bare && requireNonNull(query).getOrderBy().isEmpty())) {
                continue;
            }
            var span = new Span(start, start + QueryTokens.lengthOf(heir));
            String name = makeUp(table.getName().toString());
            String form = bare ? "SELECT * FROM (%s) %s" : query != null ? "SELECT * FROM %s %s" : "%s %s";
            fieldsOf(heir).forEach(field -> move(field, new Move(span, name, nameOf(field))));
            edits.add(new Edit(span, () -> form.formatted(tokens.text(span), name)));
        }
    }

    /** A function's own columns and those that it passes on stand under several names of relations, and afterwards under one. */
    private void enclose(TableFunctionInvocation call) {
        int start = tokens.startOf(call) - 2;
        var bare = new Span(start, start + QueryTokens.lengthOf(call));
        var span = new Span(start, start + QueryTokens.lengthOf(withAlias(call)));
        int own = analysis.getTableFunctionAnalysis(call).getProperColumnsCount();
        List<Field> shown = fieldsOf(withAlias(call));
        List<Field> passed = shown.subList(own, shown.size());
        String inner = makeUp(call.getName().toString());
        String outer = makeUp(call.getName().getSuffix());
        uses.inputsOf(call).filter(TableSubquery.class::isInstance).forEach(this::nameInput);

        List<String> columns = new ArrayList<>();
        for (int i = 0; i < own; i++) {
            Field field = shown.get(i);
            if (isKept(field)) {
                boolean clashes = passed.stream()
                        .anyMatch(other -> isKept(other) && nameOf(other).equalsIgnoreCase(nameOf(field)));
                String name = clashes ? makeUp(field.getName().orElseThrow()) : nameOf(field);
                columns.add(selected(field, inner + "." + nameOf(fieldsOf(call).get(i)), name));
                move(field, new Move(span, outer, name));
            }
        }
        List<Field> kept = passed.stream().filter(this::isKept).toList();
        List<Field> visible = passed.stream().filter(field -> !field.isHidden()).toList();
        if (haveOwnNames(visible.stream().map(Field::getName).toList())) {
            kept.forEach(field -> columns.add(selected(field, spell(field, start), nameOf(field))));
        } else {
            // Only a subquery can have such columns, and its star is fixed.
            columns.add(relationOf(visible.getFirst(), start).orElseThrow() + ".*");
        }
        kept.forEach(field -> move(field, new Move(span, outer, nameOf(field))));
        edits.add(new Edit(
                span,
                () -> "(SELECT %s FROM %s %s) %s"
                        .formatted(listOf(columns), tokens.text(bare), own > 0 ? inner : "", outer)));
    }

    private void nameInput(Relation subquery) {
        int start = tokens.startOf(subquery);
        var span = new Span(start, start + 1 + QueryTokens.lengthOf(subquery));
        String name = makeUp("input");
        fieldsOf(subquery).forEach(field -> move(field, new Move(span, name, nameOf(field))));
        edits.add(new Edit(span, () -> tokens.text(span) + " " + name));
    }

    /** An open input has no list, so its rows are built anew wherever the query that picks from it names them. */
    private void nameFields(Table table, QuerySpecification picker, Set<Expression> unnamed) {
        var within = new Span(tokens.startOf(picker), tokens.startOf(picker) + QueryTokens.lengthOf(picker));
        Set<Field> columns = Sets.newIdentityHashSet();
        columns.addAll(fieldsOf(withAlias(table)));
        columns.addAll(fieldsOf(picker));
        for (Mention mention : uses.mentions()) {
            Field field = mention.field();
            if (!columns.contains(field) || !(placeOf(mention) instanceof Integer start) || !within.contains(start)) {
                continue;
            }
            var span = new Span(start, start + QueryTokens.lengthOf(mention.expression()));
            String column = tokens.text(span);
            String value = byName(field, column);
            if (!value.equals(column)) {
                String alias = unnamed.contains(mention.expression()) ? " AS " + nameOf(field) : "";
                edits.add(new Edit(span, () -> value + alias));
            }
        }
    }

    /** The parser does not say where the names in a {@code GROUPING} stand. */
    private void locateColumns(GroupingOperation grouping) {
        int start = tokens.startOf(grouping) + 2;
        for (Expression column : grouping.getGroupingColumns()) {
            groupedAt.put(column, start);
            start += QueryTokens.lengthOf(column) + 1;
        }
    }

    /** A star of an outer relation is analysed as mentions that stand nowhere. */
    private @Nullable Integer placeOf(Mention mention) {
        return mention.isLocated()
                ? Integer.valueOf(tokens.startOf(mention.name().getFirst()))
                : groupedAt.get(mention.expression());
    }

    /** @param namesAColumn whether a query's column takes its name from this mention */
    private void follow(Mention mention, boolean namesAColumn) {
        List<Identifier> parts = mention.name();
        Field field = mention.field();
        Integer start = placeOf(mention);
        if (start == null) {
            return;
        }
        moveOf(field, start).ifPresent(move -> {
            Optional<String> label =
                    Optional.ofNullable(analysis.getLabel(mention.expression())).flatMap(found -> found);
            int length = IntStream.iterate(parts.size(), n -> n > 0, n -> n - 1)
                    .filter(n -> label.isPresent() || field.canResolve(QualifiedName.of(parts.subList(0, n))))
                    .findFirst()
                    .orElseThrow();
            int last = start + 2 * (length - 1);
            if (length > 1 && label.isEmpty()) {
                edits.add(new Edit(new Span(start, last - 1), move::relation));
            }
            if (!move.column().equals(nameOf(field))) {
                boolean keepsName = namesAColumn && !(mention.expression() instanceof FunctionCall);
                edits.add(new Edit(
                        new Span(last, last + 1), () -> move.column() + (keepsName ? " AS " + nameOf(field) : "")));
            }
        });
    }

    /** Most stars stay, since what lies beneath them is fixed. */
    private void expand(Star star) {
        int start = tokens.startOf(star.item());
        var span = new Span(start, start + QueryTokens.lengthOf(star.item()));
        List<String> given = star.item().getAliases().stream()
                .map(alias -> quote(alias.getValue()))
                .toList();
        if (!star.fields().isEmpty() && wouldMeanOthers(star, start)) {
            List<String> columns = IntStream.range(0, star.fields().size())
                    .filter(i -> uses.isNeeded(star.fields().get(i)))
                    .mapToObj(i -> spell(star.fields().get(i), start) + " AS "
                            + (given.isEmpty() ? nameOf(star.fields().get(i)) : given.get(i)))
                    .toList();
            edits.add(new Edit(span, () -> listOf(columns)));
        }
    }

    /** That is so if its relation has another name now, or a column has, or a hidden column has had to be shown. */
    private boolean wouldMeanOthers(Star star, int position) {
        boolean showsHidden = star.select().getFrom().stream()
                .flatMap(from -> fieldsOf(from).stream())
                .anyMatch(field -> field.isHidden() && isKept(field));
        boolean isQualified = star.item().getTarget().isPresent();
        return showsHidden
                || star.fields().stream()
                        .anyMatch(field -> moveOf(field, position)
                                .filter(move -> isQualified || !move.column().equals(nameOf(field)))
                                .isPresent())
                || (isQualified && star.fields().stream().noneMatch(uses::isNeeded));
    }

    private String spell(Field field, int position) {
        return relationOf(field, position).map(relation -> relation + ".").orElse("")
                + moveOf(field, position).map(Move::column).orElse(nameOf(field));
    }

    private Optional<String> relationOf(Field field, int position) {
        return moveOf(field, position)
                .map(Move::relation)
                .or(() -> field.getRelationAlias()
                        .map(name ->
                                name.getParts().stream().map(BoundQuery::quote).collect(joining("."))));
    }

    /** A function's argument moves a column first, and the function again. */
    private Optional<Move> moveOf(Field field, int position) {
        return moves.getOrDefault(field, List.of()).stream()
                .filter(move -> !move.span().contains(position))
                .reduce((_, later) -> later);
    }

    private void move(Field field, Move move) {
        moves.computeIfAbsent(field, _ -> new ArrayList<>()).add(move);
    }

    private boolean isKept(Field field) {
        return field.getName().isPresent() && uses.isNeeded(field);
    }

    private Relation withAlias(Relation source) {
        return aliases.containsKey(source) ? aliases.get(source) : source;
    }

    private boolean hasColumnList(Relation source) {
        return withAlias(source) instanceof AliasedRelation aliased && aliased.getColumnNames() != null;
    }

    private List<Field> fieldsOf(Node relation) {
        return List.copyOf(analysis.getOutputDescriptor(relation).getAllFields());
    }

    /** A select list cannot be empty. */
    private String listOf(List<String> columns) {
        return columns.isEmpty() ? "1 AS " + makeUp("no columns") : String.join(", ", columns);
    }

    /** A name that the query does not have. */
    private String makeUp(String wish) {
        String name = wish;
        for (int number = 2;
                written.contains('"' + name.toLowerCase(ENGLISH).replace("\"", "\"\"") + '"')
                        || quote(name).equals(name)
                        || !madeUp.add(name.toLowerCase(ENGLISH));
                number++) {
            name = wish + " " + number;
        }
        return quote(name);
    }

    private String selected(Field field, String column, String name) {
        String value = byName(field, column);
        return value.equals(column) && column.endsWith("." + name) ? column : value + " AS " + name;
    }

    private String byName(Field field, String column) {
        String value = new NamedFields(() -> makeUp("part")).of(column, field.getType(), uses.ofValuesOf(field));
        namesFields |= !value.equals(column);
        return value;
    }

    static boolean haveOwnNames(Collection<Optional<String>> names) {
        return names.stream()
                        .flatMap(Optional::stream)
                        .map(name -> name.toLowerCase(ENGLISH))
                        .distinct()
                        .count()
                == names.size();
    }

    /** One without a name gets one that cannot be resolved. */
    private static String nameOf(Field field) {
        return quote(field.getName().filter(name -> !name.isEmpty()).orElse("a column without a name"));
    }

    static String quote(String name) {
        return SqlFormatter.formatSql(new Identifier(name));
    }
}
