package dev.weft.sql.trino.plan;

import static io.trino.spi.type.BooleanType.BOOLEAN;

import dev.weft.sql.trino.mend.Equality;
import io.trino.metadata.Metadata;
import io.trino.metadata.ResolvedFunction;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.Type;
import io.trino.sql.analyzer.TypeDescriptorProvider;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Row;
import java.util.ArrayList;
import java.util.List;

/**
 * Twins are values that SQL holds equal although a query can tell them apart: 0 and -0, NaNs with different bits, one
 * instant in two zones, maps with the same entries in another order, and whatever contains these. Wherever the engine
 * would keep whichever twin came first, a repeatable query chooses one by its bits. It is always one
 * of the values that were there, so a query that meets no twins returns what it always did.
 */
record Twins(Metadata metadata) {
    static boolean occurIn(Type type) {
        return Equality.hasTwins(type);
    }

    /** A sort key that differs between twins. It says nothing about the order of unequal values. */
    Expression tieBreaker(Expression value) {
        return isFloatingPoint(value.type()) ? rank(value, false) : call("exact_bits", value);
    }

    /** A sort key that puts values in SQL's order, and twins in an order of their own. It is NULL for NULL. */
    Expression rank(Expression value, boolean nanLast) {
        return isFloatingPoint(value.type())
                ? call("exact_rank", value, new Constant(BOOLEAN, nanLast))
                : withTieBreaker(value);
    }

    /** A row of the value and its tie-breaker, or NULL for NULL. */
    Expression withTieBreaker(Expression value) {
        Row pair = new Row(List.of(value, tieBreaker(value)));
        return IrExpressions.ifExpression(new IsNull(value), IrExpressions.constantNull(pair.type()), pair);
    }

    /** A sort key that goes by one value and then by another, of any type. It is NULL if the first is. */
    Expression thenBy(Expression first, Expression second) {
        List<Expression> keys = new ArrayList<>(List.of(first));
        if (second.type().isOrderable()) {
            keys.add(second);
        }
        if (!second.type().isOrderable() || occurIn(second.type())) {
            keys.add(tieBreaker(second));
        }
        Row all = new Row(keys);
        return IrExpressions.ifExpression(new IsNull(first), IrExpressions.constantNull(all.type()), all);
    }

    /** The same value, in a form from which the optimizer can infer nothing. */
    Expression opaque(Expression value) {
        return call("exact_identity", value);
    }

    Expression call(String name, Expression... arguments) {
        return new Call(resolve(name, List.of(arguments)), List.of(arguments));
    }

    ResolvedFunction resolve(String name, List<Expression> arguments) {
        return metadata.resolveBuiltinFunction(
                name,
                TypeDescriptorProvider.fromTypes(
                        arguments.stream().map(Expression::type).toList()));
    }

    private static boolean isFloatingPoint(Type type) {
        return type instanceof DoubleType || type instanceof RealType;
    }
}
