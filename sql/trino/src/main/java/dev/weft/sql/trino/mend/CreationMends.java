package dev.weft.sql.trino.mend;

import com.google.common.collect.Maps;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.Set;

/** A table that is made {@code LIKE} another inherits its folders with its properties, and no check of rights sees them. */
public final class CreationMends {
    private static final Set<String> PLACES = Set.of("location", "data_location");

    private CreationMends() {}

    @Fault(
            is =
                    "`LIKE ... INCLUDING PROPERTIES` puts a table into the other's folders, past the check of who may choose them",
            cure = "Those are not inherited",
            test = "`IcebergFiltersTest`")
    @Mend("execution/CreateTableTask.combineProperties")
    public static Object properties(MethodHandle original, Object named, Object own, Map<String, Object> inherited)
            throws Throwable {
        return original.invoke(named, own, Maps.filterKeys(inherited, key -> !PLACES.contains(key)));
    }
}
