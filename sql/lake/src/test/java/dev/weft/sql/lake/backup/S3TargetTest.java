package dev.weft.sql.lake.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.backup.BackupTarget;
import dev.weft.store.backup.TargetAddress;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup's client against a server that gives prepared bytes, and then ends the connection. */
final class S3TargetTest {
    private static final String OK = "HTTP/1.1 200 OK\r\n";

    private final Queue<String> answers = new ConcurrentLinkedQueue<>();
    private final Queue<String> requests = new ConcurrentLinkedQueue<>();
    private ServerSocket server;
    private BackupTarget target;

    @BeforeEach
    void start() throws IOException {
        server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(this::serve);
        target = new S3Targets()
                .open(new TargetAddress(
                        "s3://lake",
                        Optional.of("http://127.0.0.1:" + server.getLocalPort()),
                        "us-east-1",
                        Optional.of(new TargetAddress.Keys("key", "secret", Optional.empty()))));
    }

    @AfterEach
    void stop() throws IOException {
        target.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                OK,
                OK + "Content-Length: ",
                OK + "Content-Length: 0\r\nConnection: close\r\n\r\n",
                OK + "Content-Length: 99\r\n\r\n<ListBucketResult>"
            })
    void aPageThatBreaksOffIsAskedForAgain(String broken) throws IOException {
        answers.addAll(List.of(
                page("a", "<IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>"),
                broken,
                page("b", "<IsTruncated>false</IsTruncated>")));
        List<String> names = new ArrayList<>();
        target.list("dates", item -> names.add(item.name()));

        assertThat(names).containsExactly("a", "b");
    }

    @Test
    void aDownloadThatBreaksOffGoesOnWhereItWas() throws IOException {
        answers.addAll(List.of(OK, OK + "ETag: \"7\"\r\nContent-Length: 5\r\n\r\nwh", whole("ole")));

        assertThat(target.open("index")).hasContent("whole");
        assertThat(requests).last().asString().contains("Range: bytes=2-", "If-Match: \"7\"");
    }

    @Test
    void aDeletionWhoseFirstTryHadNoAnswerMayStillArrive() throws IOException {
        answers.addAll(List.of(whole(""), "", whole("")));

        assertThat(target.delete("answered")).isTrue();
        assertThat(target.delete("repeated")).isFalse();
    }

    @Test
    void anUploadHasAChecksum() throws IOException {
        answers.add(whole(""));
        target.put("index", "abc".getBytes(UTF_8));

        assertThat(requests).singleElement().asString().contains("Content-MD5: kAFQmDzST7DWlj99KOF/cg==");
    }

    private static String page(String name, String end) {
        return whole("<ListBucketResult><Contents><Key>dates/%s</Key><Size>1</Size></Contents>%s</ListBucketResult>"
                .formatted(name, end));
    }

    private static String whole(String body) {
        return OK + "Connection: close\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private void serve() {
        while (!server.isClosed()) {
            try (Socket client = server.accept()) {
                var request = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
                requests.add(request.lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining("\n")));
                client.getOutputStream()
                        .write(Objects.requireNonNullElse(answers.poll(), "").getBytes(UTF_8));
                client.shutdownOutput();
                request.transferTo(Writer.nullWriter());
            } catch (IOException _) {
                // The client has gone, or the test has ended.
            }
        }
    }
}
