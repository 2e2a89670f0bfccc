package dev.weft.sql.trino.command;

import io.trino.FullConnectorSession;
import io.trino.Session;
import io.trino.SystemSessionPropertiesProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.session.PropertyMetadata;
import java.util.List;

/**
 * Whether the commands that change something are answered as updates, which have no rows. The JDBC driver takes a statement
 * either for a query or for an update by what the gateway answers, never says which its caller expects, and throws after the
 * statement has run if that was the other. Tools send DDL with {@code executeUpdate}, so for that driver updates are the default.
 */
public final class UpdatesProperty implements SystemSessionPropertiesProvider {
    public static final String NAME = "training_as_updates";

    private static final String JDBC_DRIVER = "Trino JDBC Driver";

    static boolean isSetIn(ConnectorSession session) {
        Session full = ((FullConnectorSession) session).getSession();
        return full.getSystemProperties().containsKey(NAME)
                ? full.getSystemProperty(NAME, Boolean.class)
                : full.getUserAgent().orElse("").startsWith(JDBC_DRIVER);
    }

    @Override
    public List<PropertyMetadata<?>> getSessionProperties() {
        // The gain is that executeUpdate works, and is not one of speed. It is off for other clients because an update
        // has no rows, so they would lose the result and its warnings. Set it for a client that, like JDBC's driver,
        // expects no rows from DDL. See journal/published-versions.md, and
        // journal/bugs/jdbc-update-failed-after-training.md for the driver's default.
        return List.of(PropertyMetadata.booleanProperty(
                NAME,
                "Answer CREATE MODEL, TRAIN and STOP TRAINING as updates, which JDBC's executeUpdate accepts. For that driver it is true unless set",
                false,
                false));
    }
}
