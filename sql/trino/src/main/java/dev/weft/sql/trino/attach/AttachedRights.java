package dev.weft.sql.trino.attach;

import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.access.RightsMetadata;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SchemaTableName;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers the questions about rights to an attached catalog, of which its connector knows nothing. */
record AttachedRights(String catalogName, ConnectorMetadata connector, Access access) implements RightsMetadata {
    private static final Set<String> QUESTIONS = Stream.of(RightsMetadata.class.getDeclaredMethods())
            .map(Method::getName)
            .collect(Collectors.toSet());

    static boolean answers(Method method) {
        return QUESTIONS.contains(method.getName());
    }

    @Override
    public Permissions permissions(ConnectorSession session) {
        return access.permissions(session.getUser());
    }

    @Override
    public List<SchemaTableName> listTables(ConnectorSession session, Optional<String> schema) {
        return connector.listTables(session, schema);
    }
}
