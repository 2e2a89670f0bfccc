package dev.weft.server.shell;

import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.jdbc.$internal.client.ClientTypeSignature;
import java.sql.ResultSetMetaData;
import java.util.List;
import java.util.Set;

/** The type of a result's column, with the types of its elements, its keys and values, or its fields. */
record ClientType(String name, List<ClientType> parts) {
    private static final Set<String> CONTAINERS = Set.of("array", "map", "row");

    /** JDBC offers only a type's text, which cannot be parsed since it does not quote the names of fields. */
    static List<ClientType> ofColumns(ResultSetMetaData result) {
        return PrivateField.<List<?>>read(result, "columnInfo").stream()
                .map(column -> of(PrivateField.read(column, "columnTypeSignature")))
                .toList();
    }

    private static ClientType of(ClientTypeSignature type) {
        return new ClientType(
                type.getRawType(),
                CONTAINERS.contains(type.getRawType())
                        ? type.getArguments().stream()
                                .map(part -> of(part.getTypeSignature()))
                                .toList()
                        : List.of());
    }

    /** Some types without parts are sent as lists or objects all the same. */
    ClientType part(int index) {
        return parts.isEmpty() ? this : parts.get(index);
    }

    boolean isExactNumber() {
        return name.equals("decimal") || name.equals("number");
    }

    boolean holdsTimes() {
        return name.equals("date") || name.startsWith("time") || parts.stream().anyMatch(ClientType::holdsTimes);
    }

    /** The server writes keys as text, and the driver takes those of these types for Base64. */
    boolean hasUnreadableKeys() {
        return name.equals("map")
                && (CONTAINERS.contains(part(0).name) || part(0).name.equals("number"));
    }

    boolean holdsUnreadableKeys() {
        return hasUnreadableKeys() || parts.stream().anyMatch(ClientType::holdsUnreadableKeys);
    }
}
