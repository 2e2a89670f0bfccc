package dev.weft.sql.trino.shortcut.share;

import dev.weft.sql.trino.guard.SessionProperties;
import dev.weft.sql.trino.shortcut.statement.Asker;
import io.trino.SystemSessionPropertiesProvider;
import io.trino.spi.session.PropertyMetadata;
import java.util.List;

/** The session property with which a client has each of its statements computed anew. */
public final class SharingProperty implements SystemSessionPropertiesProvider {
    @Override
    public List<PropertyMetadata<?>> getSessionProperties() {
        return List.of(PropertyMetadata.booleanProperty(
                SessionProperties.RESULT_SHARING,
                "Take the result of an equal statement over the same versions of its tables",
                true,
                false));
    }

    /** A statement with limits of its own must not wait for another, and an unload's files are not worth keeping. */
    static boolean allows(Asker asker) {
        return asker.wantsSharing()
                && asker.session().getSystemProperties().keySet().stream()
                        .noneMatch(name -> name.startsWith("query_max_") || name.equals("unload_format"));
    }
}
