package dev.weft.sql.tables.connector.scope;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.tables.catalog.HistoryHorizon;
import dev.weft.sql.tables.catalog.ListingName;
import dev.weft.sql.tables.catalog.PastVersion;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableHistory;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.store.Store;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The tables {@code t$versions} and {@code t$files}, which describe a stored table {@code t}. */
public record TableListings(Catalog catalog, Store store, ManifestTree manifests, Duration retention) {
    private static final int FILES_MAX = 100_000;
    private static final List<ColumnMetadata> VERSIONS = List.of(
            new ColumnMetadata("version", BIGINT),
            new ColumnMetadata("committed_at", TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("operation", VARCHAR),
            new ColumnMetadata("row_count", BIGINT),
            new ColumnMetadata("file_count", BIGINT),
            new ColumnMetadata("bytes", BIGINT));
    private static final List<ColumnMetadata> FILES = List.of(
            new ColumnMetadata("file", VARCHAR),
            new ColumnMetadata("bucket", INTEGER),
            new ColumnMetadata("row_count", BIGINT),
            new ColumnMetadata("bytes", BIGINT),
            new ColumnMetadata("nodes", new ArrayType(VARCHAR)),
            new ColumnMetadata("writes", INTEGER),
            new ColumnMetadata("deleted_rows", BIGINT));

    /** A table's history as a statement may read it. The query of a job goes on reading a version whose time is up. */
    TableHistory history(ConnectorScope scope, Relation.Table table) {
        scope.keepFilesOf(TableHistory.pagesKey(table));
        HistoryHorizon horizon =
                scope.isInternal() ? HistoryHorizon.ALL : HistoryHorizon.of(table, scope.snapshot(), retention);
        return new TableHistory(store, scope.snapshot(), table, horizon);
    }

    Optional<ProvidedTable> find(ConnectorScope scope, ResolvedTable.Stored stored, String suffix) {
        return switch (suffix) {
            case ListingName.VERSIONS -> {
                TableHistory history = history(scope, stored.table());
                yield Optional.of(new ProvidedTable.Computed(VERSIONS, _ -> versions(history)));
            }
            case ListingName.FILES -> {
                if (stored.version().files() > FILES_MAX) {
                    throw new TrinoException(
                            NOT_SUPPORTED,
                            "Table '%s' has more than %d files, which is too many to list"
                                    .formatted(stored.name(), FILES_MAX));
                }
                yield Optional.of(new ProvidedTable.Computed(FILES, _ -> files(stored.version())));
            }
            default -> Optional.empty();
        };
    }

    private static List<List<Object>> versions(TableHistory history) {
        return Stream.concat(
                        history.kept().map(PastVersion::version),
                        Stream.of(history.table().current()))
                .map(version -> List.<Object>of(
                        version.number(),
                        version.committedAt(),
                        version.operation().name(),
                        version.rows(),
                        version.files(),
                        version.bytes()))
                .toList();
    }

    private List<List<Object>> files(TableVersion version) {
        return manifests.files(version.roots()).stream(_ -> true)
                .map(file -> Arrays.<Object>asList(
                        file.ref().toString(),
                        file.firstBucket() == file.lastBucket() ? file.firstBucket() : null,
                        file.tree().rows(),
                        file.tree().bytes(),
                        store.liveHolders(file.ref()).stream()
                                .map(Member::id)
                                .sorted()
                                .toList(),
                        file.origin().writes(),
                        file.deleted().count()))
                .toList();
    }
}
