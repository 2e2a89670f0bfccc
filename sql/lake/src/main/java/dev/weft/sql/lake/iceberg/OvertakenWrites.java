package dev.weft.sql.lake.iceberg;

import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;

/** Iceberg fails with an internal error if a change does not fit the table that it now meets. That would count as a commit in doubt. */
final class OvertakenWrites {
    private OvertakenWrites() {}

    /** The version of a table that a change was made for. */
    record Basis(Schema schema, int format, Set<Integer> partitionings, OptionalLong snapshot) {
        static Basis of(TableMetadata table) {
            Snapshot current = table.currentSnapshot();
            return new Basis(
                    table.schema(),
                    table.formatVersion(),
                    table.specsById().keySet(),
                    current == null ? OptionalLong.empty() : OptionalLong.of(current.snapshotId()));
        }

        static Basis of(IcebergTableHandle scan) {
            return new Basis(
                    SchemaParser.fromJson(scan.getTableSchemaJson()),
                    scan.getFormatVersion(),
                    scan.getPartitionSpecJsons().keySet(),
                    scan.getSnapshotId());
        }

        private boolean hasShapeOf(Basis other) {
            return format == other.format && schema.sameSchema(other.schema);
        }

        private boolean hasFilesOf(Basis other) {
            return partitionings.equals(other.partitionings) && snapshot.equals(other.snapshot);
        }
    }

    /** Runs a step that commits nothing. */
    static Object prepare(Basis basis, Supplier<TableMetadata> latest, ScopedValue.CallableOp<Object, Throwable> step)
            throws Throwable {
        try {
            return step.call();
        } catch (IllegalArgumentException
                | IllegalStateException
                | ClassCastException
                | NullPointerException
                | ValidationException e) {
            Basis now = Basis.of(latest.get());
            // The client of a service keeps the table that it knows when it finds another of that name.
            boolean isAnother = String.valueOf(e.getMessage()).startsWith("Table UUID does not match");
            // What Iceberg's own validation says of other writers' files is worth passing on.
            if (!isAnother && now.hasShapeOf(basis) && (now.hasFilesOf(basis) || e instanceof ValidationException)) {
                throw e;
            }
            throw new TrinoException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "The table was replaced or altered while the statement ran. Nothing was changed",
                    e);
        }
    }
}
