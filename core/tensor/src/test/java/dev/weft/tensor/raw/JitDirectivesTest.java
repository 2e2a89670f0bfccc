package dev.weft.tensor.raw;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JitDirectivesTest {
    @ParameterizedTest
    @ValueSource(strings = {"plain", "my data", "disk=2", "Ann's data", "the \"new\" disk"})
    void theJvmTakesThemThroughAnyPath(String name, @TempDir Path folder) throws Exception {
        assertThat(JitDirectives.addThrough(folder.resolve(name))).asString().contains("3 compiler directives added");
        assertThat(folder).isEmptyDirectory();
    }
}
