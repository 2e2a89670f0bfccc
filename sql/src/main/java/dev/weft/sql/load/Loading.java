package dev.weft.sql.load;

import dev.weft.cluster.base.Loop;
import dev.weft.sql.access.Access;
import dev.weft.sql.extension.Extension;
import dev.weft.sql.extension.function.TableFunction;
import dev.weft.sql.extension.web.WebService;
import dev.weft.store.Store;
import java.util.List;

/** The cluster's half of {@code weft load}. */
public final class Loading implements Extension, AutoCloseable {
    private final Store store;
    private final Uploads uploads;
    private final Loop janitor;

    public Loading(Store store, Access access) {
        this.store = store;
        uploads = new Uploads(store, access);
        janitor = Loop.start("upload-janitor", () -> Uploads.IDLE_MAX.dividedBy(4), uploads::dropAbandoned);
    }

    @Override
    public List<TableFunction> tableFunctions() {
        return List.of(new ReadCsv(store, uploads), new ReadParquet(store, uploads));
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
