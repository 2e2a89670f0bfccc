package dev.weft.acceptance.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Distribution;
import dev.weft.harness.PortRange;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Iceberg's own library and its reference REST catalog, as a process. Its tables are in the namespace main, below s3://lake/served. */
final class OtherEngine implements AutoCloseable {
    private final PortRange ports = PortRange.claim(1);
    private final HttpClient http = HttpClient.newHttpClient();
    private final Process process;

    OtherEngine(S3Server s3, Path dir) throws IOException {
        Path project = Distribution.sourceRoot().resolve("testing/faults/models");
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-Daws.requestChecksumCalculation=when_required",
                "-cp",
                project.resolve("target/dependency") + "/*",
                project.resolve("OtherWriter.java").toString(),
                String.valueOf(ports.first()),
                "type=jdbc",
                "uri=jdbc:sqlite:" + dir.resolve("catalog.db"),
                "clients=1",
                "jdbc.schema-version=V1",
                "warehouse=s3://lake/served",
                "io-impl=org.apache.iceberg.aws.s3.S3FileIO",
                "client.region=us-east-1",
                "s3.endpoint=" + s3.endpoint(),
                "s3.path-style-access=true",
                "s3.access-key-id=" + S3Server.ACCESS_KEY,
                "s3.secret-access-key=" + S3Server.SECRET_KEY);
        process = builder.redirectError(dir.resolve("engine.log").toFile()).start();
        tell("serve");
    }

    String endpoint() {
        return "http://127.0.0.1:" + ports.first();
    }

    /** Has it do what a line says in the words of {@code OtherWriter.java}, and returns what it has printed. */
    synchronized List<String> tell(String line) throws IOException {
        process.outputWriter(UTF_8).append(line).append('\n').flush();
        List<String> printed = new ArrayList<>();
        while (true) {
            String answer = Objects.requireNonNull(
                    process.inputReader(UTF_8).readLine(), () -> "The other engine has failed at: " + line);
            if (answer.equals("done")) {
                return printed;
            }
            printed.add(answer);
        }
    }

    /** Gives a name to a version on S3, in place of any table that has it. */
    void register(String table, String version) throws IOException, InterruptedException {
        http.send(
                HttpRequest.newBuilder(inNamespace("tables/" + table)).DELETE().build(),
                HttpResponse.BodyHandlers.discarding());
        post("register", "{\"name\": \"%s\", \"metadata-location\": \"%s\"}".formatted(table, version));
    }

    /** Sends the service a request, at a path below its namespace. */
    void post(String path, String request) throws IOException, InterruptedException {
        HttpResponse<String> answer = http.send(
                HttpRequest.newBuilder(inNamespace(path))
                        .POST(HttpRequest.BodyPublishers.ofString(request))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    }

    private URI inNamespace(String path) {
        return URI.create(endpoint() + "/v1/namespaces/main/" + path);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
        http.close();
        ports.close();
    }
}
