package dev.weft.acceptance.lake;

import dev.weft.harness.Await;
import dev.weft.harness.Distribution;
import dev.weft.harness.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** S3Proxy, a real S3 server that checks signatures, as a process of its own. It keeps each bucket as a folder. */
public final class S3Server implements AutoCloseable {
    public static final String ACCESS_KEY = "AKIACANARYACCESS";
    public static final String SECRET_KEY = "canary/secret+key";

    private final PortRange ports = PortRange.claim(1);
    private final Path dir;
    private Process process;

    public S3Server(Path dir) throws IOException {
        this.dir = dir;
        Files.createDirectories(bucket());
        Files.writeString(
                dir.resolve("s3.properties"), """
                s3proxy.endpoint=%s
                s3proxy.authorization=aws-v2-or-v4
                s3proxy.identity=%s
                s3proxy.credential=%s
                jclouds.provider=filesystem-nio2
                jclouds.identity=none
                jclouds.credential=none
                jclouds.filesystem.basedir=%s
                """.formatted(endpoint(), ACCESS_KEY, SECRET_KEY, bucket().getParent()));
        // Without this the server logs megabytes a second.
        Files.writeString(dir.resolve("logback.xml"), """
                <configuration>
                  <appender name="out" class="ch.qos.logback.core.ConsoleAppender"><encoder><pattern>%d %p %m%n</pattern></encoder></appender>
                  <root level="warn"><appender-ref ref="out"/></root>
                </configuration>
                """);
        start();
    }

    /** The files of the bucket {@code lake}. */
    public Path bucket() {
        return dir.resolve("buckets/lake");
    }

    public String endpoint() {
        return "http://127.0.0.1:" + ports.first();
    }

    /** The properties by which a catalog reaches the server, or a relay to it. They follow others. */
    static String keys(String endpoint) {
        return ", \"s3.endpoint\" = '%s', \"s3.aws-access-key\" = '%s', \"s3.aws-secret-key\" = '%s'"
                .formatted(endpoint, ACCESS_KEY, SECRET_KEY);
    }

    void start() throws IOException {
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "-Xmx512m",
                        "-Dlogback.configurationFile=" + dir.resolve("logback.xml"),
                        "-cp",
                        Distribution.sourceRoot().resolve("testing/acceptance/src/test/s3proxy/target/dependency")
                                + "/*",
                        "org.gaul.s3proxy.Main",
                        "--properties",
                        dir.resolve("s3.properties").toString())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("s3.log").toFile())
                .start();
        Await.until("the S3 server listens", () -> {
            try (var _ = new Socket(InetAddress.getLoopbackAddress(), ports.first())) {
                return true;
            } catch (IOException _) {
                return false;
            }
        });
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        kill();
        ports.close();
    }
}
