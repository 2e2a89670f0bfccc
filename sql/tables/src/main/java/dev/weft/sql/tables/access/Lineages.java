package dev.weft.sql.tables.access;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.source.SourceId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds what has become of the tables, views and attached catalogs that models have read. */
public final class Lineages {
    /** An object that exists now. */
    record Heir(Securable object, SourceId id, int copy) {}

    private final ListMultimap<String, Heir> byLineage = ArrayListMultimap.create();
    private final Map<String, Heir> byName = new HashMap<>();

    Lineages(Snapshot snapshot) {
        for (AttachedCatalog catalog : AttachedCatalog.all(snapshot)) {
            add(new Heir(new Securable.Attached(catalog.name()), Readings.idOf(catalog), 0));
        }
        Rights.under(snapshot, Tables.RELATIONS)
                .forEach((key, rights) -> rights.identity()
                        .ifPresent(identity -> add(
                                new Heir(new Securable.Table(Tables.nameOf(key)), identity.id(), identity.copy()))));
    }

    /** The identity of a table or a view that comes back from a backup, perhaps beside its original, or before that is undropped. */
    public static Rights.Identity ofRestored(SourceId id, Snapshot snapshot) {
        int last = Stream.of(Tables.RELATIONS, Rights.DROPPED)
                .flatMap(prefix -> snapshot.scan(Rights.key(prefix), Rights.class).stream())
                .flatMap(rights -> rights.identity().stream())
                .filter(other -> other.id().lineage().equals(id.lineage()))
                .mapToInt(Rights.Identity::copy)
                .max()
                .orElse(0);
        return new Rights.Identity(id, last + 1);
    }

    /** The objects whose grants decide about a source, in whatever edition. A restored copy does so only once its original is gone. */
    List<Heir> heirsOf(SourceId source) {
        List<Heir> all = byLineage.get(source.lineage());
        int first = all.stream().mapToInt(Heir::copy).min().orElse(0);
        return all.stream().filter(heir -> heir.copy == first).toList();
    }

    Optional<Heir> named(String digest) {
        return Optional.ofNullable(byName.get(digest));
    }

    private void add(Heir heir) {
        byLineage.put(heir.id.lineage(), heir);
        byName.put(Readings.digest(heir.object.key()), heir);
    }
}
