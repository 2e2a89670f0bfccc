package dev.weft.bench;

import dev.weft.bench.analysts.Analysts;
import dev.weft.bench.analysts.Overload;
import dev.weft.bench.estate.Estate;
import dev.weft.bench.estate.SourceReads;
import dev.weft.bench.everyday.Everyday;
import dev.weft.bench.kernels.CompilationSpread;
import dev.weft.bench.kernels.KernelBenchmark;
import dev.weft.bench.night.Night;
import dev.weft.bench.results.ReportCommand;
import dev.weft.bench.simulation.Simulate;
import dev.weft.harness.Sql;
import picocli.CommandLine;

/** {@code weft bench NAME}. */
@CommandLine.Command(
        name = "weft bench",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            Training.class,
            FreightJob.class,
            Night.class,
            Estate.class,
            SourceReads.class,
            SmallJobs.class,
            Flights.class,
            Learning.class,
            BesideTrees.class,
            Planning.class,
            Simulate.class,
            ReportCommand.class,
            Peak.class,
            Queries.class,
            Everyday.class,
            Appends.class,
            Analysts.class,
            Overload.class,
            KernelBenchmark.class,
            CompilationSpread.class
        })
public final class Bench {
    private Bench() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Bench())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((failure, _, _) -> {
                    if (!(failure instanceof Sql.Failure)) {
                        throw failure;
                    }
                    System.err.println("weft bench: " + failure.getMessage());
                    return 1;
                })
                .execute(arguments));
    }
}
