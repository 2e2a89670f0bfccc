package dev.weft.sql.lake.iceberg;

import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.function.Supplier;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;

/** Iceberg fails with an internal error if a change does not fit the table that it now meets. That would count as a commit in doubt. */
final class OvertakenWrites {
    private OvertakenWrites() {}

    /** Runs a step that commits nothing, of a change that was made for this schema and format. */
    static Object prepare(
            Schema schema, int format, Supplier<TableMetadata> latest, ScopedValue.CallableOp<Object, Throwable> step)
            throws Throwable {
        try {
            return step.call();
        } catch (IllegalArgumentException | IllegalStateException | ClassCastException | ValidationException e) {
            TableMetadata now = latest.get();
            // The client of a service keeps the table that it knows when it finds another of that name.
            boolean isAnother = String.valueOf(e.getMessage()).startsWith("Table UUID does not match");
            if (!isAnother && now.formatVersion() == format && now.schema().sameSchema(schema)) {
                throw e;
            }
            throw new TrinoException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "The table was replaced or altered while the statement ran. Nothing was changed",
                    e);
        }
    }
}
