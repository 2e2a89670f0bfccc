package dev.weft.sql.trino.shortcut.direct;

import io.trino.sql.ir.Bind;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.ExpressionRewriter;
import io.trino.sql.ir.ExpressionTreeRewriter;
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
