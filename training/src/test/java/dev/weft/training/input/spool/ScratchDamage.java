package dev.weft.training.input.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Plays a disk that gives back other bytes. Scratch files have no names, so it reaches them through Linux's {@code /proc}. */
final class ScratchDamage {
    private ScratchDamage() {}

    /** Flips a bit in each file under the directory that this process has open, and whose name has the prefix. */
    static void inOpenFiles(Path directory, String prefix, long position) {
        int damaged = 0;
        for (File descriptor : new File("/proc/self/fd").listFiles()) {
            try {
                Path target = Files.readSymbolicLink(descriptor.toPath());
                if (target.startsWith(directory)
                        && target.getFileName().toString().startsWith(prefix)) {
                    flipABit(descriptor, position);
                    damaged++;
                }
            } catch (NoSuchFileException _) {
                // Another thread has closed it.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        assertThat(damaged).as("open files named %s*", prefix).isPositive();
    }

    /** Flips a bit in a file under the directory that this process has mapped. */
    static void inMappedFile(Path directory, long position) throws IOException {
        String mapping = Files.readAllLines(Path.of("/proc/self/maps")).stream()
                .filter(line -> line.contains(directory.toString()))
                .findFirst()
                .orElseThrow();
        flipABit(new File("/proc/self/mem"), Long.parseLong(mapping.substring(0, mapping.indexOf('-')), 16) + position);
    }

    private static void flipABit(File target, long position) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(target, "rw")) {
            file.seek(position);
            int flipped = file.read() ^ 1;
            file.seek(position);
            file.write(flipped);
        }
    }
}
