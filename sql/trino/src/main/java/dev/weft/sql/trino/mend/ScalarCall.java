package dev.weft.sql.trino.mend;

import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import dev.weft.sql.spi.function.TableFunction;
import io.trino.metadata.ResolvedFunction;
import io.trino.metadata.TableFunctionHandle;
import io.trino.spi.function.BoundSignature;
import io.trino.spi.function.CatalogSchemaFunctionName;
import io.trino.spi.function.FunctionId;
import io.trino.spi.function.FunctionKind;
import io.trino.spi.function.FunctionNullability;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ScalarArgument;
import io.trino.spi.type.RowType;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * A table function that an expression calls on one row, as analysis leaves it for the optimizer {@code BatchScalarCalls}.
 *
 * @param required the fields of the row that the function reads
 * @param result the function's own columns
 */
public record ScalarCall(
        String name,
        Map<String, Argument> arguments,
        List<Integer> required,
        RowType result,
        TableFunctionHandle handle) {
    /** A plan's calls have no room for this. The keys are compared by identity, and go with their statement. */
    private static final Map<ResolvedFunction, ScalarCall> BY_FUNCTION =
            new MapMaker().weakKeys().makeMap();

    public static Optional<ScalarCall> of(Expression expression) {
        return expression instanceof Call call
                ? Optional.ofNullable(BY_FUNCTION.get(call.function()))
                : Optional.empty();
    }

    /** A function of the row alone, which has no code. Those of calls with the same constant arguments are equal. */
    ResolvedFunction standIn(RowType input) {
        Map<String, Constant> constants = new TreeMap<>();
        arguments.forEach((key, argument) -> {
            if (argument instanceof ScalarArgument scalar) {
                constants.put(key, new Constant(scalar.getType(), scalar.getValue()));
            }
        });
        var function = new ResolvedFunction(
                new BoundSignature(
                        new CatalogSchemaFunctionName(
                                handle.catalogHandle().getCatalogName().toString(), TableFunction.SCHEMA, name),
                        result,
                        List.of(input)),
                handle.catalogHandle(),
                new FunctionId(name + "_" + Hashing.sha256().hashUnencodedChars(constants.toString())),
                FunctionKind.SCALAR,
                /* deterministic= */ true,
                /* neverFails= */ false,
                new FunctionNullability(false, List.of(true)),
                Map.of(),
                Set.of());
        BY_FUNCTION.put(function, this);
        return function;
    }
}
