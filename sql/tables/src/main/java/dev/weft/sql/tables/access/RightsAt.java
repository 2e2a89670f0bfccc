package dev.weft.sql.tables.access;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.Tables;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One user's rights at one moment.
 *
 * @param seen the snapshot in which objects are named. It is the moment's own, or an earlier one
 * @param names the user's own name, and those of all their roles
 */
record RightsAt(Snapshot seen, Snapshot moment, Set<String> names, boolean isAdministrator) {
    static RightsAt of(String user, Snapshot seen, Snapshot moment, boolean enforced) {
        Set<String> names = enforced ? Accounts.namesOf(moment, user) : Set.of(user);
        return new RightsAt(seen, moment, names, !enforced || names.contains(Accounts.ADMINISTRATORS));
    }

    boolean manages(Securable object) {
        return isAdministrator || over(object).anyMatch(rights -> rights.isOwnedByAnyOf(names));
    }

    boolean may(Privilege privilege, Securable object) {
        return awaitsItsOwnersWord(object)
                ? speaksForOwnerOf(object)
                : manages(object) || over(object).anyMatch(rights -> grants(rights, Set.of(privilege)));
    }

    boolean awaitsItsOwnersWord(Securable object) {
        return object instanceof Securable.Table
                && on(object.key()).inherited()
                && !Handover.runsAsItsInvoker(isStillThere(object.key()) ? moment : seen, object);
    }

    boolean speaksForOwnerOf(Securable object) {
        return isAdministrator || on(object.key()).isOwnedByAnyOf(names);
    }

    boolean sees(Securable object) {
        return manages(object)
                || over(object).anyMatch(rights -> grants(rights, object.privileges()))
                || (object instanceof Securable.Schema(String schema)
                        && holdsUnder(Tables.prefix(schema), object.privileges()));
    }

    /** Whether the user owns some object whose key has the prefix, or has one of the privileges on it. */
    boolean holdsUnder(String prefix, Set<Privilege> anyOf) {
        return Rights.under(moment, prefix).values().stream()
                .anyMatch(rights -> rights.isOwnedByAnyOf(names) || grants(rights, anyOf));
    }

    boolean grants(Rights rights, Set<Privilege> anyOf) {
        return names.stream().anyMatch(name -> !Collections.disjoint(rights.grantedTo(name), anyOf));
    }

    /**
     * The rights on an object itself. One that has been dropped or renamed has no grants, since they may have been revoked first. It keeps its
     * owner only if nothing has passed from that account meanwhile.
     */
    Rights on(String key) {
        if (isStillThere(key)) {
            return Rights.of(moment, key);
        }
        Rights then = Rights.of(seen, key).withGrants(Map.of());
        return then.owner()
                        .filter(owner -> Accounts.hasKeptAll(seen, moment, owner))
                        .isPresent()
                ? then
                : then.withoutOwner();
    }

    private Stream<Rights> over(Securable object) {
        return Stream.concat(
                Stream.of(on(object.key())),
                object instanceof Securable.Table table ? Stream.of(onSchemaOf(table)) : Stream.empty());
    }

    /**
     * A table that has moved to another schema goes by that one's rights. One that has left no trace, such as a dropped view, goes by its old
     * schema's only if nothing has moved out of that.
     */
    private Rights onSchemaOf(Securable.Table table) {
        String schema = table.name().getSchemaName();
        String key = Tables.schemaKey(schema);
        if (isStillThere(table.key())) {
            return on(key);
        }
        String lineage = Readings.idOf(seen, table.key()).lineage();
        Predicate<String> isIt = other -> Readings.idOf(moment, other).lineage().equals(lineage);
        Optional<String> present = Rights.under(moment, Tables.RELATIONS).keySet().stream()
                .filter(isIt)
                .map(other -> Tables.nameOf(other).getSchemaName())
                .findFirst();
        if (present.isPresent()) {
            return present.get().equals(schema) ? on(key) : Rights.of(moment, Tables.schemaKey(present.get()));
        }
        Optional<DroppedTable> dropped = DroppedTable.allIn(moment).stream()
                .filter(other -> isIt.test(other.key()))
                .findFirst();
        if (dropped.isEmpty()) {
            return isStillThere(key)
                            && Rights.of(seen, key).departures()
                                    == Rights.of(moment, key).departures()
                    ? on(key)
                    : Rights.NONE;
        }
        String last = dropped.get().name().getSchemaName();
        if (last.equals(schema)) {
            return on(key);
        }
        return dropped.get().isSchemaStillThere(moment) ? Rights.of(moment, Tables.schemaKey(last)) : Rights.NONE;
    }

    @SuppressWarnings("ReferenceEquality") // It only spares the look-ups.
    private boolean isStillThere(String key) {
        return seen == moment
                || Rights.of(seen, key).since() == Rights.of(moment, key).since();
    }
}
