package dev.weft.sql.tables.access;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.source.Reading;
import dev.weft.training.source.SourceId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what has become of the tables, views and attached catalogs that models have read. */
public final class Lineages {
    /** An object that exists now. */
    record Heir(Securable object, SourceId id) {}

    private final ListMultimap<String, Heir> byLineage = ArrayListMultimap.create();
    private final Map<String, Heir> byName = new HashMap<>();
    private final Map<String, Rights.Identity> oldestCopies = new HashMap<>();

    Lineages(Snapshot snapshot) {
        for (AttachedCatalog catalog : AttachedCatalog.all(snapshot)) {
            add(new Heir(new Securable.Attached(catalog.name()), Readings.idOf(catalog)));
        }
        Rights.under(snapshot, Tables.RELATIONS)
                .forEach((key, rights) -> rights.identity().ifPresent(identity -> addStored(key, identity)));
    }

    /**
     * The identity of a table or a view that comes back from a backup. Its lineage is its own, since it may stand beside its original,
     * and hold other rows.
     */
    public static Rights.Identity ofRestored(Rights.Identity original, Snapshot snapshot) {
        int last = Stream.of(Tables.RELATIONS, Rights.DROPPED)
                .flatMap(prefix -> snapshot.scan(Rights.key(prefix), Rights.class).stream())
                .flatMap(rights -> rights.identity().stream())
                .mapToInt(Rights.Identity::copy)
                .max()
                .orElse(0);
        return new Rights.Identity(
                new SourceId(SourceId.fresh().lineage(), original.id().edition()),
                last + 1,
                Stream.concat(
                                original.originals().stream(),
                                Stream.of(original.id().lineage()))
                        .toList());
    }

    /** The objects whose grants decide about a source, in whatever edition. */
    List<Heir> heirsOf(SourceId source) {
        return byLineage.get(source.lineage());
    }

    /** Puts the oldest restored copy in the place of each table and view that is gone. */
    Reading withCopies(Reading reading) {
        return new Reading(
                orCopy(reading.source()),
                reading.table(),
                reading.through().stream()
                        .map(view -> view.withId(orCopy(view.id())))
                        .collect(Collectors.toSet()),
                reading.place(),
                reading.readers());
    }

    private SourceId orCopy(SourceId source) {
        Rights.Identity copy = oldestCopies.get(source.lineage());
        return copy == null || byLineage.containsKey(source.lineage())
                ? source
                : new SourceId(copy.id().lineage(), source.edition());
    }

    Optional<Heir> named(String digest) {
        return Optional.ofNullable(byName.get(digest));
    }

    private void addStored(String key, Rights.Identity identity) {
        add(new Heir(new Securable.Table(Tables.nameOf(key)), identity.id()));
        for (String original : identity.originals()) {
            oldestCopies.merge(original, identity, (one, other) -> one.copy() <= other.copy() ? one : other);
        }
    }

    private void add(Heir heir) {
        byLineage.put(heir.id.lineage(), heir);
        byName.put(Readings.digest(heir.object.key()), heir);
    }
}
