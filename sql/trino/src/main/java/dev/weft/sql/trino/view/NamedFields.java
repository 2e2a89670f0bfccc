package dev.weft.sql.trino.view;

import dev.weft.sql.tables.parquet.StoredType;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.sql.SqlFormatter;
import io.trino.sql.tree.Identifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Writes an expression that builds a value anew from its fields' names, so that its rows have the fields that they have today, in today's order.
 * While they do anyway, {@link DropRowCopies} takes it out of the plan.
 *
 * @param arguments gives a new name for each argument of a lambda
 */
record NamedFields(Supplier<String> arguments) {
    /** The value as it is, if no use can see its fields' places. */
    String of(String value, Type type, Collection<ValueUse> uses) {
        if (uses.stream().noneMatch(ValueUse::takesRows) || !hasNames(type)) {
            return value;
        }
        return switch (type) {
            case RowType row -> ofRow(value, row, uses);
            case ArrayType array -> {
                String element = arguments.get();
                yield "transform(%s, %s -> %s)".formatted(value, element, of(element, array.getElementType(), uses));
            }
            case MapType map -> ofMap(value, map, uses);
            default -> value;
        };
    }

    private String ofMap(String value, MapType map, Collection<ValueUse> uses) {
        String key = arguments.get();
        String entry = arguments.get();
        String form = "%s(%s, (%s, %s) -> %s)";
        String keyed = hasNames(map.getKeyType())
                ? form.formatted("transform_keys", value, key, entry, of(key, map.getKeyType(), uses))
                : value;
        return hasNames(map.getValueType())
                ? form.formatted("transform_values", keyed, key, entry, of(entry, map.getValueType(), uses))
                : keyed;
    }

    /** A row that is only passed through on the way to its fields needs no others, so its table may lose those. */
    private String ofRow(String value, RowType row, Collection<ValueUse> uses) {
        boolean byName = hasOwnNames(row);
        List<String> fields = new ArrayList<>();
        for (int i = 0; i < row.getFields().size(); i++) {
            RowType.Field field = row.getFields().get(i);
            Optional<String> name = field.getName().map(own -> SqlFormatter.formatSql(new Identifier(own, true)));
            List<ValueUse> within = byName
                    ? uses.stream()
                            .flatMap(use -> use.within(field.getName().orElseThrow()).stream())
                            .toList()
                    : List.of(ValueUse.WHOLE);
            if (!within.isEmpty()) {
                String part = byName ? value + "." + name.orElseThrow() : "%s[%d]".formatted(value, i + 1);
                fields.add(of(part, field.getType(), within)
                        + name.map(own -> " AS " + own).orElse(""));
            }
        }
        return fields.isEmpty() ? value : "IF(%s IS NOT NULL, ROW(%s))".formatted(value, String.join(", ", fields));
    }

    private static boolean hasNames(Type type) {
        return (type instanceof RowType row && hasOwnNames(row))
                || StoredType.parts(type).stream().anyMatch(NamedFields::hasNames);
    }

    private static boolean hasOwnNames(RowType row) {
        return BoundQuery.haveOwnNames(
                row.getFields().stream().map(RowType.Field::getName).toList());
    }
}
