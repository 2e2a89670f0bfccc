package dev.weft.acceptance.programs;

import dev.weft.algebra.Member;
import dev.weft.algebra.ProgramException;
import dev.weft.algebra.Signature;
import dev.weft.algebra.bind.Binder;
import dev.weft.algebra.syntax.Bracket;
import dev.weft.algebra.syntax.Definition;
import dev.weft.algebra.syntax.Indexed;
import dev.weft.algebra.syntax.Position;
import dev.weft.algebra.syntax.ProgramParser;
import dev.weft.algebra.syntax.ProgramText;
import dev.weft.algebra.template.Source;
import dev.weft.algebra.template.Template;
import dev.weft.algebra.unroll.UnrolledProgram;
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

    private final Definition definition;
    private final UnrolledProgram.Table table;
    private final Function<Member, String> relations;
    private final Map<String, String> numbers;
    /** Last first, so that an edit does not move those still to come. */
    private final SortedMap<Position, Edit> edits = new TreeMap<>(Comparator.comparingInt(Position::line)
            .thenComparingInt(Position::column)
            .reversed());

    private PlainQueries(
            Definition definition,
            UnrolledProgram.Table table,
            Signature signature,
            Function<Member, String> relations) {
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
    static SequencedMap<Member, String> of(
            String recursiveText, Signature signature, long iteration, Function<Member, String> relations) {
        ProgramText text = ProgramParser.parse(recursiveText);
        Map<Position, Definition> definitions = text.definitions().stream()
                .collect(Collectors.toMap(each -> each.head().position(), each -> each));
        SequencedMap<Member, String> queries = new LinkedHashMap<>();
        for (UnrolledProgram.Table table :
                new UnrolledProgram(Binder.bind(text, signature), signature).tables(iteration)) {
            Template template = table.template();
            Definition definition = definitions.get(template.position());
            if (definition != null && template.query().sources().stream().noneMatch(Source.Batch.class::isInstance)) {
                queries.put(table.member(), new PlainQueries(definition, table, signature, relations).print());
            }
        }
        return queries;
    }

    private String print() {
        visit(definition.query(), false);
        List<StringBuilder> lines = List.of(definition.text().split("\n", -1)).stream()
                .map(StringBuilder::new)
                .toList();
        Position start = definition.start();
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
        Position position = definition.start().of(node);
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

    private String relation(Position position) {
        Indexed reference = definition.references().get(position);
        List<Member> members = List.copyOf(table.reads().get(position));
        if (reference == null || reference.brackets().stream().noneMatch(Bracket.Range.class::isInstance)) {
            return relations.apply(members.getFirst());
        }
        return members.stream()
                .map(member -> {
                    StringBuilder select = new StringBuilder("SELECT r, c, m");
                    indices(reference, member).forEach((name, value) -> select.append(", " + value + " AS " + name));
                    return select + " FROM " + relations.apply(member);
                })
                .collect(Collectors.joining(" UNION ALL ", "(", ")"));
    }

    /** The values that a member gives to the named ranges of a pattern or a union. */
    private static Map<String, String> indices(Indexed indexed, Member member) {
        Map<String, String> values = new HashMap<>();
        for (int index = 0; index < indexed.brackets().size(); index++) {
            long value =
                    index == 0 ? member.iteration() : member.slot().indices().get(index - 1);
            if (indexed.brackets().get(index) instanceof Bracket.Range range) {
                range.variable().ifPresent(name -> values.put(name, String.valueOf(value)));
            }
        }
        return values;
    }

    private static int length(Identifier identifier) {
        return identifier.getValue().length() + (identifier.isDelimited() ? 2 : 0);
    }
}
