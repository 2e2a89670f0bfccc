package dev.weft.sql.lake.iceberg;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import dev.weft.sql.lake.folder.PinnedFile;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.spi.query.AttachedPins;
import io.airlift.slice.Slice;
import io.trino.plugin.iceberg.CorruptedIcebergTableHandle;
import io.trino.plugin.iceberg.IcebergInputInfo;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.PointerType;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.BigintType;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Gives a model's query each table at its pinned snapshot, and with the columns that it had then. */
record PinnedSnapshots(ConnectorMetadata present, BiFunction<ConnectorSession, SchemaTableName, SnapshotFiles> versions)
        implements ConnectorMetadata {
    /**
     * A table at one moment. The snapshot's own schema will not do, since columns change without a new snapshot.
     *
     * @param snapshot empty if nothing was ever written to the table
     * @param files of the snapshot. Earlier releases pinned none
     */
    record Pin(
            OptionalLong snapshot,
            String schema,
            Optional<String> nameMapping,
            long rows,
            Optional<List<PinnedFile>> files)
            implements AttachedPins.Pin {
        @Override
        public long version() {
            return snapshot.orElse(0);
        }
    }

    /** @param versions gives a table's current one */
    static ConnectorMetadata over(
            ConnectorMetadata present, BiFunction<ConnectorSession, SchemaTableName, SnapshotFiles> versions) {
        return Overlay.of(ConnectorMetadata.class, present, new PinnedSnapshots(present, versions));
    }

    @Override
    public @Nullable ConnectorTableHandle getTableHandle(
            ConnectorSession session,
            SchemaTableName name,
            Optional<ConnectorTableVersion> start,
            Optional<ConnectorTableVersion> end) {
        if (AttachedPins.current().isEmpty() || start.isPresent()) {
            return present.getTableHandle(session, name, start, end);
        }
        AttachedPins.OfCatalog pins = AttachedPins.current().orElseThrow();
        IcebergTableHandle latest = find(session, name, Optional.empty()).orElse(null);
        if (latest == null) {
            return null;
        }
        Pin pin = pins.table(
                name,
                end.map(PinnedSnapshots::textOf).orElse(""),
                Pin.class,
                () -> pinOf(session, name, find(session, name, end).orElseThrow()));
        if (pin.snapshot().isPresent() && !hasSnapshot(session, name, pin.version())) {
            throw pins.broken(name, "its snapshot %d has expired, or the table was replaced".formatted(pin.version()));
        }
        pins.identify(
                name,
                () -> Strings.nullToEmpty(versions.apply(session, name).table().uuid()));
        pin.files().ifPresent(files -> {
            SnapshotFiles stored = versions.apply(session, name);
            pins.checkAfterwards(() -> stored.firstChanged(files).ifPresent(file -> {
                throw pins.broken(name, "its file %s has been changed".formatted(file));
            }));
        });
        pins.tellVersionsBy(table -> ((IcebergTableHandle) table).getSnapshotId());
        return at(pin, latest);
    }

    private Optional<IcebergTableHandle> find(
            ConnectorSession session, SchemaTableName name, Optional<ConnectorTableVersion> version) {
        ConnectorTableHandle table = present.getTableHandle(session, name, Optional.empty(), version);
        if (table instanceof CorruptedIcebergTableHandle damaged) {
            throw damaged.createException();
        }
        return Optional.ofNullable((IcebergTableHandle) table);
    }

    private boolean hasSnapshot(ConnectorSession session, SchemaTableName name, long id) {
        try {
            return find(
                            session,
                            name,
                            Optional.of(new ConnectorTableVersion(PointerType.TARGET_ID, BigintType.BIGINT, id)))
                    .isPresent();
        } catch (TrinoException e) {
            if (e.getErrorCode().equals(StandardErrorCode.INVALID_ARGUMENTS.toErrorCode())) {
                return false;
            }
            throw e;
        }
    }

    private Pin pinOf(ConnectorSession session, SchemaTableName name, IcebergTableHandle table) {
        long rows = present.getInfo(session, table)
                .flatMap(info -> ((IcebergInputInfo) info).totalRecords())
                .map(Longs::tryParse)
                .orElse(0L);
        Optional<List<PinnedFile>> files = table.getSnapshotId().stream()
                .mapToObj(snapshot -> versions.apply(session, name).pin(snapshot))
                .findFirst();
        return new Pin(table.getSnapshotId(), table.getTableSchemaJson(), table.getNameMappingJson(), rows, files);
    }

    private static String textOf(ConnectorTableVersion version) {
        return version.getVersionType() + " "
                + (version.getVersion() instanceof Slice name ? name.toStringUtf8() : version.getVersion());
    }

    private static IcebergTableHandle at(Pin pin, IcebergTableHandle latest) {
        return new IcebergTableHandle(
                latest.getSchemaName(),
                latest.getTableName(),
                latest.getTableType(),
                pin.snapshot(),
                pin.schema(),
                OptionalInt.empty(),
                latest.getPartitionSpecJsons(),
                latest.getFormatVersion(),
                TupleDomain.all(),
                TupleDomain.all(),
                OptionalLong.empty(),
                Set.of(),
                pin.nameMapping(),
                latest.getTableLocation(),
                latest.getStorageProperties(),
                Optional.empty(),
                false,
                Optional.empty(),
                Set.of(),
                latest.getForAnalyze());
    }
}
