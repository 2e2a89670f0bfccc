package dev.weft.sql.tables.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuditLimitsTest {
    private long nanos;
    private final Clock clock = new Clock() {
        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public void sleep(Duration duration) {
            nanos += duration.toNanos();
        }
    };

    @Test
    void aFloodIsCountedAndLeavesRoomForOthers() {
        var queue = new AuditQueue(AuditStream.CHANGES, clock);
        for (int sent = 0; sent < 20_000; sent++) {
            queue.add(change("mallory"));
        }
        queue.add(change("ann"));

        List<AuditEvent> lines = parse(take(queue));
        assertThat(lines).hasSizeLessThan(5_000).anyMatch(line -> line.user().equals("ann") && line.skipped() == 0);
        assertThat(lines.stream()
                        .filter(line -> line.user().equals("mallory"))
                        .mapToLong(line -> Math.max(1, line.skipped()))
                        .sum())
                .isEqualTo(20_000);
    }

    @Test
    void strangersFromAnyNumberOfAddressesStayWithinTheRate() {
        var queue = new AuditQueue(AuditStream.STRANGERS, clock);
        long bytes = 0;
        for (int second = 0; second < 100; second++) {
            for (int stranger = 0; stranger < 500; stranger++) {
                queue.add(AuditEvent.of(AuditStream.STRANGERS, null, "10.0.%d.%d".formatted(second, stranger)));
            }
            bytes += take(queue).length;
            nanos += Duration.ofSeconds(1).toNanos();
        }
        assertThat(bytes)
                .isBetween(100 * AuditStream.STRANGERS.bytesPerSecond, 160 * AuditStream.STRANGERS.bytesPerSecond);
    }

    @Test
    void linesStayInTheQueueUntilTheyAreWrittenWhateverBecomesOfTheirWriter() {
        var queue = new AuditQueue(AuditStream.CHANGES, clock);
        queue.add(change("ann"));
        queue.waiting();
        queue.add(change("bob"));
        byte[] secondTry = queue.waiting();
        queue.add(change("cy"));
        queue.remove(secondTry.length);

        assertThat(parse(secondTry)).extracting(AuditEvent::user).containsExactly("ann", "bob");
        assertThat(parse(queue.waiting())).extracting(AuditEvent::user).containsExactly("cy");
    }

    @Test
    void theOldestFilesOfAFullStreamGoAndNoOthers() {
        AuditFile grant = new AuditFile(AuditFile.nameFor(AuditStream.GRANTS, "g", 0), 100, 0);
        List<AuditFile> files = new ArrayList<>(List.of(grant));
        for (int written = 1; written <= 1000; written++) {
            files.add(new AuditFile(AuditFile.nameFor(AuditStream.QUERIES, "g", written), 1 << 20, written));
        }
        assertThat(AuditFile.toKeep(files)).hasSize(257).contains(grant).containsAll(files.subList(745, 1001));
    }

    @Test
    void whatASlowClockWritesIsNotTheFirstToGo(@TempDir Path directory) throws IOException {
        var folder = new AuditFolder(directory);
        folder.append(AuditFile.nameFor(AuditStream.CHANGES, "g", 1), 0, UTF_8.encode("{}"), 9000);

        assertThat(folder.nextWrittenMillis(1000)).isEqualTo(9001);
        assertThat(folder.nextWrittenMillis(20_000)).isEqualTo(20_000);
    }

    @Test
    void aTornLineHidesNoOther(@TempDir Path directory) throws IOException {
        var folder = new AuditFolder(directory);
        String name = AuditFile.nameFor(AuditStream.CHANGES, "g", -1);
        String line = Json.write(change("ann")) + "\n";
        folder.append(name, 0, UTF_8.encode(line + "\0\0\0\n" + line + line.substring(0, 30)), 0);

        assertThat(folder.events(name)).extracting(AuditEvent::user).containsExactly("ann", "ann");
    }

    @Test
    void aLongStatementKeepsBothItsEnds() {
        String kept = change("ann")
                .withStatement("q", "/*" + "😀".repeat(1 << 20) + "*/ DROP TABLE t")
                .statement();

        assertThat(kept).hasSizeLessThanOrEqualTo(4000).startsWith("/*").endsWith("DROP TABLE t");
        assertThat(new String(kept.getBytes(UTF_8), UTF_8)).isEqualTo(kept);
    }

    private static byte[] take(AuditQueue queue) {
        byte[] lines = queue.waiting();
        queue.remove(lines.length);
        return lines;
    }

    private static AuditEvent change(String user) {
        return AuditEvent.of(AuditStream.CHANGES, user, "10.0.0.1").withStatement("q", "INSERT INTO t VALUES (1)");
    }

    private static List<AuditEvent> parse(byte[] lines) {
        return new String(lines, UTF_8)
                .lines()
                .map(line -> Json.read(line, AuditEvent.class))
                .toList();
    }
}
