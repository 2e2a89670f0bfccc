package dev.weft.sql.lake.parquet;

import com.google.common.base.Suppliers;
import com.google.common.reflect.Reflection;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.spi.Overlay;
import io.trino.filesystem.Location;
import io.trino.plugin.hive.HiveSplit;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;

/** Fails a scan whose file has been replaced since the statement listed it. Hive would read the new one, if that has the same length. */
final class UnreplacedReads {
    /** A listing on S3 can give a file's time more finely than a request for the file does. */
    private static final Duration ROUNDING = Duration.ofSeconds(1);

    private UnreplacedReads() {}

    static ConnectorPageSourceProvider of(LakeFolder folder, ConnectorPageSourceProvider reads) {
        return Reflection.newProxy(ConnectorPageSourceProvider.class, (_, method, arguments) -> {
            Object result = Overlay.call(reads, method, arguments);
            return result instanceof ConnectorPageSource source
                    ? checkedAtItsEnd(folder, (HiveSplit) arguments[2], source)
                    : result;
        });
    }

    private static ConnectorPageSource checkedAtItsEnd(LakeFolder folder, HiveSplit part, ConnectorPageSource source) {
        Supplier<Instant> modified = Suppliers.memoize(() -> folder.reach(
                () -> folder.files().newInputFile(Location.of(part.getPath())).lastModified()));
        Instant listed = Instant.ofEpochMilli(part.getFileModifiedTime());
        return Reflection.newProxy(ConnectorPageSource.class, (_, method, arguments) -> {
            Object result = Overlay.call(source, method, arguments);
            if (method.getName().equals("isFinished")
                    && (boolean) result
                    && Duration.between(listed, modified.get()).abs().compareTo(ROUNDING) > 0) {
                throw TableFiles.refusal(
                        part.getPath() + " has been changed since it was listed; run the statement again");
            }
            return result;
        });
    }
}
