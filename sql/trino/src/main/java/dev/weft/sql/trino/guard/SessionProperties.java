package dev.weft.sql.trino.guard;

import static io.trino.spi.StandardErrorCode.INVALID_SESSION_PROPERTY;

import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.query.ResultEncoding;
import dev.weft.sql.trino.command.UpdatesProperty;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.metadata.SessionPropertyManager;
import io.trino.spi.TrinoException;
import io.trino.spi.session.PropertyMetadata;
import java.util.Map;
import java.util.Set;

/**
 * Narrows Trino's two hundred session properties to those with which no user can harm a node or see through a view. Every
 * way of setting a property ends in its decoder, so the rule lies there, and it holds for administrators too.
 */
public final class SessionProperties {
    public static final String RESULT_SHARING = "result_sharing";

    /** Any value of these is safe. The limits among them can only be lowered. */
    private static final Set<String> FREE = Set.of(
            ResultEncoding.PROPERTY,
            InternalQuery.REPEATABLE,
            UpdatesProperty.NAME,
            RESULT_SHARING,
            // SET TIME ZONE sets this one.
            "time_zone_id",
            "small_queries_on_gateway",
            "join_distribution_type",
            "join_reordering_strategy",
            "distinct_aggregations_strategy",
            "enable_dynamic_filtering",
            "spill_enabled",
            "scale_writers",
            "retry_policy",
            "query_max_run_time",
            "query_max_execution_time",
            "query_max_cpu_time",
            "query_max_memory_per_node");

    /** These are whole numbers, from 1 up to the given one. */
    private static final Map<String, Integer> BOUNDED = Map.of(
            "task_concurrency",
            16,
            InternalQuery.JOINING_NODES,
            InternalQuery.JOINING_NODES_USUAL,
            "max_recursion_depth",
            32);

    private static final PrivateField<Map<String, PropertyMetadata<?>>> PROPERTIES =
            PrivateField.of(SessionPropertyManager.class, "systemSessionProperties");

    private SessionProperties() {}

    public static void restrict(SessionPropertyManager manager) {
        PROPERTIES.get(manager).replaceAll((_, property) -> restricted(property));
    }

    private static <T> PropertyMetadata<T> restricted(PropertyMetadata<T> property) {
        String name = property.getName();
        if (FREE.contains(name)) {
            return property;
        }
        Integer highest = BOUNDED.get(name);
        return new PropertyMetadata<>(
                name,
                property.getDescription(),
                property.getSqlType(),
                property.getJavaType(),
                property.getDefaultValue(),
                highest == null,
                value -> {
                    if (highest == null) {
                        throw refusal(name + " cannot be set; SHOW SESSION lists the properties that can");
                    }
                    if (!(value instanceof Number number) || number.longValue() < 1 || number.longValue() > highest) {
                        throw refusal("%s must be between 1 and %d".formatted(name, highest));
                    }
                    return property.decode(value);
                },
                property::encode);
    }

    private static TrinoException refusal(String reason) {
        return new TrinoException(INVALID_SESSION_PROPERTY, "The session property " + reason);
    }
}
