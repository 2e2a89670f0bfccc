package dev.weft.tensor.onednn;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;

/**
 * Checks the library's files before they are loaded. One that is cut short would kill the process inside the loader, and other damage
 * might spoil only code that the {@link Proof} does not run. The checksums are those of the version that the module's pom.xml names.
 */
final class LibraryFiles {
    private static final long ONEDNN_CRC32 = 0xd4082aa3L;
    private static final long OPENMP_CRC32 = 0xcd02358aL;

    private LibraryFiles() {}

    /** Returns the file to load, which loads the other. */
    static Path intactIn(Path folder) {
        Path library = folder.resolve("libdnnl.so.3");
        require(library, ONEDNN_CRC32);
        require(folder.resolve("libgomp.so.1"), OPENMP_CRC32);
        return library;
    }

    private static void require(Path file, long expected) {
        CRC32 found = new CRC32();
        try (var bytes = new CheckedInputStream(Files.newInputStream(file), found)) {
            bytes.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new OneDnnException(file + " is missing or cannot be read", e);
        }
        if (found.getValue() != expected) {
            throw new OneDnnException("%s is damaged: its CRC-32 is %08x, and should be %08x"
                    .formatted(file, found.getValue(), expected));
        }
    }
}
