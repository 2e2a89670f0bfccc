package dev.weft.sql.tables.access;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.model.Models;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** {@code SHOW USERS}, {@code ROLES} and {@code GRANTS}. Each user sees what concerns them. */
final class AccessListings {
    /** @param privilege empty for the owner */
    record Holding(String holder, Optional<Privilege> privilege) {}

    private AccessListings() {}

    static List<List<Object>> accounts(Permissions permissions, Account.Kind kind) {
        return Accounts.all(permissions.snapshot(), kind).stream()
                .filter(account -> permissions.isAdministrator() || permissions.actsAs(account.name()))
                .map(account -> List.<Object>of(
                        account.name(),
                        permissions.rolesGrantedTo(account.name()).stream()
                                .sorted()
                                .toList()))
                .toList();
    }

    static List<List<Object>> grants(Permissions permissions, Optional<Securable> only) {
        List<List<Object>> rows = new ArrayList<>();
        for (Securable object : only.map(List::of).orElseGet(() -> everything(permissions.snapshot()))) {
            holdings(permissions, object)
                    .forEach(holding -> rows.add(List.of(
                            object.toString(),
                            holding.holder,
                            holding.privilege.map(Privilege::name).orElse("OWNER"))));
        }
        return rows;
    }

    /** All that the user may know of who holds what on the object itself. */
    static List<Holding> holdings(Permissions permissions, Securable object) {
        if (!permissions.sees(object)) {
            return List.of();
        }
        List<Holding> found = new ArrayList<>();
        Rights rights = permissions.rightsOn(object);
        rights.owner().ifPresent(owner -> found.add(new Holding(owner, Optional.empty())));
        for (String grantee : new TreeSet<>(rights.grants().keySet())) {
            if (permissions.manages(object) || permissions.actsAs(grantee)) {
                rights.grantedTo(grantee).stream()
                        .sorted()
                        .forEach(privilege -> found.add(new Holding(grantee, Optional.of(privilege))));
            }
        }
        return found;
    }

    /** Models come last, so that their new owner has their sources by then. */
    static List<Securable> ownedBy(Snapshot snapshot, String account) {
        return everything(snapshot).stream()
                .filter(object -> Rights.of(snapshot, object.key()).isOwnedBy(account))
                .toList();
    }

    private static List<Securable> everything(Snapshot snapshot) {
        List<Securable> objects = new ArrayList<>(List.of(new Securable.Catalog()));
        AttachedCatalog.all(snapshot).forEach(catalog -> objects.add(new Securable.Attached(catalog.name())));
        for (String schema : Tables.schemas(snapshot)) {
            objects.add(new Securable.Schema(schema));
            Tables.relations(snapshot, schema).keySet().forEach(name -> objects.add(new Securable.Table(name)));
        }
        Models.all(snapshot).forEach(model -> objects.add(new Securable.Model(model.name())));
        return objects;
    }
}
