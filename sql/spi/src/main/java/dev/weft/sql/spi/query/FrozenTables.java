package dev.weft.sql.spi.query;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Some tables and views as they were at one moment. It is small, can be stored as JSON, and stays readable on any
 * gateway, even after the tables are dropped, for as long as a catalog entry names its {@link #roots}. Commit that
 * entry while the snapshot that it came from is still pinned.
 *
 * @param records the catalog's records, by key
 * @param versions each table's version, by {@code schema.table} or an attached one's whole name, for display
 * @param rows about how many rows all the tables have together
 * @param attached for each attached catalog that was read, its {@linkplain AttachedPins pins}. Those keep no file alive
 * @param roles those of the query's user, if it asks for them
 */
public record FrozenTables(
        Map<String, String> records,
        Map<String, Long> versions,
        long rows,
        List<String> roots,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Map<String, String>> attached,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> roles) {
    /** The function by which a query asks for its user's roles. */
    public static final String ROLES_FUNCTION = "current_groups";

    public static final FrozenTables NONE = new FrozenTables(Map.of(), Map.of(), 0, List.of());

    public FrozenTables {
        records = Collections.unmodifiableMap(new TreeMap<>(records));
        versions = Collections.unmodifiableMap(new TreeMap<>(versions));
        roots = List.copyOf(roots);
        roles = List.copyOf(Objects.requireNonNullElse(roles, List.of()));
        attached = Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(attached, Map.of())));
    }

    public FrozenTables(Map<String, String> records, Map<String, Long> versions, long rows, List<String> roots) {
        this(records, versions, rows, roots, Map.of(), List.of());
    }

    public FrozenTables withRoles(Collection<String> others) {
        return new FrozenTables(
                records,
                versions,
                rows,
                roots,
                attached,
                others.stream().sorted().toList());
    }
}
