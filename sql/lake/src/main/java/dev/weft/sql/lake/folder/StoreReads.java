package dev.weft.sql.lake.folder;

import com.google.common.base.Throwables;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.FileIterator;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.plugin.hive.HiveErrorCode;
import io.trino.spi.TrinoException;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Reads and lists the files of attached catalogs. A file is absent only if its store says so, and whatever else goes wrong is a failure. */
public final class StoreReads {
    private StoreReads() {}

    public static Optional<byte[]> readIfPresent(TrinoFileSystem files, Location file) throws IOException {
        try (InputStream input = files.newInputFile(file).newStream()) {
            return Optional.of(input.readAllBytes());
        } catch (FileNotFoundException _) {
            return Optional.empty();
        }
    }

    /** Whether any file below a folder passes a test, which is given its path from there. The listing stops at the first. */
    public static boolean anyFile(TrinoFileSystem files, Location folder, BiPredicate<String, FileEntry> test)
            throws IOException {
        int prefix = folder.path().isEmpty()
                ? 0
                : folder.path().replaceFirst("/*$", "/").length();
        for (FileIterator found = files.listFiles(folder); found.hasNext(); ) {
            FileEntry entry = found.next();
            if (test.test(entry.location().path().substring(prefix), entry)) {
                return true;
            }
        }
        return false;
    }

    /** Whether a failure of {@link #reach} says that the keys or the user may not do that. */
    public static boolean isRefusal(TrinoException failure) {
        return failure.getCause() instanceof AccessDeniedException;
    }

    /** Reports a failure in one line, which names the place and the storage's own reason. */
    public static <T> T reach(Location place, LakeFolder.Work<T> work) {
        try {
            return work.run();
        } catch (IOException | UncheckedIOException e) {
            List<Throwable> chain = Throwables.getCausalChain(e);
            String reason = chain.stream()
                    .filter(S3Exception.class::isInstance)
                    .map(cause -> ((S3Exception) cause).awsErrorDetails())
                    .filter(details -> details != null && details.errorCode() != null)
                    .map(details -> "the server answers " + details.errorCode())
                    .findFirst()
                    .orElse(String.valueOf(chain.getLast().getMessage())
                            .lines()
                            .findFirst()
                            .orElse(""));
            throw new TrinoException(
                    HiveErrorCode.HIVE_FILESYSTEM_ERROR, "Cannot use " + place + ": " + reason, kindOf(chain, reason));
        }
    }

    /** A cause whose type alone tells a missing file, a refusal, a file that ends early and an outage apart, also on another node. */
    private static IOException kindOf(List<Throwable> chain, String reason) {
        for (Throwable cause : chain) {
            int status = cause instanceof S3Exception answer ? answer.statusCode() : 0;
            if (cause instanceof FileNotFoundException || cause instanceof NoSuchFileException || status == 404) {
                return new FileNotFoundException(reason);
            }
            if (cause instanceof AccessDeniedException || status == 401 || status == 403) {
                return new AccessDeniedException(reason);
            }
            if (cause instanceof EOFException || status == 416) {
                return new EOFException(reason);
            }
        }
        return new IOException(reason);
    }
}
