package dev.weft.sql.trino.assignment;

import static io.trino.operator.scalar.StringFunctions.SPACE_TRIMMED_LENGTH_FUNCTION_NAME;
import static io.trino.spi.StandardErrorCode.INVALID_CAST_ARGUMENT;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.tables.parquet.StoredType;
import io.trino.metadata.Metadata;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeManager;
import io.trino.spi.type.VarcharType;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.ComparisonOperator;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.FieldReference;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.Lambda;
import io.trino.sql.ir.Let;
import io.trino.sql.planner.BuiltinFunctionCallBuilder;
import io.trino.sql.planner.LogicalPlanner;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes casts that fail if the value, or any part of it, does not fit. Rounding is allowed, as the standard has it. */
record CheckedCasts(Metadata metadata, TypeManager types, SymbolAllocator symbols) {
    Expression checked(Cast cast, String column) {
        // The value is named, so that the one that is checked is the one that is stored, even if it is random.
        Symbol value = symbols.newSymbol("assigned", cast.expression().type());
        Optional<Expression> misfit = misfit(value.toSymbolReference(), cast.type());
        if (misfit.isEmpty()) {
            return cast;
        }
        String message = "A value for column '%s' does not fit in %s"
                .formatted(column, cast.type().getDisplayName());
        return new Let(
                value,
                cast.expression(),
                IrExpressions.ifExpression(
                        misfit.get(),
                        new Cast(LogicalPlanner.failFunction(metadata, INVALID_CAST_ARGUMENT, message), cast.type()),
                        new Cast(value.toSymbolReference(), cast.type(), cast.kind())));
    }

    /** A condition that is true if the value does not fit, or nothing if every value of its type does. */
    private Optional<Expression> misfit(Expression value, Type target) {
        List<Type> parts = StoredType.parts(target);
        return switch (value.type()) {
            case VarcharType _, CharType _ ->
                lengthOf(value.type()) > lengthOf(target)
                        ? Optional.of(tooLong(value, lengthOf(target)))
                        : Optional.empty();
            case ArrayType _ -> misfitAmong(value, parts.getFirst());
            case MapType _ ->
                any(Stream.of(
                        misfitAmong(call("map_keys", value), parts.getFirst()),
                        misfitAmong(call("map_values", value), parts.getLast())));
            case RowType _ ->
                any(IntStream.range(0, parts.size())
                        .mapToObj(field -> misfit(new FieldReference(value, field), parts.get(field))));
            case Type source
            when source.equals(DOUBLE) && target.equals(REAL) ->
                Optional.of(IrUtils.and(
                        call("is_finite", value), call("is_infinite", new Cast(new Cast(value, REAL), DOUBLE))));
            default -> Optional.empty();
        };
    }

    private Expression tooLong(Expression text, long length) {
        return IrExpressions.comparison(
                metadata,
                ComparisonOperator.LESS_THAN,
                new Constant(BIGINT, length),
                call(
                        SPACE_TRIMMED_LENGTH_FUNCTION_NAME,
                        text.type().equals(VARCHAR) ? text : IrExpressions.cast(types, text, VARCHAR)));
    }

    private Optional<Expression> misfitAmong(Expression array, Type target) {
        Symbol element = symbols.newSymbol("element", ((ArrayType) array.type()).getElementType());
        return misfit(element.toSymbolReference(), target)
                .map(misfit -> call("any_match", array, new Lambda(List.of(element), misfit)));
    }

    private static Optional<Expression> any(Stream<Optional<Expression>> conditions) {
        List<Expression> present = conditions.flatMap(Optional::stream).toList();
        return present.isEmpty() ? Optional.empty() : Optional.of(IrUtils.or(present));
    }

    /** The most characters that a type of text holds. */
    private static long lengthOf(Type type) {
        return switch (type) {
            case CharType fixed -> fixed.getLength();
            case VarcharType varying when !varying.isUnbounded() -> varying.getBoundedLength();
            default -> Long.MAX_VALUE;
        };
    }

    private Expression call(String function, Expression... arguments) {
        BuiltinFunctionCallBuilder call =
                BuiltinFunctionCallBuilder.resolve(metadata).setName(function);
        for (Expression argument : arguments) {
            call.addArgument(argument.type(), argument);
        }
        return call.build();
    }
}
