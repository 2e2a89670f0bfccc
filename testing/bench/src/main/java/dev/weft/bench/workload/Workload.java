package dev.weft.bench.workload;

import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** The main job at each size: twelve weight layers, ten of them wide, with 256 inputs and 16 classes. */
public enum Workload {
    DESK(8, 2048, 4096, 125),
    RACK(25, 6110, 8192, 1000),
    QUARTER(100, 12_234, 8192, 250),
    FULL(400, 24_482, 8192, 250),
    TARGET(400, 24_482, 8192, 250),
    THOUSAND(997, 24_482, 8192, 250);

    /** What a node of one core and 4 GiB has left for training. */
    public static final long TRAINING_BYTES_PER_CORE = 1_600_000_000L;

    /** What {@code residual = true} gives. */
    public static final NetworkDesign RESIDUAL =
            new NetworkDesign(2, NetworkDesign.Normalization.LAYER, NetworkDesign.InitialWeights.AUTO, 0);

    public static final int INPUTS = 256;
    public static final int CLASSES = 16;
    private static final int HIDDEN_LAYERS = 11;

    private final int workers;
    private final int width;
    private final int batch;
    private final int megabytesPerWorker;

    Workload(int workers, int width, int batch, int megabytesPerWorker) {
        this.workers = workers;
        this.width = width;
        this.batch = batch;
        this.megabytesPerWorker = megabytesPerWorker;
    }

    public static List<Integer> hidden(int width) {
        return Collections.nCopies(HIDDEN_LAYERS, width);
    }

    public static long parameters(List<Integer> hidden) {
        long parameters = 0;
        long inputs = INPUTS;
        for (int width : hidden) {
            parameters += (inputs + 1) * width;
            inputs = width;
        }
        return parameters + (inputs + 1) * CLASSES;
    }

    public int workers() {
        return workers;
    }

    public int width() {
        return width;
    }

    public int batch() {
        return batch;
    }

    public int megabytesPerWorker() {
        return megabytesPerWorker;
    }

    /** The standard network with plain gradient descent, bound for this workload's batch. */
    public Program program(List<Integer> hidden) {
        return program(hidden, NetworkDesign.PLAIN);
    }

    public Program program(List<Integer> hidden, NetworkDesign design) {
        return program(hidden, design, ProgramCompiler.PLAIN_DESCENT);
    }

    /** A step of the optimizer always has the workload's batch, so with the provisional update an iteration has half of it. */
    public Program program(List<Integer> hidden, NetworkDesign design, Optimization optimization) {
        int rows = optimization.provisional() ? batch / 2 : batch;
        var options = new StandardNetwork.Options(
                StandardNetwork.Task.CLASSIFICATION,
                hidden,
                StandardNetwork.Activation.RELU,
                0,
                false,
                design,
                optimization);
        return ProgramCompiler.bind(
                StandardNetwork.forwardPass(options),
                new Signature(rows, INPUTS, CLASSES, 1, Map.of(StandardNetwork.LEARNING_RATE, 1e-3)),
                options.optimization());
    }
}
