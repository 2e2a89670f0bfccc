package dev.weft.sql.trino.shortcut.direct;

import static io.trino.operator.scalar.TryFunction.TRY_FUNCTION_NAME;

import io.trino.sql.ir.Bind;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.ExpressionRewriter;
import io.trino.sql.ir.ExpressionTreeRewriter;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.Lambda;
import io.trino.sql.ir.Let;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Has every operand of a call evaluated. Compiled code stops at the first that is NULL, but a query's optimizer may have put a
 * later one first. If that one fails, the short path must fail too, so that an ordinary query decides.
 */
final class EagerOperands extends ExpressionRewriter<Void> {
    private final SymbolAllocator symbols;

    private EagerOperands(SymbolAllocator symbols) {
        this.symbols = symbols;
    }

    /** @param expression whose lambdas capture nothing any more */
    static Expression in(Expression expression, SymbolAllocator symbols) {
        return ExpressionTreeRewriter.rewriteWith(new EagerOperands(symbols), expression);
    }

    /**
     * Whether a {@code TRY} could catch the failure of an operand that a query skips, and so give NULL for a value. That cannot happen to
     * its outermost call, which is NULL either way.
     */
    static boolean couldChange(Expression expression) {
        return IrUtils.preOrder(expression)
                .filter(part -> part instanceof Call call
                        && call.function().name().functionName().equals(TRY_FUNCTION_NAME))
                .flatMap(attempt -> attempt.children().stream())
                .flatMap(lambda -> lambda.children().stream())
                .flatMap(body -> body.children().stream())
                .flatMap(IrUtils::preOrder)
                .anyMatch(part -> part instanceof Call call
                        && !call.arguments().stream().skip(1).allMatch(EagerOperands::computesNothing));
    }

    @Override
    public Expression rewriteCall(Call call, Void context, ExpressionTreeRewriter<Void> rewriter) {
        List<Expression> operands = new ArrayList<>();
        SequencedMap<Symbol, Expression> values = new LinkedHashMap<>();
        for (Expression written : call.arguments()) {
            Expression operand = rewriter.rewrite(written, null);
            if (operands.isEmpty() || computesNothing(operand)) {
                operands.add(operand);
            } else {
                Symbol name = symbols.newSymbol("operand", operand.type());
                values.put(name, operand);
                operands.add(name.toSymbolReference());
            }
        }
        Expression eager = new Call(call.function(), operands);
        for (var value : values.reversed().entrySet()) {
            eager = new Let(value.getKey(), value.getValue(), eager);
        }
        return eager;
    }

    private static boolean computesNothing(Expression operand) {
        return operand instanceof Reference
                || operand instanceof Constant
                || operand instanceof Lambda
                || operand instanceof Bind;
    }
}
