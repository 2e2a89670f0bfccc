package dev.weft.sql.lake.folder;

import io.trino.filesystem.FileEntry;
import io.trino.filesystem.FileIterator;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.TrinoInputFile;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Holds the reads of a file on S3 to the ETag that it was listed with, which Trino's file system does not hand on. Each answer's own tag
 * is compared, since some servers ignore a request's {@code If-Match}. The SDK finds this class by a resource. On a mount, {@link ChangeTags}
 * stand in for ETags, and are compared whenever the file is opened.
 */
public final class EntityTags implements ExecutionInterceptor {
    private static final String PREFIX = "etag:";
    private static final ScopedValue<Map<String, String>> LISTED = ScopedValue.newInstance();
    private static final ScopedValue<Answers> READ = ScopedValue.newInstance();

    /** A file's time is by another machine's clock, so one that seems this old may just have been written. */
    private static final Duration YOUTH = Duration.ofSeconds(10);

    private record Answers(SdkHttpMethod method, String key, Set<String> tags) {}

    /** A listed file's tag. It has none on some servers. */
    public static Optional<String> of(FileEntry file) {
        return file.tags().stream()
                .filter(tag -> tag.startsWith(PREFIX))
                .map(tag -> tag.substring(PREFIX.length()))
                .findFirst();
    }

    public static FileEntry with(Optional<String> tag, FileEntry file) {
        return tag.map(value -> new FileEntry(
                        file.location(), file.length(), file.lastModified(), file.blocks(), Set.of(PREFIX + value)))
                .orElse(file);
    }

    /** Does work that reads a file on this thread, and fails if any of those bytes had another tag, whatever else came of them. */
    public static <T, X extends Throwable> T reading(
            LakeFolder lake, Location file, Optional<String> tag, ScopedValue.CallableOp<T, X> work) throws X {
        var answers = new Answers(SdkHttpMethod.GET, file.path(), new HashSet<>());
        Instant began = Instant.now();
        Runnable check = () -> {
            if (tag.isPresent()
                    && !answers.tags().stream().allMatch(served -> ChangeTags.match(tag.get(), served))
                    && (lake.isLocal()
                            || !isStillListed(lake, file, tag.get())
                            || !isOldAndStillServed(lake, file, answers, began))) {
                throw changed(file);
            }
        };
        T result;
        try {
            result = ScopedValue.where(READ, answers).call(work);
        } catch (RuntimeException e) {
            check.run();
            throw e;
        }
        check.run();
        return result;
    }

    /** Asks for one file, without a listing. It has a tag only on a mount, since a server may list another than it serves. */
    public static FileEntry lookAt(TrinoFileSystem files, Location file) throws IOException {
        var answers = new Answers(SdkHttpMethod.GET, file.path(), new HashSet<>());
        FileEntry entry = ScopedValue.where(READ, answers).call(() -> {
            TrinoInputFile input = files.newInputFile(file);
            input.newInput().close();
            return new FileEntry(file, input.length(), input.lastModified(), Optional.empty());
        });
        return with(answers.tags().stream().findFirst(), entry);
    }

    /** Notes the tag of a file on a mount, if this thread is {@link #reading} it. */
    static void opened(Location file, LakeFolder.Work<String> tag) throws IOException {
        if (READ.isBound() && READ.get().key().equals(file.path())) {
            READ.get().tags().add(tag.run());
        }
    }

    /**
     * Some servers list a file with one tag and serve it with another. There only its time shows a replacement between two reads, so it
     * must be old when each begins. A tag that is no longer served is that of a replacement which was taken back, or of a stale copy.
     */
    private static boolean isOldAndStillServed(LakeFolder lake, Location file, Answers read, Instant began) {
        var current = new Answers(SdkHttpMethod.HEAD, file.path(), new HashSet<>());
        Instant written = lake.reach(() -> ScopedValue.where(READ, current)
                .call(() -> lake.files().newInputFile(file).lastModified()));
        return current.tags().equals(read.tags()) && !written.isAfter(began.minus(YOUTH));
    }

    private static boolean isStillListed(LakeFolder lake, Location file, String tag) {
        // Trino starts a listing only from a name in ASCII.
        String start = file.fileName().replaceFirst("(?s)\\P{ASCII}.*", "");
        Map<String, String> tags = new HashMap<>();
        return lake.reach(() -> ScopedValue.where(LISTED, tags).call(() -> {
            FileIterator found = lake.files().listFilesStartingFrom(file.parentDirectory(), start);
            while (found.hasNext()) {
                if (found.next().location().path().equals(file.path())) {
                    return tag.equals(tags.get(file.path()));
                }
            }
            return false;
        }));
    }

    public static TrinoException changed(Location file) {
        return new TrinoException(
                StandardErrorCode.GENERIC_USER_ERROR,
                file + " has been changed since it was listed; run the statement again");
    }

    /** Like {@link StoreReads#anyFile}, but the files have their tags. */
    public static boolean anyFile(TrinoFileSystem files, Location folder, BiPredicate<String, FileEntry> test)
            throws IOException {
        Map<String, String> tags = new HashMap<>();
        return ScopedValue.where(LISTED, tags)
                .call(() -> StoreReads.anyFile(
                        files,
                        folder,
                        (path, file) -> test.test(
                                path,
                                with(
                                        Optional.ofNullable(
                                                tags.remove(file.location().path())),
                                        file))));
    }

    @Override
    public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
        if (READ.isBound()
                && context.httpResponse().isSuccessful()
                && context.httpRequest().method() == READ.get().method()
                && context.request()
                        .getValueForField("Key", String.class)
                        .equals(Optional.of(READ.get().key()))) {
            context.httpResponse()
                    .firstMatchingHeader("ETag")
                    .flatMap(EntityTags::bare)
                    .ifPresent(READ.get().tags()::add);
        }
    }

    @Override
    public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
        if (LISTED.isBound() && context.response() instanceof ListObjectsV2Response page) {
            page.contents()
                    .forEach(file -> Optional.ofNullable(file.eTag())
                            .flatMap(EntityTags::bare)
                            .ifPresent(tag -> LISTED.get().put(file.key(), tag)));
        }
    }

    /** Servers differ in whether they quote a tag in a listing, and a proxy may mark it as weak. */
    private static Optional<String> bare(String tag) {
        return Optional.of(tag.replaceAll("^W/|\"", "")).filter(value -> !value.isEmpty());
    }
}
