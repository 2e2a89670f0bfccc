package dev.weft.sql.trino.view;

import static io.trino.sql.analyzer.SemanticExceptions.semanticException;

import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.trino.admission.SessionRoles;
import io.trino.Session;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.tree.CreateView;
import io.trino.sql.tree.CurrentUser;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Literal;
import io.trino.sql.util.AstUtils;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The rules for what is computed while a view is analysed, such as a function's argument or a table's version. Such a value can decide which objects
 * the view reads, and Trino computes it in the name of the view's owner.
 */
public final class ViewConstants {
    private static final ScopedValue<Boolean> CREATING = ScopedValue.newInstance();

    private ViewConstants() {}

    /** Analyses a new view, which is held to these rules at once if it will run as its owner. */
    public static Analysis creating(CreateView view, Supplier<Analysis> analysis) {
        return view.getSecurity().equals(Optional.of(CreateView.Security.INVOKER))
                ? analysis.get()
                : ScopedValue.where(CREATING, true).call(analysis::get);
    }

    public static void check(Expression constant, Type type, Session session) {
        // Every user has the role public. Only the session that Trino makes for a view's owner has none.
        boolean runsAsOwner =
                CREATING.isBound() || session.getIdentity().getGroups().isEmpty();
        if (runsAsOwner
                && AstUtils.preOrder(constant)
                        .anyMatch(part -> part instanceof CurrentUser || SessionRoles.callsForRoles(part))) {
            throw semanticException(
                    StandardErrorCode.NOT_SUPPORTED,
                    constant,
                    "A view cannot use current_user or current_groups() in a function's argument or a table's version; use them in a WHERE");
        }
        // The text may be a model's name, and be another one tomorrow.
        Permissions.require(
                !Permissions.isTryingToShare() || constant instanceof Literal || !(type instanceof VarcharType),
                "share a query that computes a name");
    }
}
