package dev.weft.bench.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RecordedRunsTest {
    private static final Path FOLDER = Path.of("../../journal/runs");

    @Test
    void theTablesAndThePictureAreThoseOfTheRecordedRuns() throws IOException {
        ReportCommand.pages(FOLDER)
                .forEach((name, text) -> assertThat(FOLDER.resolve(name))
                        .as("run weft bench report journal/runs")
                        .hasContent(text));
    }

    @Test
    void everyRunSaysHowToRepeatIt() throws IOException {
        assertThat(RecordedRun.allIn(FOLDER))
                .isNotEmpty()
                .allSatisfy(run -> assertThat(List.of("workload", "commit", "command", "machines"))
                        .as(run.file())
                        .allMatch(run::has));
    }
}
