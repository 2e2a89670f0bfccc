package dev.weft.bench.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The scripts and queries that come in jars. */
public final class Resources {
    private Resources() {}

    public static String text(String name) {
        try (InputStream in = Resources.class.getResourceAsStream(
                Path.of("/dev/weft/bench").resolve(name).toString())) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Copies a resource to a file of the same name, for another program to read. The file is deleted when this one
     * ends.
     */
    public static Path file(String name) {
        try {
            Path folder = Files.createTempDirectory("weft-bench-");
            Path file = Files.writeString(folder.resolve(Path.of(name).getFileName()), text(name));
            folder.toFile().deleteOnExit();
            file.toFile().deleteOnExit();
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
