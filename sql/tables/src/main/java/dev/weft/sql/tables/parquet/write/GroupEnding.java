package dev.weft.sql.tables.parquet.write;

import com.google.common.base.Throwables;
import io.trino.parquet.writer.ColumnWriter;
import io.trino.parquet.writer.ParquetWriter;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.List;

/** Ends a row group of Trino's writer, which offers no way to do that before the group is full. */
final class GroupEnding {
    private static final VarHandle ROWS;
    private static final VarHandle COLUMNS;
    private static final MethodHandle FLUSH;
    private static final MethodHandle BEGIN;
    private static final MethodHandle ESTIMATE;

    static {
        try {
            var lookup = MethodHandles.privateLookupIn(ParquetWriter.class, MethodHandles.lookup());
            var action = MethodType.methodType(void.class);
            ROWS = lookup.findVarHandle(ParquetWriter.class, "rows", int.class);
            COLUMNS = lookup.findVarHandle(ParquetWriter.class, "columnWriters", List.class);
            FLUSH = lookup.findVirtual(ParquetWriter.class, "flush", action);
            BEGIN = lookup.findVirtual(ParquetWriter.class, "initColumnWriters", action);
            ESTIMATE = lookup.findVirtual(ParquetWriter.class, "updateEstimatedBufferedBytes", action);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Trino's Parquet writer has changed", e);
        }
    }

    private GroupEnding() {}

    static int rowsInOpenGroup(ParquetWriter writer) {
        return (int) ROWS.get(writer);
    }

    static void end(ParquetWriter writer) throws IOException {
        ((List<?>) COLUMNS.get(writer)).forEach(column -> ((ColumnWriter) column).close());
        try {
            FLUSH.invokeExact(writer);
            BEGIN.invokeExact(writer);
            ROWS.set(writer, 0);
            ESTIMATE.invokeExact(writer);
        } catch (Throwable e) {
            Throwables.throwIfInstanceOf(e, IOException.class);
            Throwables.throwIfUnchecked(e);
            throw new IllegalStateException(e);
        }
    }
}
