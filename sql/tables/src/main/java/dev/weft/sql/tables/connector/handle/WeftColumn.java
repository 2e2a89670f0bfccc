package dev.weft.sql.tables.connector.handle;

import dev.weft.sql.tables.parquet.CutTimes;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.read.VectorStubs;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.type.Type;
import java.util.Optional;

/** A column of a stored or a provided table. A provided column's field is its name. */
public record WeftColumn(String name, String field, Type type, CutTimes cutTimes) implements ColumnHandle {
    public WeftColumn(String name, String field, Type type) {
        this(name, field, type, CutTimes.NEVER_WIDENED);
    }

    public FileColumn inFile() {
        return new FileColumn(field, type, cutTimes, false);
    }

    /** The column of stubs that can stand in for this one, if this is a stored column of vectors. */
    public Optional<WeftColumn> stubs() {
        return Optional.of(inFile())
                .filter(FileColumn::isVector)
                .map(VectorStubs::standingFor)
                .map(stubs -> new WeftColumn(name + "$stub", stubs.field(), stubs.type()));
    }

    @Override
    public String toString() {
        return name + ":" + type.getDisplayName();
    }
}
