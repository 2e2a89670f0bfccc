package dev.weft.sql.trino.command;

import io.trino.FullConnectorSession;
import io.trino.SystemSessionPropertiesProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.session.PropertyMetadata;
import java.util.List;

/**
 * Lets a JDBC program send any command with {@code executeUpdate}. The driver takes a statement either for a query or for an
 * update, by what the gateway answers, and never says which its caller expects. So the connection has to.
 */
public final class UpdatesProperty implements SystemSessionPropertiesProvider {
    public static final String NAME = "training_as_updates";

    static boolean isSetIn(ConnectorSession session) {
        return ((FullConnectorSession) session).getSession().getSystemProperty(NAME, Boolean.class);
    }

    @Override
    public List<PropertyMetadata<?>> getSessionProperties() {
        return List.of(PropertyMetadata.booleanProperty(
                NAME,
                "Answer CREATE MODEL, TRAIN and STOP TRAINING as updates, which JDBC's executeUpdate accepts",
                false,
                false));
    }
}
