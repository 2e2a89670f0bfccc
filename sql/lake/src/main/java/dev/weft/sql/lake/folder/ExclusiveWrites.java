package dev.weft.sql.lake.folder;

import com.google.common.base.Throwables;
import io.trino.filesystem.FileMayHaveAlreadyExistedException;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Creates files that must not exist yet. Only this keeps a commit from overwriting that of another cluster or another program. */
final class ExclusiveWrites {
    private static final int ATTEMPTS_MAX = 6;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(50);

    private final TrinoFileSystem files;
    private volatile boolean areHonoured;

    ExclusiveWrites(TrinoFileSystem files) {
        this.files = files;
    }

    /** Returns false if the name was taken by other contents. */
    boolean create(Location file, byte[] contents) throws IOException {
        for (int attempt = 1; ; attempt++) {
            IOException failure;
            try {
                files.newOutputFile(file).createExclusive(contents);
                return true;
            } catch (FileAlreadyExistsException | FileMayHaveAlreadyExistedException e) {
                // The file may be that of a request whose answer was lost, or of a gateway that finished this commit.
                Optional<byte[]> found = StoreReads.readIfPresent(files, file);
                if (found.isPresent()) {
                    return Arrays.equals(found.get(), contents);
                }
                failure = e;
            } catch (IOException e) {
                if (!isRace(e)) {
                    throw e;
                }
                failure = e;
            }
            if (attempt == ATTEMPTS_MAX) {
                throw failure;
            }
            LockSupport.parkNanos(FIRST_PAUSE.toNanos() << (attempt - 1));
        }
    }

    /** Some servers ignore the condition of a write, and say nothing. */
    void checkAreHonoured(Location folder) throws IOException {
        if (areHonoured) {
            return;
        }
        Location probe = folder.appendPath("." + UUID.randomUUID());
        create(probe, new byte[] {1});
        try {
            if (create(probe, new byte[] {2})) {
                throw new TrinoException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "The server of " + folder + " ignores the header If-None-Match, so one commit could overwrite"
                                + " another; Weft can only read from it, or write through an Iceberg catalog service");
            }
        } finally {
            files.deleteFile(probe);
        }
        areHonoured = true;
    }

    /** S3 answers 409 while another conditional write of the same name is under way. */
    private static boolean isRace(IOException failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause ->
                        cause instanceof S3Exception answer && answer.statusCode() == HttpURLConnection.HTTP_CONFLICT);
    }
}
