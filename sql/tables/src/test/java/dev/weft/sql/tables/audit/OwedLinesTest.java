package dev.weft.sql.tables.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class OwedLinesTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theNextProcessRecordsOnlyTheWritesWhoseLastLinesWereNotWritten(@TempDir Path folder) {
        var owed = new OwedLines(folder);
        for (String id : List.of("running", "waiting", "written")) {
            owed.owe(id, AuditEvent.of(AuditStream.CHANGES, "ann", "here").withStatement(id, "DROP TABLE t"));
        }
        owed.noteRecorded("written");
        owed.recorded().forEach(owed::forget);
        owed.noteRecorded("waiting");
        owed.owe("last", AuditEvent.of(AuditStream.CHANGES, "ann", "here"));
        while (!Files.exists(folder.resolve("last"))) {
            Thread.onSpinWait();
        }

        List<AuditEvent> log = new ArrayList<>();
        new OwedLines(folder).recover(log::add);

        assertThat(log).map(AuditEvent::queryId).contains("running", "waiting").doesNotContain("written");
    }
}
