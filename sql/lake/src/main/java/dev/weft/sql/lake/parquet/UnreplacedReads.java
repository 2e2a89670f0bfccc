package dev.weft.sql.lake.parquet;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.sql.lake.folder.ChangeTags;
import dev.weft.sql.lake.folder.EntityTags;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.spi.Overlay;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.plugin.hive.HiveSplit;
import io.trino.plugin.hive.Schema;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.SourcePage;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Fails a scan whose file has been replaced since the statement listed it. Hive would read the new one, if that has the same length. */
final class UnreplacedReads {
    /** A listing on S3 can give a file's time more finely than a request for the file does. */
    private static final Duration ROUNDING = Duration.ofSeconds(1);

    /** The longest that a store gives writes one time, as FAT does. */
    private static final Duration COARSE_TICK = Duration.ofSeconds(2);

    /** A file system that keeps fractions of a second takes them from a clock which ticks at least this often. */
    private static final Duration FINE_TICK = Duration.ofMillis(20);

    /** The property of a split that takes its file's tag to the node that reads it. */
    private static final String TAG = "weft.etag";

    /** The listings that this node has waited for. */
    private static final Cache<HashCode, Boolean> SETTLED =
            CacheBuilder.newBuilder().maximumSize(10_000).build();

    private UnreplacedReads() {}

    /**
     * Waits until a write would give another time to each file that was just listed. An ETag does not spare that, since it may be a placeholder. The store's clock
     * may be far from ours, so no file counts as old until this node has waited for it.
     */
    static void settle(LakeFolder folder, Collection<FileEntry> files) {
        Hasher listing = Hashing.murmur3_128().newHasher().putUnencodedChars(folder.server());
        files.forEach(file -> listing.putUnencodedChars(file.toString()));
        HashCode key = listing.hash();
        if (SETTLED.getIfPresent(key) == null) {
            files.stream()
                    .map(UnreplacedReads::tickOf)
                    .max(Comparator.naturalOrder())
                    .ifPresent(Uninterruptibles::sleepUninterruptibly);
            SETTLED.put(key, true);
        }
    }

    private static Duration tickOf(FileEntry file) {
        return EntityTags.of(file)
                .flatMap(ChangeTags::timeOf)
                .map(changed -> isWholeSecond(changed) ? COARSE_TICK : FINE_TICK)
                .orElse(COARSE_TICK);
    }

    static ConnectorSplitSource tagged(Listings.OfTransaction listings, ConnectorSplitSource splits) {
        return Reflection.newProxy(ConnectorSplitSource.class, (_, method, arguments) -> {
            Object result = Overlay.call(splits, method, arguments);
            return result instanceof CompletableFuture<?> batch
                    ? batch.thenApply(parts -> ((List<?>) parts)
                            .stream()
                                    .map(part -> tagged(listings, (HiveSplit) part))
                                    .toList())
                    : result;
        });
    }

    private static HiveSplit tagged(Listings.OfTransaction listings, HiveSplit part) {
        Optional<String> tag = listings.tagOf(part.getPath());
        if (tag.isEmpty()) {
            return part;
        }
        Schema schema = part.getSchema();
        Map<String, String> properties = new HashMap<>(schema.serdeProperties());
        properties.put(TAG, tag.get());
        return CheckedReads.changed(
                part,
                part.getStart(),
                part.getLength(),
                new Schema(schema.serializationLibraryName(), schema.isFullAcidTable(), properties));
    }

    static ConnectorPageSourceProvider of(LakeFolder folder, ConnectorPageSourceProvider reads) {
        return Reflection.newProxy(ConnectorPageSourceProvider.class, (_, method, arguments) -> {
            if (!method.getName().equals("createPageSource")) {
                return Overlay.call(reads, method, arguments);
            }
            var part = (HiveSplit) arguments[2];
            return checked(folder, part, (ConnectorPageSource)
                    reading(folder, part, () -> Overlay.call(reads, method, arguments)));
        });
    }

    private static Object reading(LakeFolder folder, HiveSplit part, ScopedValue.CallableOp<Object, Throwable> work)
            throws Throwable {
        return EntityTags.reading(
                folder,
                Location.of(part.getPath()),
                Optional.ofNullable(part.getSchema().serdeProperties().get(TAG)),
                work);
    }

    /** No rows pass before all that was read for them has been checked, since a LIMIT may end the scan with them. */
    private static ConnectorPageSource checked(LakeFolder folder, HiveSplit part, ConnectorPageSource source) {
        var checkedBytes = new AtomicLong(-1);
        return Reflection.newProxy(ConnectorPageSource.class, (_, method, arguments) -> {
            Object result = reading(folder, part, () -> Overlay.call(source, method, arguments));
            if (result instanceof SourcePage || (method.getName().equals("isFinished") && (boolean) result)) {
                long bytes = source.getCompletedBytes();
                if (checkedBytes.getAndSet(bytes) != bytes) {
                    requireUnchanged(folder, part);
                }
            }
            return result;
        });
    }

    private static boolean isWholeSecond(Instant time) {
        return time.equals(time.truncatedTo(ChronoUnit.SECONDS));
    }

    private static void requireUnchanged(LakeFolder folder, HiveSplit part) throws Throwable {
        if (folder.isLocal()) {
            reading(
                    folder,
                    part,
                    () -> folder.reach(() -> {
                        folder.files()
                                .newInputFile(Location.of(part.getPath()))
                                .newInput()
                                .close();
                        return part;
                    }));
        }
        Instant modified = folder.reach(
                () -> folder.files().newInputFile(Location.of(part.getPath())).lastModified());
        long slackMillis = isWholeSecond(modified) ? ROUNDING.toMillis() : 0;
        if (Math.abs(modified.toEpochMilli() - part.getFileModifiedTime()) > slackMillis) {
            throw EntityTags.changed(Location.of(part.getPath()));
        }
    }
}
