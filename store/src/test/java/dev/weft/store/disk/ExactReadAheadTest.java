package dev.weft.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.cluster.base.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class ExactReadAheadTest {
    private static final int CHUNK = 1 << 20;

    @Test
    void aSlowDiskFetchesNothingBehindAChunk(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("file");
        byte[] noise = new byte[16 * CHUNK];
        new Random(1).nextBytes(noise);
        DurableFiles.replace(file, noise);
        var readAhead = new ExactReadAhead();
        readAhead.noteRead(Duration.ofSeconds(10).toNanos());
        // The first time also loads classes from the disk.
        bytesFetchedForAChunk(file, readAhead);

        long fetched = bytesFetchedForAChunk(file, readAhead);

        assumeTrue(fetched > 0, "the folder is on a disk");
        assertThat(fetched).isLessThan(CHUNK * 9L / 8);
    }

    private static long bytesFetchedForAChunk(Path file, ExactReadAhead readAhead) throws Exception {
        assertThat(new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0")
                        .start()
                        .waitFor())
                .isZero();
        long before = fetchedByThisThread();
        readAhead.fetch(file, CHUNK, CHUNK);
        try (FileChannel channel = FileChannel.open(file)) {
            for (int at = CHUNK; at < 2 * CHUNK; at += CopyFormat.CHUNK_BYTES) {
                channel.read(ByteBuffer.allocate(CopyFormat.CHUNK_BYTES), at);
            }
        }
        return fetchedByThisThread() - before;
    }

    private static long fetchedByThisThread() throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
                .filter(line -> line.startsWith("read_bytes: "))
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                .sum();
    }
}
