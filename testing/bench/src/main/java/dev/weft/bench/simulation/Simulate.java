package dev.weft.bench.simulation;

import dev.weft.bench.workload.Workload;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Machine;
import dev.weft.training.job.layout.IterationSplit;
import dev.weft.training.job.layout.NodeProfile;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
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
            names = "--network",
            description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    Network.Kind network = Network.Kind.TUNNELS;

    @CommandLine.Option(
            names = "--byte-nanos",
            description = "The processor time of a byte, at both ends together, if not the network's.")
    Double byteNanos;

    @CommandLine.Option(names = "--message-micros", description = "The same of a message.")
    Double messageMicros;

    @CommandLine.Option(
            names = "--latency-micros",
            description = "From one busy node to another, if not the network's.")
    Double latencyMicros;

    @CommandLine.Option(
            names = "--gigabits",
            description = "That a node can send in a second, and receive, if not the network's.")
    Double gigabits;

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
            description =
                    "A file of recorded speeds, or one of one-core, four-cores, busy-hosts, analysts and equal (default: the record for nodes of that many cores).")
    String speeds;

    @CommandLine.Option(
            names = "--slow-nodes",
            split = ",",
            description =
                    "Nodes of wide layers that turn slow for good once the job is planned. Each is its speed in arithmetic and in its links, such as 0.9/0.33.")
    List<String> slowNodes = List.of();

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

    @CommandLine.Option(names = "--held-out", description = "Score so many rows on the job's nodes, and do not train.")
    int heldOut;

    @Override
    public void run() {
        if (heldOut > 0) {
            SimulatedJob.Pass pass = job().score(heldOut);
            System.out.printf(
                    Locale.ROOT,
                    "%.2f s a pass; the busiest node moves %.0f MB, and the mean one %.0f%n",
                    pass.seconds(),
                    pass.bytesMax() / 1e6,
                    pass.bytesMean() / 1e6);
            return;
        }
        SimulatedJob.Outcome outcome = simulate();
        List<IterationSplit> splits = IterationSplit.of(outcome.times());
        List<IterationSplit> steady = splits.subList(splits.size() / 4, splits.size());
        IterationSplit mean = IterationSplit.mean(steady);
        Layout layout = outcome.firstPlan().layout();
        double flops = 6.0 * Workload.parameters(hidden()) * workload.batch() / (provisional ? 2 : 1);
        System.out.printf(
                Locale.ROOT,
                "%.2f s an iteration, %.2f at best, %.1f%% of peak: arithmetic %.2f, links %.2f, slowest node %.2f, round trip %.2f, shifts %.2f; %.1f GB, and %d messages a node; %d shifts; planned as %.2f s with micro-batches of %d rows and pieces of %d%n",
                mean.seconds(),
                steady.stream().mapToDouble(IterationSplit::seconds).min().orElseThrow(),
                100 * flops / mean.seconds() / (1e9 * gigaflops * cores * workers()),
                mean.arithmetic(),
                mean.links(),
                mean.slowestNode(),
                mean.roundTrip(),
                mean.shifts(),
                outcome.bytes() / 1e9 / iterations,
                outcome.messages() / iterations / workers(),
                outcome.shifts(),
                outcome.firstPlan().seconds(),
                layout.microBatch(),
                layout.pieceWidth());
        System.out.println(NodeProfile.criticalPath(outcome.profiles()).entrySet().stream()
                .map(part -> String.format(Locale.ROOT, "%s %.2f", part.getKey(), part.getValue()))
                .collect(Collectors.joining("; ", "The critical path: ", "")));
    }

    SimulatedJob.Outcome simulate() {
        return job().run(iterations);
    }

    private SimulatedJob job() {
        Machine machine = new Machine(1e9 * gigaflops, cores, cores * Workload.TRAINING_BYTES_PER_CORE);
        Program program = precision.applyTo(workload.program(hidden(), design(), optimization()));
        return new SimulatedJob(
                        program,
                        Geometry.parse(geometry),
                        workers(),
                        machine,
                        network(),
                        new RecordedSpeeds(recorded()),
                        !fixedShares,
                        seed)
                .slowing(slowNodes.stream().map(RecordedSpeeds::parse).toList());
    }

    private Network network() {
        Network usual = network.network();
        return new Network(
                Objects.requireNonNullElse(byteNanos, usual.byteNanos()),
                Objects.requireNonNullElse(messageMicros, usual.messageMicros()),
                Objects.requireNonNullElse(latencyMicros, usual.latencyMicros()),
                Objects.requireNonNullElse(gigabits, usual.gigabits()),
                usual.tunnelled());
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
        String name = speeds != null ? speeds : cores == 1 ? "one-core" : "four-cores";
        InputStream known = Simulate.class.getResourceAsStream(name + ".csv");
        try (InputStream in = known != null ? known : Files.newInputStream(Path.of(name))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
