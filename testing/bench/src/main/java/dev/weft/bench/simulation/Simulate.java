package dev.weft.bench.simulation;

import dev.weft.bench.workload.Workload;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.training.job.layout.IterationSplit;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;

/** {@code weft bench simulate}: what a cluster that is not there would do, so that an idea can be tried before machines are paid for. */
@CommandLine.Command(
        name = "simulate",
        description =
                "Runs the real schedules and balancing of the main job on recorded speeds, without the arithmetic.")
public final class Simulate implements Runnable {
    @CommandLine.Parameters(description = "One of ${COMPLETION-CANDIDATES}.")
    Workload workload;

    @CommandLine.Option(names = "--workers", description = "If not the workload's number.")
    int workers;

    @CommandLine.Option(names = "--width", description = "Of all hidden layers, if not the workload's.")
    int width;

    @CommandLine.Option(names = "--cores-per-node", description = "Default: ${DEFAULT-VALUE}.")
    int cores = 1;

    @CommandLine.Option(
            names = "--gigaflops",
            description = "Of the mean core in a large product of float32 (default: ${DEFAULT-VALUE}).")
    double gigaflops = 150;

    @CommandLine.Option(
            names = "--byte-nanos",
            description = "The processor time of a byte, at both ends together (default: ${DEFAULT-VALUE}).")
    double byteNanos = 11.7;

    @CommandLine.Option(names = "--message-micros", description = "The same of a message (default: ${DEFAULT-VALUE}).")
    double messageMicros = 530;

    @CommandLine.Option(
            names = "--latency-micros",
            description = "From one busy node to another (default: ${DEFAULT-VALUE}).")
    double latencyMicros = 1800;

    @CommandLine.Option(
            names = "--gigabits",
            description = "That a node can send in a second, and receive (default: no limit).")
    double gigabits = Double.POSITIVE_INFINITY;

    /**
     * Mixed precision sends 45% of the bytes. It is off as it is for a model; choose it to simulate one that has it.
     * See journal/mixed-precision.md.
     */
    @CommandLine.Option(
            names = "--precision",
            description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    Precision precision = Precision.FLOAT32;

    /**
     * Residual blocks learn in fewer steps, which this simulator cannot show. It shows their price: 83% of the plain
     * speed on 25 nodes. They are off as they are for a model; turn them on, or choose a normalisation below, to price
     * one that has them. See journal/derived-gradients.md.
     */
    @CommandLine.Option(names = "--residual", description = "Blocks of two layers, with layer normalisation.")
    boolean residual;

    @CommandLine.Option(
            names = "--normalization",
            description = "One of ${COMPLETION-CANDIDATES}, if not the network's usual.")
    NetworkDesign.Normalization normalization;

    /**
     * Clipping gains no speed: it left 93% of the plain speed on 25 nodes. It is off as it is for a model; turn it on
     * to price one that has it. See journal/derived-gradients.md.
     */
    @CommandLine.Option(names = "--clip", description = "Clip the gradients by their common norm.")
    boolean clips;

    /**
     * This was 1.01 to 1.25 times as fast here, on 25 to 400 nodes. It is off as it is for a model, since it may need
     * more steps; turn it on to see what a cluster would gain. See journal/provisional-update.md.
     */
    @CommandLine.Option(
            names = "--provisional",
            description = "The provisional update. An iteration then has half of the batch, and two make a step.")
    boolean provisional;

    @CommandLine.Option(
            names = "--optimizer",
            description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    Optimizer optimizer = Optimizer.SGD;

    @CommandLine.Option(names = "--muon-tile", description = "Default: ${DEFAULT-VALUE}.")
    int muonTile = 128;

    @CommandLine.Option(names = "--average-iterations", description = "Above 0, the weights are averaged too.")
    int averageIterations;

    @CommandLine.Option(names = "--geometry", description = "Such as 'micro_batch = 64'.")
    String geometry = "";

    @CommandLine.Option(
            names = "--speeds",
            description = "A file of recorded speeds (default: those of 100 virtual machines).")
    Path speeds;

    /**
     * Fixed shares gain nothing but a baseline. It is off because real jobs shift tiles; turn it on to see what
     * shifting is worth. See journal/pipeline-simulator.md and journal/shifting-tiles.md.
     */
    @CommandLine.Option(names = "--fixed-shares", description = "Never shift tiles.")
    boolean fixedShares;

    @CommandLine.Option(names = "--iterations", description = "Default: ${DEFAULT-VALUE}.")
    int iterations = 24;

    @CommandLine.Option(names = "--seed", description = "Draws the machines (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Override
    public void run() {
        SimulatedJob.Outcome outcome = simulate();
        List<IterationSplit> splits = IterationSplit.of(outcome.times());
        IterationSplit mean = IterationSplit.mean(splits.subList(splits.size() / 4, splits.size()));
        Layout layout = outcome.firstPlan().layout();
        double flops = 6.0 * Workload.parameters(hidden()) * workload.batch() / (provisional ? 2 : 1);
        System.out.printf(
                Locale.ROOT,
                "%.2f s an iteration, %.1f%% of peak: arithmetic %.2f, links %.2f, slowest node %.2f, round trip %.2f; %.1f GB, and %d messages a node; %d shifts; planned as %.2f s with micro-batches of %d rows and pieces of %d%n",
                mean.seconds(),
                100 * flops / mean.seconds() / (1e9 * gigaflops * cores * workers()),
                mean.arithmetic(),
                mean.links(),
                mean.slowestNode(),
                mean.roundTrip(),
                outcome.bytes() / 1e9 / iterations,
                outcome.messages() / iterations / workers(),
                outcome.shifts(),
                outcome.firstPlan().seconds(),
                layout.microBatch(),
                layout.pieceWidth());
    }

    SimulatedJob.Outcome simulate() {
        Machine machine = new Machine(1e9 * gigaflops, cores, cores * Workload.TRAINING_BYTES_PER_CORE);
        Program program = precision.applyTo(workload.program(hidden(), design(), optimization()));
        return new SimulatedJob(
                        program,
                        Geometry.parse(geometry),
                        workers(),
                        machine,
                        new LinkCosts(byteNanos * gigaflops, 1e3 * messageMicros * gigaflops, 1e-6 * latencyMicros),
                        1e9 * gigabits / Byte.SIZE,
                        new RecordedSpeeds(recorded()),
                        !fixedShares,
                        seed)
                .run(iterations);
    }

    private NetworkDesign design() {
        NetworkDesign usual = residual ? Workload.RESIDUAL : NetworkDesign.PLAIN;
        return normalization == null
                ? usual
                : new NetworkDesign(usual.blockLayers(), normalization, usual.initialWeights(), usual.quantile());
    }

    private Optimization optimization() {
        return new Optimization(
                optimizer,
                0,
                clips ? 1 : 0,
                Optimization.RateSchedule.CONSTANT,
                provisional,
                0,
                averageIterations,
                optimizer == Optimizer.MUON ? muonTile : 0);
    }

    private int workers() {
        return workers > 0 ? workers : workload.workers();
    }

    private List<Integer> hidden() {
        return Workload.hidden(width > 0 ? width : workload.width());
    }

    private String recorded() {
        try (InputStream in =
                speeds == null ? Simulate.class.getResourceAsStream("machines.csv") : Files.newInputStream(speeds)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
