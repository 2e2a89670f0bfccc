package dev.weft.sql.trino.shortcut.direct;

import dev.weft.sql.trino.shortcut.statement.QueryText;
import dev.weft.sql.trino.shortcut.statement.QueryText.Spelling;
import io.airlift.slice.Slice;
import io.trino.spi.type.Type;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.ExpressionRewriter;
import io.trino.sql.ir.ExpressionTreeRewriter;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.Symbol;
import io.trino.type.UnknownType;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Carries slots through Trino's analyzer and planner, which know of no parameters without values. A slot is written as a call
 * of {@code fail} that is cast to its literal's type. So it is analyzed as the literal would be, and nothing can come to depend on its value unnoticed.
 */
final class Slots {
    /** No statement can have this by chance. */
    private static final String MARK = "slot-" + UUID.randomUUID() + "-";

    private Slots() {}

    /** The statement, with slots of the given types in place of some literals. */
    static String written(QueryText text, List<Spelling> literals, List<Type> types) {
        var sql = new StringBuilder(text.sent());
        for (int slot = literals.size() - 1; slot >= 0; slot--) {
            // That type has no other value than NULL.
            if (!types.get(slot).equals(UnknownType.UNKNOWN)) {
                sql.replace(
                        literals.get(slot).start(),
                        literals.get(slot).end(),
                        "CAST(fail('%s%d') AS %s)"
                                .formatted(MARK, slot, types.get(slot).getDisplayName()));
            }
        }
        return sql.toString();
    }

    /** Turns the slots in an expression of a draft into symbols. */
    static Expression asSymbols(Expression planned) {
        return ExpressionTreeRewriter.rewriteWith(
                new ExpressionRewriter<Void>() {
                    @Override
                    public @Nullable Expression rewriteCast(
                            Cast cast, Void context, ExpressionTreeRewriter<Void> rewriter) {
                        if (!(cast.expression() instanceof Call call)
                                || !call.function().name().functionName().equals("fail")) {
                            return null;
                        }
                        Expression message = call.arguments().getFirst();
                        while (message instanceof Cast widened) {
                            message = widened.expression();
                        }
                        return message instanceof Constant(var _, Slice text)
                                        && text.toStringUtf8().startsWith(MARK)
                                ? new Reference(cast.type(), text.toStringUtf8())
                                : null;
                    }
                },
                planned);
    }

    static boolean isSlot(Symbol symbol) {
        return symbol.name().startsWith(MARK);
    }

    static int numberOf(Symbol slot) {
        return Integer.parseInt(slot.name().substring(MARK.length()));
    }
}
