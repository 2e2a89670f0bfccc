package dev.weft.bench.results;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** {@code weft bench report}. */
@CommandLine.Command(name = "report", description = "Makes the tables and the picture of a folder of recorded runs.")
public final class ReportCommand implements Callable<Integer> {
    /** The first release, which later runs are compared with. */
    private static final String BASELINE = "93ebad7";

    @CommandLine.Parameters(description = "Such as journal/runs.")
    Path folder;

    @Override
    public Integer call() throws IOException {
        for (Map.Entry<String, String> page : pages(folder).entrySet()) {
            Files.writeString(folder.resolve(page.getKey()), page.getValue());
        }
        return 0;
    }

    /** The text of each file that is made, by its name. */
    static Map<String, String> pages(Path folder) throws IOException {
        List<RecordedRun> runs = RecordedRun.allIn(folder);
        List<List<Series>> clusters = Series.byCluster(runs, BASELINE);
        return Map.of("README.md", ResultTables.page(runs, clusters), "scaling.svg", ScalingPlot.of(clusters));
    }
}
