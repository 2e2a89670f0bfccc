package dev.weft.sql.lake;

import dev.weft.sql.lake.iceberg.IcebergFactory;
import dev.weft.sql.lake.parquet.ParquetFactory;
import dev.weft.sql.tables.attached.TablePointers;
import io.trino.plugin.iceberg.IcebergPlugin;
import io.trino.spi.Plugin;
import io.trino.spi.connector.ConnectorFactory;
import java.util.List;
import java.util.Set;

/** The way into this module, which the engine finds by its name. */
public record LakePlugin(TablePointers pointers) implements Plugin {
    @Override
    public Set<Class<?>> getFunctions() {
        return new IcebergPlugin().getFunctions();
    }

    @Override
    public Iterable<ConnectorFactory> getConnectorFactories() {
        return List.of(
                new UnansweredCommits(new IcebergFactory(pointers)),
                new UnansweredCommits(new ParquetFactory(pointers)));
    }
}
