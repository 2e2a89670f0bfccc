package dev.weft.sql.lake.parquet;

import com.google.common.reflect.Reflection;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.spi.Overlay;
import io.trino.filesystem.Location;
import io.trino.plugin.hive.HiveSplit;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.SourcePage;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Fails a scan whose file has been replaced since the statement listed it. Hive would read the new one, if that has the same length. */
final class UnreplacedReads {
    /** A listing on S3 can give a file's time more finely than a request for the file does. */
    private static final Duration ROUNDING = Duration.ofSeconds(1);

    private UnreplacedReads() {}

    static ConnectorPageSourceProvider of(LakeFolder folder, ConnectorPageSourceProvider reads) {
        return Reflection.newProxy(ConnectorPageSourceProvider.class, (_, method, arguments) -> {
            Object result = Overlay.call(reads, method, arguments);
            return result instanceof ConnectorPageSource source
                    ? checked(folder, (HiveSplit) arguments[2], source)
                    : result;
        });
    }

    /** No rows pass before all that was read for them has been checked, since a LIMIT may end the scan with them. */
    private static ConnectorPageSource checked(LakeFolder folder, HiveSplit part, ConnectorPageSource source) {
        var checkedBytes = new AtomicLong(-1);
        return Reflection.newProxy(ConnectorPageSource.class, (_, method, arguments) -> {
            Object result = Overlay.call(source, method, arguments);
            if (result instanceof SourcePage || (method.getName().equals("isFinished") && (boolean) result)) {
                long bytes = source.getCompletedBytes();
                if (checkedBytes.getAndSet(bytes) != bytes) {
                    requireUnchanged(folder, part);
                }
            }
            return result;
        });
    }

    private static void requireUnchanged(LakeFolder folder, HiveSplit part) {
        Instant modified = folder.reach(
                () -> folder.files().newInputFile(Location.of(part.getPath())).lastModified());
        long slackMillis = modified.equals(modified.truncatedTo(ChronoUnit.SECONDS)) ? ROUNDING.toMillis() : 0;
        if (Math.abs(modified.toEpochMilli() - part.getFileModifiedTime()) > slackMillis) {
            throw TableFiles.refusal(part.getPath() + " has been changed since it was listed; run the statement again");
        }
    }
}
