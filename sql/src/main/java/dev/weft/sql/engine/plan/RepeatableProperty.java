package dev.weft.sql.engine.plan;

import dev.weft.sql.extension.query.Query;
import io.trino.SystemSessionPropertiesProvider;
import io.trino.spi.session.PropertyMetadata;
import java.util.List;

public final class RepeatableProperty implements SystemSessionPropertiesProvider {
    @Override
    public List<PropertyMetadata<?>> getSessionProperties() {
        return List.of(PropertyMetadata.booleanProperty(
                Query.REPEATABLE,
                "Run queries as a model's source is run: with exact sums, ties broken, and chance refused",
                false,
                false));
    }
}
