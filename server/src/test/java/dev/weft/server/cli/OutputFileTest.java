package dev.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OutputFileTest {
    /** After the version come the owner, who may write, one user who may read, the group, the mask and all others. */
    private static final byte[] ONE_MORE_READER = HexFormat.of()
            .parseHex(String.join(
                    "",
                    "02000000",
                    "01000600ffffffff",
                    "0200040001000000",
                    "04000000ffffffff",
                    "10000400ffffffff",
                    "20000000ffffffff"));

    @TempDir
    private Path dir;

    /** The permissions alone would let the group read. */
    @Test
    void aFileKeepsItsAccessControlList() throws IOException {
        Path file = Files.writeString(dir.resolve("listed.csv"), "old");
        try {
            AccessControlList.write(file, ONE_MORE_READER);
        } catch (FileSystemException e) {
            abort("This file system keeps no such lists: " + e.getMessage());
        }
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
        byte[] list = AccessControlList.read(file).orElseThrow();

        var output = new OutputFile(file);
        try (OutputStream out = output.open()) {
            out.write('x');
        }
        output.publish();

        assertThat(file).hasContent("x");
        assertThat(AccessControlList.read(file)).as("the list").contains(list);
    }
}
