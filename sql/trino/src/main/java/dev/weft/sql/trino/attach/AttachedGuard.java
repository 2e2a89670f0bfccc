package dev.weft.sql.trino.attach;

import com.google.common.reflect.Reflection;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.attached.AttachedCatalog;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSecurityContext;
import io.trino.spi.connector.SchemaTableName;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.util.Map;

/**
 * The rules of access within an attached catalog. Grants cover the whole catalog. Whatever is not named here is for
 * administrators, so a kind of statement that a later Trino adds is closed to other users by default.
 */
record AttachedGuard(AttachedDoor door, boolean readOnly) implements InvocationHandler {
    private static final Map<String, Privilege> GRANTABLE = Map.of(
            "checkCanSelectFromColumns", Privilege.SELECT,
            "checkCanCreateViewWithSelectFromColumns", Privilege.SELECT,
            "checkCanCreateTable", Privilege.CREATE,
            "checkCanInsertIntoTable", Privilege.INSERT);

    static ConnectorAccessControl of(AttachedDoor door, boolean readOnly) {
        return Reflection.newProxy(ConnectorAccessControl.class, new AttachedGuard(door, readOnly));
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        String check = method.getName();
        if (check.startsWith("filter")) {
            return arguments[arguments.length - 1];
        }
        if (method.getDeclaringClass() == Object.class) {
            return Overlay.call(this, method, arguments);
        }
        if (check.startsWith("get")) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
        }
        // The engine has already checked that the user has some right to the catalog.
        if (check.startsWith("checkCanShow")) {
            return null;
        }
        var context = (ConnectorSecurityContext) arguments[0];
        String catalog = door.catalog();
        String login = context.getIdentity().getUser();
        Permissions user = door.access().permissions(login);
        if (method.getReturnType() == boolean.class) {
            return user.isAdministrator();
        }
        Privilege needed = GRANTABLE.get(check);
        if (needed == Privilege.SELECT
                && door.readsWithoutRight(login, context.getQueryId().id())) {
            return null;
        }
        Permissions.require(
                needed == Privilege.SELECT || !readOnly,
                "change the catalog " + catalog + ", which was attached as read_only");
        // A catalog service lets a table lie anywhere that the catalog's key reaches, also among another table's files.
        if (needed == Privilege.CREATE && choosesPlace((SchemaTableName) arguments[1], (Map<?, ?>) arguments[2])) {
            user.requireAdministrator("choose where a table's files go in the catalog " + catalog);
        }
        // As with Weft's own tables, others can read a view only if its owner could grant what it reads.
        if (needed == null
                || Permissions.isTryingToShare()
                || check.equals("checkCanCreateViewWithSelectFromColumns")) {
            user.requireAdministrator("do this in the catalog " + catalog + " without being an administrator");
        } else {
            Permissions.require(
                    user.may(needed, new Securable.Attached(catalog)),
                    "do this without " + needed + " on the catalog " + catalog);
        }
        return null;
    }

    /** Without a property, the connector puts the name into the table's path as it is. */
    private static boolean choosesPlace(SchemaTableName table, Map<?, ?> properties) {
        return AttachedCatalog.PLACES.stream().anyMatch(properties::containsKey)
                || table.toString().contains("/");
    }
}
