package dev.weft.sql.tables.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.sql.tables.parquet.CutTimes;
import io.trino.spi.type.Type;
import java.util.Optional;

/**
 * A column of a stored table.
 *
 * @param field its name in files and manifests, which survives renaming and is never used again
 * @param type as Trino identifies it
 * @param cutTimes is present once it has been widened
 * @param bloomFilter whether new files get Bloom filters of its values
 */
public record TableColumn(
        String name,
        String field,
        String type,
        boolean nullable,
        Optional<String> comment,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<CutTimes> cutTimes,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean bloomFilter) {
    public TableColumn(String name, String field, String type, boolean nullable, Optional<String> comment) {
        this(name, field, type, nullable, comment, Optional.empty(), false);
    }

    public TableColumn named(String newName) {
        return new TableColumn(newName, field, type, nullable, comment, cutTimes, bloomFilter);
    }

    public TableColumn widened(Type from, Type to) {
        return new TableColumn(
                name,
                field,
                to.getTypeId().getId(),
                nullable,
                comment,
                cutTimes.or(() -> Optional.of(new CutTimes(CutTimes.lengthsIn(from)))),
                bloomFilter);
    }

    public TableColumn allowingNull() {
        return new TableColumn(name, field, type, true, comment, cutTimes, bloomFilter);
    }

    public TableColumn withBloomFilter(boolean wanted) {
        return new TableColumn(name, field, type, nullable, comment, cutTimes, wanted);
    }

    public TableColumn withComment(Optional<String> newComment) {
        return new TableColumn(name, field, type, nullable, newComment, cutTimes, bloomFilter);
    }
}
