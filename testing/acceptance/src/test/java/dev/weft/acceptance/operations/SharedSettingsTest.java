package dev.weft.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One file of settings serves every machine. The nodes here only print their JVM's flags, and open no port. */
final class SharedSettingsTest {
    @TempDir
    Path folder;

    @Test
    void onlyAGatewayGetsADedicatedGatewaysHeap() throws IOException {
        Path settings = Files.writeString(folder.resolve("node.conf"), """
                gateways = 127.0.0.1:8080
                memory = 12G
                dedicated = true
                """);
        assertThat(flagsOfNodeAt(8080, settings)).contains("-XX:MaxHeapSize=" + (8L << 30));
        assertThat(flagsOfNodeAt(8081, settings)).contains("-XX:MaxHeapSize=" + (4L << 30));
    }

    private String flagsOfNodeAt(int port, Path settings) {
        return Distribution.weft(
                        List.of(
                                "node",
                                "--config",
                                settings.toString(),
                                "--dir",
                                folder.resolve("node").toString(),
                                "--port",
                                String.valueOf(port)),
                        Map.of("WEFT_JAVA_OPTS", "-XX:+PrintCommandLineFlags -version"))
                .out();
    }
}
