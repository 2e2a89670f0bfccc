package dev.weft.sql.tables.connector.scope;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SlowLeaderTimeTravelTest {
    /** The pause is a real one too, since a snapshot's age goes by the real clock. */
    @Test
    void aReadOfALaterMomentSeesNothingThatWasWrittenAfterItsSnapshot(@TempDir Path directory) {
        Duration half = Duration.ofSeconds(1);
        try (var table = new ClockedTable(directory)) {
            long seen = table.write();
            table.versionAt(table.shownTime());
            table.pass(Duration.ofMinutes(1));

            long read = table.versionAt(table.shownTime().plus(half), () -> {
                table.pass(half);
                table.write();
                table.pass(half);
                Uninterruptibles.sleepUninterruptibly(half.multipliedBy(2));
            });

            assertThat(read).isEqualTo(seen);
        }
    }
}
