package dev.weft.sql.trino.plan;

import dev.weft.sql.spi.query.InternalQuery;
import io.trino.SystemSessionPropertiesProvider;
import io.trino.spi.session.PropertyMetadata;
import java.util.List;

public final class RepeatableProperty implements SystemSessionPropertiesProvider {
    @Override
    public List<PropertyMetadata<?>> getSessionProperties() {
        // This gives a query the same rows every time. It is off because it refuses random() and its like, and adds
        // exact sums and sorts. Set it to see the rows that a model's source gives. See journal/feed.md and
        // journal/equal-values.md.
        return List.of(PropertyMetadata.booleanProperty(
                InternalQuery.REPEATABLE,
                "Run queries as a model's source is run: with exact sums, ties broken, and chance refused",
                false,
                false));
    }
}
