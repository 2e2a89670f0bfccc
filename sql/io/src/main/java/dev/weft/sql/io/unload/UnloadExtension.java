package dev.weft.sql.io.unload;

import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.function.TableFunction;
import java.util.List;

/** The cluster's half of {@code weft unload}. */
public final class UnloadExtension implements Extension {
    @Override
    public List<TableFunction<?>> tableFunctions() {
        return List.of(new EncodeRows());
    }
}
