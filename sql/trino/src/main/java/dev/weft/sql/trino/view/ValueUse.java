package dev.weft.sql.trino.view;

import static io.trino.type.UnknownType.UNKNOWN;
import static java.util.Locale.ENGLISH;

import dev.weft.sql.tables.parquet.StoredType;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.tree.CallArgument;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.IsNullPredicate;
import io.trino.sql.tree.Predicated;
import io.trino.sql.tree.SubscriptExpression;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/**
 * How far a query goes into a column's value by names. All that it does with what it finds there may go by the places of fields.
 *
 * @param path the names of fields, in lower case. Arrays and maps on the way add none
 * @param takesRows whether it takes what is there, and that has rows
 */
record ValueUse(List<String> path, boolean takesRows) {
    static final ValueUse WHOLE = new ValueUse(List.of(), true);
    static final ValueUse NONE = new ValueUse(List.of(), false);

    /** The same use, as seen from a field. */
    Optional<ValueUse> within(String field) {
        if (path.isEmpty()) {
            return Optional.of(this).filter(ValueUse::takesRows);
        }
        return Optional.of(new ValueUse(path.subList(1, path.size()), takesRows))
                .filter(_ -> path.getFirst().equals(field.toLowerCase(ENGLISH)));
    }

    static boolean hasRows(Type type) {
        return type instanceof RowType || StoredType.parts(type).stream().anyMatch(ValueUse::hasRows);
    }

    static final class Finder {
        private final Analysis analysis;

        /** For an expression, the one around it, if that is known to look at no field's place. */
        private final IdentityHashMap<Expression, Expression> steps = new IdentityHashMap<>();

        Finder(Analysis analysis) {
            this.analysis = analysis;
            analysis.getTypes()
                    .keySet()
                    .forEach(outer -> operandOf(outer.getNode()).ifPresent(inner -> steps.put(inner, outer.getNode())));
        }

        ValueUse of(Expression column) {
            List<String> path = new ArrayList<>();
            Expression reached = column;
            while (steps.get(reached) instanceof Expression outer) {
                if (outer instanceof DereferenceExpression dotted) {
                    dotted.getField().map(Identifier::getValue).ifPresent(name -> path.add(name.toLowerCase(ENGLISH)));
                }
                reached = outer;
            }
            return new ValueUse(path, !analysis.isAnalyzed(reached) || hasRows(analysis.getType(reached)));
        }

        private Optional<Expression> operandOf(Expression outer) {
            return switch (outer) {
                case DereferenceExpression dotted
                when dotted.getField().isPresent() ->
                    Optional.of(dotted.getBase()).filter(base -> typeOf(base) instanceof RowType);
                case Predicated test
                when test.getPredicate() instanceof IsNullPredicate -> Optional.of(test.getValue());
                case SubscriptExpression element ->
                    Optional.of(element.getBase()).filter(this::hasPlainKeys);
                case FunctionCall call
                when List.of("element_at", "cardinality")
                        .contains(call.getName().toString()) ->
                    call.getArguments().stream()
                            .findFirst()
                            .map(CallArgument::getValue)
                            .filter(this::hasPlainKeys);
                default -> Optional.empty();
            };
        }

        private boolean hasPlainKeys(Expression collection) {
            Type type = typeOf(collection);
            return type instanceof ArrayType || (type instanceof MapType map && !hasRows(map.getKeyType()));
        }

        private Type typeOf(Expression expression) {
            return analysis.isAnalyzed(expression) ? analysis.getType(expression) : UNKNOWN;
        }
    }
}
