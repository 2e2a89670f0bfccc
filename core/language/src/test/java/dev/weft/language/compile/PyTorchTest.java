package dev.weft.language.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The standard network's options against 20 steps of PyTorch from the same weights, which {@code pytorch_steps.py} recorded. */
final class PyTorchTest {
    private static final int ROWS = 13;
    private static final int FEATURES = 5;
    private static final int CLASSES = 3;
    private static final double TOLERANCE = 1e-5;

    static Stream<Named<List<String>>> recordings() throws IOException {
        return Stream.of(Files.readString(Path.of("src/test/golden/pytorch-steps.txt"))
                        .split("\n\n"))
                .skip(1)
                .map(paragraph -> paragraph.lines().toList())
                .map(lines -> Named.of(lines.getFirst(), lines));
    }

    @ParameterizedTest
    @MethodSource("recordings")
    void twentyStepsGiveTheSameLossesAndParameters(List<String> recording) {
        Map<String, String> given = Stream.of(recording.getFirst().split(" "))
                .collect(Collectors.toMap(option -> option.split("=")[0], option -> option.split("=")[1]));
        Map<String, double[]> expected = new HashMap<>();
        for (String line : recording.subList(1, recording.size())) {
            String[] words = line.split(" ");
            expected.put(
                    words[0],
                    Stream.of(words).skip(1).mapToDouble(Double::parseDouble).toArray());
        }
        StandardNetwork.Options options = options(given);
        boolean classes = options.task() == StandardNetwork.Task.CLASSIFICATION;
        Signature signature = new Signature(
                ROWS, FEATURES, classes ? CLASSES : 1, 7, Map.of("learning_rate", number(given, "learning_rate")));
        Run run =
                new Run(ProgramCompiler.bind(StandardNetwork.forwardPass(options), signature, options.optimization()));
        run.state().forEach((slot, values) -> {
            if (List.of("weights", "biases").contains(slot.family())) {
                double salt = slot.indices().getFirst() + (slot.family().equals("biases") ? 0.5 : 0);
                run.set(slot, Run.table(values.length, values[0].length, (row, col) -> sine(row, col, salt) / 2));
            }
        });

        double[] losses = new double[expected.get("losses").length];
        Arrays.setAll(losses, done -> run.step(batch(done + 1, classes)));

        assertThat(losses).hasSize(20).containsExactly(expected.remove("losses"), within(TOLERANCE));
        Map<Slot, double[][]> parameters = run.state();
        parameters.keySet().removeIf(slot -> slot.family().contains("_moment"));
        assertThat(parameters.keySet()).map(Slot::toString).hasSameElementsAs(expected.keySet());
        parameters.forEach((slot, values) -> assertThat(
                        Stream.of(values).flatMapToDouble(Arrays::stream).toArray())
                .as("%s", slot)
                .containsExactly(expected.get(slot.toString()), within(TOLERANCE)));
    }

    private static StandardNetwork.Options options(Map<String, String> given) {
        return new StandardNetwork.Options(
                choice(given, "task", StandardNetwork.Task.class),
                Stream.of(given.get("hidden").split(",")).map(Integer::valueOf).toList(),
                choice(given, "activation", StandardNetwork.Activation.class),
                0,
                Boolean.parseBoolean(given.get("weighted")),
                new NetworkDesign(
                        (int) number(given, "block_layers"),
                        choice(given, "normalization", NetworkDesign.Normalization.class),
                        NetworkDesign.InitialWeights.AUTO,
                        number(given, "quantile")),
                new Optimization(
                        choice(given, "optimizer", StandardNetwork.Optimizer.class),
                        number(given, "weight_decay"),
                        number(given, "clip_norm"),
                        new Optimization.RateSchedule(
                                (int) number(given, "warmup_iterations"),
                                (int) number(given, "decay_iterations"),
                                choice(given, "decay_shape", Optimization.DecayShape.class),
                                number(given, "decay_to"))));
    }

    private static Run.Batch batch(int step, boolean classes) {
        double[][] features = Run.table(ROWS, FEATURES, (row, col) -> sine(row, col, 10 * step));
        Run.Cell isLargest = (row, col) -> features[row][col]
                        == Arrays.stream(features[row], 0, CLASSES).max().orElseThrow()
                ? 1
                : 0;
        return new Run.Batch(
                features,
                classes ? Run.table(ROWS, CLASSES, isLargest) : Run.table(ROWS, 1, (row, _) -> features[row][0]),
                Run.table(ROWS, 1, (row, _) -> Math.abs(sine(row, 0, -step))));
    }

    private static double sine(int row, int col, double salt) {
        return (float) Math.sin(salt + 1.7 * row * row + 2.3 * col + row * col);
    }

    private static double number(Map<String, String> given, String name) {
        return Double.parseDouble(given.get(name));
    }

    private static <E extends Enum<E>> E choice(Map<String, String> given, String name, Class<E> type) {
        return Enum.valueOf(type, given.get(name).toUpperCase(Locale.ROOT));
    }
}
