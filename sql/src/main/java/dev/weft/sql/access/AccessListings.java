package dev.weft.sql.access;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.access.ledger.Account;
import dev.weft.sql.access.ledger.Accounts;
import dev.weft.sql.access.ledger.Rights;
import dev.weft.sql.access.syntax.Securable;
import dev.weft.sql.table.Tables;
import dev.weft.trainer.model.Models;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** {@code SHOW USERS}, {@code ROLES} and {@code GRANTS}. Each user sees what concerns them. */
final class AccessListings {
    private AccessListings() {}

    static List<List<Object>> accounts(Viewer viewer, Account.Kind kind) {
        return Accounts.all(viewer.snapshot(), kind).stream()
                .filter(account -> viewer.isAdministrator() || viewer.actsAs(account.name()))
                .map(account -> List.<Object>of(
                        account.name(), account.roles().stream().sorted().toList()))
                .toList();
    }

    static List<List<Object>> grants(Viewer viewer, Optional<Securable> only) {
        List<List<Object>> rows = new ArrayList<>();
        for (Securable object : only.map(List::of).orElseGet(() -> everything(viewer.snapshot()))) {
            if (!viewer.sees(object)) {
                continue;
            }
            Rights rights = Rights.of(viewer.snapshot(), object.key());
            rights.owner().ifPresent(owner -> rows.add(List.of(object.toString(), owner, "OWNER")));
            for (String grantee : new TreeSet<>(rights.grants().keySet())) {
                if (viewer.manages(object) || viewer.actsAs(grantee)) {
                    rights.grantedTo(grantee).stream()
                            .sorted()
                            .forEach(privilege -> rows.add(List.of(object.toString(), grantee, privilege.name())));
                }
            }
        }
        return rows;
    }

    private static List<Securable> everything(Snapshot snapshot) {
        List<Securable> objects = new ArrayList<>(List.of(new Securable.Catalog()));
        for (String schema : Tables.schemas(snapshot)) {
            objects.add(new Securable.Schema(schema));
            Tables.relations(snapshot, schema).keySet().forEach(name -> objects.add(new Securable.Table(name)));
        }
        Models.all(snapshot).forEach(model -> objects.add(new Securable.Model(model.name())));
        return objects;
    }
}
