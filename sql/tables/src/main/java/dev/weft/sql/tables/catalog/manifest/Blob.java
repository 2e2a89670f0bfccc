package dev.weft.sql.tables.catalog.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Store;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Bytes that travel in their record while they are few, and otherwise lie in a file that many blobs share.
 *
 * @param inline the bytes in Base64, if there is no such file
 */
@JsonInclude(JsonInclude.Include.NON_ABSENT)
public record Blob(Optional<String> inline, Optional<FileRef> pack, long offset, int length) {
    private static final int INLINE_BYTES_MAX = 8 << 10;

    public static Blob of(byte[] bytes) {
        return new Blob(Optional.of(Base64.getEncoder().encodeToString(bytes)), Optional.empty(), 0, bytes.length);
    }

    /** The same bytes in the same order. Those that are too many to travel, alone or together, are moved into one new file. */
    public static List<Blob> packed(List<Blob> blobs, long inlineBytesMax, Supplier<FileWriter> create) {
        long inlineBytes = blobs.stream()
                .filter(blob -> blob.inline.isPresent() && blob.length <= INLINE_BYTES_MAX)
                .mapToLong(Blob::length)
                .sum();
        int lengthMax = inlineBytes > inlineBytesMax ? 0 : INLINE_BYTES_MAX;
        if (blobs.stream().noneMatch(blob -> blob.isInlineBeyond(lengthMax))) {
            return blobs;
        }
        try (FileWriter writer = create.get()) {
            long[] offsets = new long[blobs.size()];
            for (int index = 0; index < offsets.length; index++) {
                offsets[index] = writer.position();
                if (blobs.get(index).isInlineBeyond(lengthMax)) {
                    writer.write(blobs.get(index).decoded());
                }
            }
            Optional<FileRef> pack = Optional.of(writer.finish().ref());
            return IntStream.range(0, offsets.length)
                    .mapToObj(index -> blobs.get(index).isInlineBeyond(lengthMax)
                            ? new Blob(Optional.empty(), pack, offsets[index], blobs.get(index).length)
                            : blobs.get(index))
                    .toList();
        }
    }

    byte[] read(Store store) {
        if (pack.isEmpty()) {
            return decoded();
        }
        byte[] bytes = new byte[length];
        store.read(pack.get(), offset, ByteBuffer.wrap(bytes));
        return bytes;
    }

    byte[] decoded() {
        return Base64.getDecoder().decode(inline.orElseThrow());
    }

    private boolean isInlineBeyond(int lengthMax) {
        return inline.isPresent() && length > lengthMax;
    }
}
