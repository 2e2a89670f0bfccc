package dev.weft.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The configuration file, and what a process says when it meets another release. None of these nodes gets to serve. */
final class StartingTest {
    @TempDir
    private Path dir;

    private final PortRange ports = PortRange.claim(2);

    @AfterEach
    void freeThePorts() {
        ports.close();
    }

    @Test
    void aDirectoryOfAnotherFormatIsRefusedAndLeftAlone() throws IOException {
        Path identity = Files.createDirectories(dir.resolve("node/cluster")).resolve("identity.json");
        Files.writeString(identity, "{\"format\": 9}");

        Command node = node("memory = 1800M\nthreads = 7\njava-options = -XX:+UseG1GC", "--threads=3");

        assertThat(node.exitCode()).isOne();
        assertThat(node.err())
                .endsWith("it has format 9, and this release reads formats 1 to 6; nothing in it was changed\n");
        assertThat(identity).hasContent("{\"format\": 9}");
        assertThat(dir.resolve("node/logs/node.log"))
                .content()
                .as("the file sizes the JVM, and the command line wins")
                .contains("Starting with 3 threads, 600M of heap");
    }

    /** The port is taken, so a node that did not refuse would end too, but as a new node. */
    @Test
    void copiesWithoutAnIdentityAreRefusedAndLeftAlone() throws IOException {
        Path copy = Files.createDirectories(dir.resolve("node/store")).resolve("f-1-2-3");
        Files.writeString(copy, "rows");

        try (var _ = new ServerSocket(ports.first() + 200, 1, InetAddress.getLoopbackAddress())) {
            assertThat(node("memory = 1800M").err())
                    .contains("has copies of files, but cluster/identity.json is missing");
        }
        assertThat(copy).hasContent("rows");
        assertThat(dir.resolve("node/cluster/identity.json")).doesNotExist();
    }

    /** The unit for systemd does not restart a node that ends with this status. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--threads=0",
                "--retention=7",
                "--memory=500M",
                "--port=99999",
                "--gateways=127.0.0.1:1,127.0.0.1:2",
                "--gateways=127.0.0.1:none",
                "--secret-file=no-such-file",
                "--host=192.0.2.1"
            })
    void aMistakeInTheOptionsEndsWithStatusTwo(String option) throws IOException {
        Command node = node("memory = 1800M", option);

        assertThat(node.exitCode()).as(node.err()).isEqualTo(2);
    }

    @Test
    void aGatewayOfAnotherProtocolIsRefused() throws IOException {
        try (var gateway = new ServerSocket(ports.first() + 200, 8, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> greetAsVersion(10, gateway));
            assertThat(node("port = " + (ports.first() + 1)).err())
                    .contains("it speaks protocol version 10, and this node 9");
        }
    }

    private static void greetAsVersion(int version, ServerSocket gateway) {
        while (!gateway.isClosed()) {
            try (Socket caller = gateway.accept()) {
                caller.getOutputStream()
                        .write(ByteBuffer.allocate(256)
                                .put("WEFT".getBytes(UTF_8))
                                .putInt(version)
                                .array());
                caller.getInputStream().readAllBytes();
            } catch (IOException _) {
                // The caller has hung up, or the test is over.
            }
        }
    }

    @Test
    void mistakesInTheFileAreNamed() throws IOException {
        assertThat(node("memroy = 2G").err()).contains("Unknown option: '--memroy=2G'");
        assertThat(node("memory 2G").err()).startsWith("weft: line 4 of ");
    }

    @Test
    void theSampleFileDescribesEveryOption() throws IOException {
        String sample = Files.readString(Distribution.launcher().getParent().resolveSibling("etc/node.conf"));
        List<String> options = Pattern.compile("--([a-z-]+)")
                .matcher(Distribution.weft("node", "--help").out())
                .results()
                .map(found -> found.group(1))
                .filter(name -> !List.of("config", "help", "version").contains(name))
                .toList();
        assertThat(options)
                .contains("dir")
                .allSatisfy(name -> assertThat(sample).containsPattern("\n#?" + name + " = "));
    }

    private Command node(String lines, String... options) throws IOException {
        String text = "# A comment\ndir = %s\ngateways = 127.0.0.1:%d\n%s"
                .formatted(dir.resolve("node"), ports.first(), lines);
        Path file = Files.writeString(dir.resolve("node.conf"), text);
        return Distribution.weft(
                Stream.concat(Stream.of("node", "--config", file.toString()), Stream.of(options))
                        .toList(),
                Map.of());
    }
}
