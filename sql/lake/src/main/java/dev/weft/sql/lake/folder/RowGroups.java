package dev.weft.sql.lake.folder;

import io.trino.spi.connector.ConnectorPageSource;
import java.io.IOException;

/** Asks a connector which row groups of a file it skips, since only it knows all that it filters by. */
public final class RowGroups {
    private RowGroups() {}

    /** @param rowGroup is the connector's reader of that one alone. Its columns are decoded only on demand, so none is here. */
    public static boolean isSkipped(ConnectorPageSource rowGroup) throws IOException {
        try (rowGroup) {
            return rowGroup.getNextSourcePage() == null && rowGroup.isFinished();
        }
    }
}
