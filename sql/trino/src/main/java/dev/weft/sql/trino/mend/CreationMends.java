package dev.weft.sql.trino.mend;

import com.google.common.collect.Maps;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.tables.attached.AttachedCatalog;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/** A table that is made {@code LIKE} another inherits its folders with its properties, and no check of rights sees them. */
public final class CreationMends {
    private CreationMends() {}

    @Fault(
            is =
                    "`LIKE ... INCLUDING PROPERTIES` puts a table into the other's folders, past the check of who may choose them",
            cure = "Those are not inherited",
            test = "`IcebergFiltersTest`")
    @Mend("execution/CreateTableTask.combineProperties")
    public static Object properties(MethodHandle original, Object named, Object own, Map<String, Object> inherited)
            throws Throwable {
        return original.invoke(named, own, Maps.filterKeys(inherited, key -> !AttachedCatalog.PLACES.contains(key)));
    }
}
