package dev.weft.sql.lake.backup;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.ClusterException;
import dev.weft.sql.lake.folder.UnsettledWrites;
import dev.weft.store.backup.BackupTarget;
import io.trino.spi.classloader.ThreadContextClassLoader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A backup's folder on S3. It uses the client directly. Trino's stream would hold each part in the heap, and closing it after a failed read
 * would leave half a file under the whole one's name.
 *
 * @param prefix empty, or with a slash at its end
 */
record S3Target(S3Client client, String bucket, String prefix) implements BackupTarget {
    private static final long PART_BYTES_MIN = 64 << 20;
    private static final int PARTS_MAX = 10_000;
    private static final int PIECE_BYTES = 256 << 10;

    @Override
    public boolean prepare() throws IOException {
        return ask(() -> client.listObjectsV2(
                        request -> request.bucket(bucket).prefix(prefix).maxKeys(2)))
                .contents()
                .stream()
                .allMatch(object -> object.key().equals(prefix));
    }

    @Override
    public void list(String folder, Consumer<BackupTarget.Item> visitor) throws IOException {
        String start = prefix + folder + "/";
        ask(() -> {
            client.listObjectsV2Paginator(request -> request.bucket(bucket).prefix(start))
                    .contents()
                    .forEach(object -> visitor.accept(new BackupTarget.Item(
                            object.key().substring(start.length()), object.size(), object.lastModified())));
            return folder;
        });
    }

    @Override
    public void put(String name, long size, BackupTarget.Content content) throws IOException {
        String key = prefix + name;
        ask(() -> size <= PART_BYTES_MIN
                ? client.putObject(
                        request -> request.bucket(bucket).key(key).contentMD5(checksumOf(content, 0, size)),
                        bodyOf(content, 0, size))
                : putInParts(key, size, content));
    }

    private Object putInParts(String key, long size, BackupTarget.Content content) {
        String upload = client.createMultipartUpload(
                        request -> request.bucket(bucket).key(key))
                .uploadId();
        try {
            long partBytes = PART_BYTES_MIN * Math.ceilDiv(size, PART_BYTES_MIN * PARTS_MAX);
            List<CompletedPart> parts = new ArrayList<>();
            for (long start = 0; start < size; start += partBytes) {
                int number = parts.size() + 1;
                long end = Math.min(size, start + partBytes);
                String checksum = checksumOf(content, start, end);
                String tag = client.uploadPart(
                                request -> request.bucket(bucket)
                                        .key(key)
                                        .uploadId(upload)
                                        .partNumber(number)
                                        .contentMD5(checksum),
                                bodyOf(content, start, end))
                        .eTag();
                parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
            }
            return client.completeMultipartUpload(request ->
                    request.bucket(bucket).key(key).uploadId(upload).multipartUpload(whole -> whole.parts(parts)));
        } catch (RuntimeException e) {
            try {
                client.abortMultipartUpload(
                        request -> request.bucket(bucket).key(key).uploadId(upload));
            } catch (SdkException alsoFailed) {
                e.addSuppressed(alsoFailed);
            }
            throw e;
        }
    }

    /** Every server knows this checksum, and refuses an upload that does not match it. A bucket with Object Lock demands one. */
    private static String checksumOf(BackupTarget.Content content, long start, long end) {
        try {
            return Md5Utils.md5AsBase64(new Stretch(content, start, end));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static RequestBody bodyOf(BackupTarget.Content content, long start, long end) {
        return RequestBody.fromContentProvider(
                () -> new Stretch(content, start, end), end - start, "application/octet-stream");
    }

    @Override
    public InputStream open(String name) throws IOException {
        return new ResumingDownload(
                GetObjectRequest.builder().bucket(bucket).key(prefix + name).build(),
                request -> ask(() -> client.getObject(request)));
    }

    @Override
    public boolean delete(String name) throws IOException {
        var unsettled = new UnsettledWrites();
        unsettled.watch(() ->
                ask(() -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name))));
        return !unsettled.any();
    }

    @Override
    public void close() {
        client.close();
    }

    /** Leaves the cause out of a failure, since it may quote a key. */
    private <T> T ask(Supplier<T> request) throws IOException {
        try (var _ = new ThreadContextClassLoader(getClass().getClassLoader())) {
            return request.get();
        } catch (NoSuchKeyException _) {
            throw new NoSuchFileException("an object in s3://" + bucket + "/" + prefix);
        } catch (SdkException e) {
            Throwables.getCausalChain(e).forEach(cause -> Throwables.throwIfInstanceOf(cause, ClusterException.class));
            throw new IOException(e.getMessage());
        }
    }

    /** Reads in pieces that suit the store, however little the client asks for at a time. */
    private static final class Stretch extends InputStream {
        private final BackupTarget.Content content;
        private final long end;
        private final ByteBuffer piece;
        private long position;

        Stretch(BackupTarget.Content content, long start, long end) {
            this.content = content;
            this.end = end;
            this.piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, end - start))
                    .limit(0);
            this.position = start;
        }

        @Override
        public int read() {
            return hasMore() ? Byte.toUnsignedInt(piece.get()) : -1;
        }

        @Override
        public int read(byte[] into, int offset, int length) {
            if (!hasMore()) {
                return -1;
            }
            int count = Math.min(length, piece.remaining());
            piece.get(into, offset, count);
            return count;
        }

        private boolean hasMore() {
            if (!piece.hasRemaining() && position < end) {
                content.read(position, piece.clear().limit((int) Math.min(piece.capacity(), end - position)));
                position += piece.flip().remaining();
            }
            return piece.hasRemaining();
        }
    }
}
