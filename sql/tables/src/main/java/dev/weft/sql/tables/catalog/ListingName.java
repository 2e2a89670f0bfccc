package dev.weft.sql.tables.catalog;

import io.trino.spi.connector.SchemaTableName;
import java.util.Optional;

/** A name such as {@code orders$files}, in its two parts. Neither the table nor such a listing need exist. */
public record ListingName(SchemaTableName table, String listing) {
    public static Optional<ListingName> parse(SchemaTableName name) {
        String text = name.getTableName();
        int mark = text.lastIndexOf('$');
        if (mark < 1) {
            return Optional.empty();
        }
        var table = new SchemaTableName(name.getSchemaName(), text.substring(0, mark));
        return Optional.of(new ListingName(table, text.substring(mark + 1)));
    }
}
