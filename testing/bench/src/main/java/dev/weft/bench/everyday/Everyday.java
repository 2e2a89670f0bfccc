package dev.weft.bench.everyday;

import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "everyday",
        sortOptions = false,
        description = "Prints a table of queries, scoring, loading and starting, beside DuckDB and PyTorch if $PYTHON"
                + " has them. Exits with 1 after a wrong answer.")
public final class Everyday implements Callable<Integer> {
    enum Work {
        START,
        TPCH,
        LOOKUP,
        SCORE,
        CROWD,
        SCANS,
        COUNT,
        FEW,
        CORRECT,
        COPY,
        WINDOWS,
        PANDAS,
        ASOF,
        WIDE,
        LARGE,
        LOAD,
        UNLOAD,
        COMMAND
    }

    @Parameters(paramLabel = "ROW", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    List<Work> chosen = List.of(Work.values());

    @Option(names = "--weft", paramLabel = "FILE", description = "Measures the copy of Weft that has this bin/weft.")
    Optional<Path> launcher = Optional.empty();

    @Option(names = "--server", description = "Uses a running local cluster, and the tables of earlier runs on it.")
    Optional<URI> server = Optional.empty();

    @Option(names = "--data", paramLabel = "D", description = "Keeps the peers' files in this folder, for later runs.")
    Optional<Path> data = Optional.empty();

    @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
    int nodes = 3;

    @Option(names = "--cores-per-node", description = "The peers get all the nodes' cores. Default: ${DEFAULT-VALUE}.")
    int coresPerNode = 2;

    @Option(names = "--memory", description = "Of each node. Default: ${DEFAULT-VALUE}.")
    String memory = "6G";

    @Option(names = "--scale", description = "Of TPC-H, whose orders most rows use. Default: ${DEFAULT-VALUE}.")
    String scale = "3";

    @Option(names = "--files", description = "Of the table that is counted. Default: ${DEFAULT-VALUE}.")
    int files = 300_000;

    @Option(names = "--rounds", description = "That are timed, after one to warm up. Default: ${DEFAULT-VALUE}.")
    int rounds = 3;

    @Option(names = "--seconds", description = "Of a round of short statements. Default: ${DEFAULT-VALUE}.")
    int seconds = 10;

    @Override
    public Integer call() throws IOException {
        Path weft = launcher.orElseGet(Distribution::launcher);
        var clusters =
                LocalCluster.of(nodes).launcher(weft).coresPerNode(coresPerNode).memory(memory);
        List<Row> table = new ArrayList<>();
        System.out.println(Row.HEADER);
        try (var site = new Site(clusters, server, weft, data, scale, rounds)) {
            var peers = new Peers(nodes * coresPerNode, rounds);
            for (Work work : EnumSet.copyOf(chosen)) {
                List<Row> rows = measure(work, site, peers, clusters);
                rows.forEach(row -> System.out.println(row.line()));
                table.addAll(rows);
            }
        }
        return table.stream().anyMatch(row -> row.answers().isWrong()) ? 1 : 0;
    }

    private List<Row> measure(Work work, Site site, Peers peers, LocalCluster.Builder clusters) {
        return switch (work) {
            case START -> List.of(Starts.cluster(clusters, rounds));
            case TPCH -> List.of(Scans.tpch(site, peers));
            case LOOKUP -> new ShortStatements(site, seconds).lookups();
            case SCORE -> new ShortStatements(site, seconds).scores();
            case CROWD -> List.of(Crowds.equalJoins(site));
            case SCANS -> List.of(Crowds.differentScans(site));
            case COUNT -> List.of(Scans.count(site, files));
            case FEW -> new FewRows(site).measure();
            case CORRECT -> new Corrections(site).measure();
            case COPY -> CopiedReadings.measure(site);
            case WINDOWS -> Windows.measure(site, peers);
            case PANDAS -> Frames.measure(site, peers);
            case ASOF -> AsOfJoins.measure(site, peers);
            case WIDE -> List.of(Scoring.wide(site, peers));
            case LARGE -> List.of(Scoring.large(site, peers));
            case LOAD -> List.of(Transfers.load(site, peers));
            case UNLOAD -> List.of(Transfers.unload(site, peers, "parquet"), Transfers.unload(site, peers, "csv"));
            case COMMAND -> List.of(Starts.command(site), Transfers.print(site));
        };
    }
}
