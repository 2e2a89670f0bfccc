package dev.weft.sql.models.syntax;

import static java.util.stream.Collectors.joining;

import dev.weft.training.model.ModelDefinition;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Map;

/** Prints what {@link ModelParser} reads back as the same definition. */
public final class ModelPrinter {
    private ModelPrinter() {}

    public static String createModel(String name, ModelDefinition definition) {
        String options = definition.options().values().entrySet().stream()
                .map(option -> "    " + option.getKey() + " = " + literal(option.getValue()))
                .collect(joining(",\n"));
        String program = definition.options().network().isPresent()
                ? ""
                : "\nUSING RECURSIVE\n    " + definition.program().strip();
        return "CREATE MODEL %s WITH (\n%s)%s\nAS %s%s"
                .formatted(
                        identifier(name),
                        options,
                        definition
                                .transform()
                                .map("\nTRANSFORM (%s)"::formatted)
                                .orElse(""),
                        definition.source().sql(),
                        program);
    }

    private static String identifier(String name) {
        return name.matches("[a-z_][a-z0-9_]*") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String literal(Object value) {
        return switch (value) {
            case String text -> "'" + text.replace("'", "''") + "'";
            case Double number ->
                BigDecimal.valueOf(number).stripTrailingZeros().toString();
            case Collection<?> items ->
                items.stream().map(ModelPrinter::literal).collect(joining(", ", "ARRAY[", "]"));
            case Map<?, ?> map -> "MAP(%s, %s)".formatted(literal(map.keySet()), literal(map.values()));
            default -> value.toString();
        };
    }
}
