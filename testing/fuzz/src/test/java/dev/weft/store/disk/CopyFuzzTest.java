package dev.weft.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.fuzz.Fuzzer;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

final class CopyFuzzTest {
    private static final FileId ID = new FileId(1, 2);

    /** Every stored file is read through this, so here a damaged input must also never give wrong bytes. */
    @Test
    void aCopyGivesTheRightBytesOrNone() throws Exception {
        Random random = new Random(1);
        byte[] content = new byte[CopyFormat.CHUNK_BYTES + 300];
        random.nextBytes(content);
        ByteBuffer copy = ByteBuffer.allocate((int) CopyFormat.lengthOnDisk(content.length))
                .put(content);
        for (int at = 0; at < content.length; at += CopyFormat.CHUNK_BYTES) {
            CRC32C checksum = CopyFormat.startChunk(ID, at / CopyFormat.CHUNK_BYTES);
            checksum.update(content, at, Math.min(CopyFormat.CHUNK_BYTES, content.length - at));
            copy.putInt((int) checksum.getValue());
        }
        FileRef file = new FileRef(ID, 0, content.length, 0, false);
        Fuzzer.of("store copies", List.of(copy.putInt(CopyFormat.VERSION).array()))
                .refusingWith(List.of(CorruptCopyException.class))
                .run(input -> {
                    int from = content.length - 1 - random.nextInt(random.nextBoolean() ? 600 : content.length);
                    ByteBuffer into = ByteBuffer.allocate(1 + random.nextInt(content.length - from));
                    CopyFormat.read(file, new Bytes(input), from, into);
                    assertThat(into.flip().mismatch(ByteBuffer.wrap(content, from, into.limit())))
                            .isEqualTo(-1);
                });
    }

    private record Bytes(byte[] all) implements Disk.Input {
        @Override
        public long size() {
            return all.length;
        }

        @Override
        public void read(long position, ByteBuffer into) {
            into.put(all, Math.toIntExact(position), into.remaining());
        }

        @Override
        public void close() {}
    }
}
