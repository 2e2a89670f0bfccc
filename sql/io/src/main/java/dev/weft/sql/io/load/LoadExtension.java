package dev.weft.sql.io.load;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.web.WebService;
import dev.weft.sql.tables.access.Access;
import dev.weft.store.Store;
import java.util.List;

/** The cluster's half of {@code weft load}. */
public final class LoadExtension implements Extension, AutoCloseable {
    private final Store store;
    private final Uploads uploads;
    private final BackgroundLoop janitor;

    public LoadExtension(Store store, Access access) {
        this.store = store;
        uploads = new Uploads(store, access);
        janitor = BackgroundLoop.start("upload-janitor", () -> Uploads.IDLE_MAX.dividedBy(4), uploads::dropAbandoned);
    }

    @Override
    public List<TableFunction<?>> tableFunctions() {
        return List.of(new ReadText(store, uploads), new ReadParquet(store, uploads));
    }

    @Override
    public List<WebService> webServices() {
        return List.of(uploads);
    }

    @Override
    public void close() {
        janitor.close();
    }
}
