package dev.weft.acceptance.programs;

import dev.weft.language.ProgramException;
import dev.weft.language.Signature;
import dev.weft.language.TableVersionRef;
import dev.weft.language.syntax.IndexBracket;
import dev.weft.language.syntax.IndexedName;
import dev.weft.language.syntax.ProgramParser;
import dev.weft.language.syntax.ProgramText;
import dev.weft.language.syntax.RecursiveDefinition;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.Template;
import dev.weft.language.unroll.UnrolledProgram;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Prints one iteration as ordinary Trino queries over tables of blocks. They are the user's own text with the indices
 * filled in, so they owe nothing to the binder's reading of it, and can check the executor.
 */
final class PlainQueries {
    private record Edit(int length, String text) {}

    private final RecursiveDefinition definition;
    private final UnrolledProgram.Table table;
    private final Function<TableVersionRef, String> relations;
    private final Map<String, String> numbers;
    /** Last first, so that an edit does not move those still to come. */
    private final SortedMap<TextPosition, Edit> edits = new TreeMap<>(Comparator.comparingInt(TextPosition::line)
            .thenComparingInt(TextPosition::column)
            .reversed());

    private PlainQueries(
            RecursiveDefinition definition,
            UnrolledProgram.Table table,
            Signature signature,
            Function<TableVersionRef, String> relations) {
        this.definition = definition;
        this.table = table;
        this.relations = relations;
        numbers = indices(definition.head(), table.member());
        signature.constants().forEach((name, value) -> numbers.put(name, "DOUBLE '" + value + "'"));
        numbers.put("batch_size", String.valueOf(signature.batchSize()));
        numbers.put("feature_width", String.valueOf(signature.featureWidth()));
        numbers.put("label_width", String.valueOf(signature.labelWidth()));
    }

    /**
     * A query with the columns {@code r}, {@code c} and {@code m} for each table of an iteration, each after those that
     * it reads.
     *
     * @param relations the SQL that reads a table: one of these, one of an earlier iteration, or one of the batch
     * @throws ProgramException if the iteration uses dropout or makes a matrix from nothing, which plain SQL cannot do
     */
    static SequencedMap<TableVersionRef, String> of(
            String recursiveText, Signature signature, long iteration, Function<TableVersionRef, String> relations) {
        ProgramText text = ProgramParser.parse(recursiveText);
        Map<TextPosition, RecursiveDefinition> definitions = text.definitions().stream()
                .collect(Collectors.toMap(each -> each.head().position(), each -> each));
        SequencedMap<TableVersionRef, String> queries = new LinkedHashMap<>();
        for (UnrolledProgram.Table table : new UnrolledProgram(text, signature).tables(iteration)) {
            Template template = table.template();
            RecursiveDefinition definition = definitions.get(template.position());
            if (definition != null && template.query().sources().stream().noneMatch(FromItem.Batch.class::isInstance)) {
                queries.put(table.member(), new PlainQueries(definition, table, signature, relations).print());
            }
        }
        return queries;
    }

    private String print() {
        visit(definition.body(), false);
        List<StringBuilder> lines = List.of(definition.text().split("\n", -1)).stream()
                .map(StringBuilder::new)
                .toList();
        TextPosition start = definition.start();
        edits.forEach((position, edit) -> {
            int from = position.column() - (position.line() == start.line() ? start.column() : 1);
            lines.get(position.line() - start.line()).replace(from, from + edit.length(), edit.text());
        });
        List<String> columns = table.template().columns();
        return "SELECT %s, %s, m FROM (%s) t(%s)"
                .formatted(
                        columns.contains("r") ? "r" : "0 AS r",
                        columns.contains("c") ? "c" : "0 AS c",
                        String.join(" ", lines).strip().replaceAll("\\s+", " "),
                        String.join(", ", columns));
    }

    private void visit(Node node, boolean aliased) {
        TextPosition position = definition.start().of(node);
        switch (node) {
            case TableFunctionInvocation call -> throw position.error(call.getName() + " has no form in plain SQL");
            case FunctionCall call
            when call.getName().toString().equalsIgnoreCase("dropout") ->
                throw position.error("dropout has no form in plain SQL");
            case DereferenceExpression _ -> {}
            case Identifier identifier -> {
                String number = numbers.get(identifier.getValue().toLowerCase(Locale.ROOT));
                if (number != null) {
                    edits.put(position, new Edit(length(identifier), "(" + number + ")"));
                }
            }
            case Table reference -> {
                Identifier family = reference.getName().getOriginalParts().getFirst();
                edits.put(position, new Edit(length(family), relation(position) + (aliased ? "" : " " + family)));
            }
            default -> node.getChildren().forEach(child -> visit(child, node instanceof AliasedRelation));
        }
    }

    private String relation(TextPosition position) {
        IndexedName reference = definition.references().get(position);
        List<TableVersionRef> members = List.copyOf(table.reads().get(position));
        if (reference == null || reference.brackets().stream().noneMatch(IndexBracket.Range.class::isInstance)) {
            return relations.apply(members.getFirst());
        }
        return members.stream()
                .map(tableVersionRef -> {
                    StringBuilder select = new StringBuilder("SELECT r, c, m");
                    indices(reference, tableVersionRef)
                            .forEach((name, value) -> select.append(", " + value + " AS " + name));
                    return select + " FROM " + relations.apply(tableVersionRef);
                })
                .collect(Collectors.joining(" UNION ALL ", "(", ")"));
    }

    /** The values that a member gives to the named ranges of a pattern or a union. */
    private static Map<String, String> indices(IndexedName indexedName, TableVersionRef tableVersionRef) {
        Map<String, String> values = new HashMap<>();
        for (int index = 0; index < indexedName.brackets().size(); index++) {
            long value = index == 0
                    ? tableVersionRef.iteration()
                    : tableVersionRef.slot().indices().get(index - 1);
            if (indexedName.brackets().get(index) instanceof IndexBracket.Range range) {
                range.variable().ifPresent(name -> values.put(name, String.valueOf(value)));
            }
        }
        return values;
    }

    private static int length(Identifier identifier) {
        return identifier.getValue().length() + (identifier.isDelimited() ? 2 : 0);
    }
}
