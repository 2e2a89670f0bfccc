package dev.weft.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An address in place of a file is refused before any gateway is asked, so no cluster is needed. */
final class AddressForPathTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup gs://bucket/weft",
                "backup me@nas:/weft",
                "backup 10.0.0.1:/weft",
                "restore gs://bucket/weft",
                "unload t gs://bucket/t.csv",
                "export m file:/tmp/m.safetensors",
                "secret https://vault/secret"
            })
    void anAddressIsNotTakenForALocalFolder(String words, @TempDir Path folder) {
        Command command = Command.run(
                "bash",
                "-c",
                "cd \"$1\" && WEFT_SERVER=http://127.0.0.1:1 \"$0\" " + words,
                Distribution.launcher().toString(),
                folder.toString());

        assertThat(command.exitCode()).isNotZero();
        assertThat(command.err()).contains("begins an address; give a file or folder of this machine");
        assertThat(folder).isEmptyDirectory();
    }
}
