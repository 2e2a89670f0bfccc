package dev.weft.sql.tables.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries.Description;
import dev.weft.sql.spi.query.InternalQueries.TableUse;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.source.Reading;
import dev.weft.training.source.SourceId;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.SchemaTableName;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the {@link Reading}s of a query. */
public final class Readings {
    static final String OWN_CATALOG = "weft";

    private static final Set<String> OF_THE_READER = Set.of("current_user", FrozenTables.ROLES_FUNCTION);
    private static final int DIGEST_CHARS = 32;

    private Readings() {}

    /** @param snapshot at which the query was analysed */
    public static Set<Reading> of(Description query, Snapshot snapshot) {
        Set<Reading> readings = new LinkedHashSet<>();
        for (TableUse use : query.uses()) {
            Set<Reading.View> through = viewsAround(use, snapshot);
            SchemaTableName name = use.name().getSchemaTableName();
            if (isStored(use.name())) {
                readings.add(ofStored(snapshot, name, through));
            }
            AttachedCatalog.find(snapshot, use.name().getCatalogName())
                    .map(catalog -> new SourceId(idOf(catalog).lineage(), digest(use.mark())))
                    .ifPresent(id -> readings.add(
                            new Reading(id, Optional.of(quoted(name)), through, Optional.empty(), Set.of())));
        }
        // Another user who runs such a query may get other rows.
        if (query.functions().stream().anyMatch(function -> OF_THE_READER.contains(function.name()))) {
            readings.add(Reading.UNIDENTIFIED);
        }
        return readings;
    }

    private static Set<Reading.View> viewsAround(TableUse use, Snapshot snapshot) {
        Set<Reading.View> views = new LinkedHashSet<>();
        for (CatalogSchemaTableName name : use.views()) {
            String key = Tables.key(name.getSchemaTableName());
            Tables.view(snapshot, name.getSchemaTableName())
                    .filter(_ -> isStored(name))
                    .ifPresent(view -> views.add(through(idOf(snapshot, key), key, view)));
        }
        return views;
    }

    static Reading.View through(SourceId id, String key, Relation.View view) {
        Optional<String> definer = view.decoded().getOwner().map(Accounts::userOf);
        return new Reading.View(id, definer.map(_ -> digest(key)), definer.map(Readings::digest));
    }

    /** The reading of a stored table or view, by itself. */
    static Reading ofStored(Snapshot snapshot, SchemaTableName name, Set<Reading.View> through) {
        String key = Tables.key(name);
        List<String> owners = Stream.of(key, Tables.schemaKey(name.getSchemaName()))
                .flatMap(object -> Rights.of(snapshot, object).owner().stream())
                .map(owner -> markOf(Accounts.userOf(owner), Accounts.idOf(snapshot, owner)))
                .distinct()
                .toList();
        SourceId id = idOf(snapshot, key);
        return new Reading(
                id,
                Optional.empty(),
                through,
                Optional.of(new Reading.Place(digest(key), owners)).filter(_ -> !id.equals(SourceId.NOTHING)),
                Set.of());
    }

    static String markOf(String account, String id) {
        return digest(account + " " + id);
    }

    static boolean isStored(CatalogSchemaTableName name) {
        return name.getCatalogName().equals(OWN_CATALOG);
    }

    static SourceId idOf(Snapshot snapshot, String relationKey) {
        return Rights.of(snapshot, relationKey)
                .identity()
                .map(Rights.Identity::id)
                .orElse(SourceId.NOTHING);
    }

    static SourceId idOf(AttachedCatalog catalog) {
        return new SourceId(digest(catalog.place()), "");
    }

    static String quoted(SchemaTableName name) {
        return quoted(name.getSchemaName()) + "." + quoted(name.getTableName());
    }

    static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    static String digest(String text) {
        return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, DIGEST_CHARS);
    }
}
