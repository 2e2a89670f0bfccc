package dev.weft.sql.lake;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.tables.attached.TablePointers;
import dev.weft.testkit.MemoryCatalog;
import java.lang.reflect.InvocationHandler;

/** One cluster's pointers, as two gateways see them. The catalog applies each commit of the second, which never hears so. */
public record UnheardCatalog(TablePointers heard, TablePointers unheard) {
    public static UnheardCatalog create() {
        var catalog = new MemoryCatalog();
        Catalog silent = Reflection.newProxy(Catalog.class, (proxy, method, arguments) -> {
            if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
            }
            Object answer = Overlay.call(catalog, method, arguments);
            if (method.getName().equals("commit")) {
                throw new CatalogUnavailable("The answer was lost");
            }
            return answer;
        });
        return new UnheardCatalog(
                new TablePointers(catalog, "cluster", _ -> {}), new TablePointers(silent, "cluster", _ -> {}));
    }
}
