package dev.weft.executor.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.executor.Deal;
import dev.weft.executor.NodeMemory;
import dev.weft.executor.Retiling;
import dev.weft.executor.RunSpec;
import dev.weft.language.Program;
import dev.weft.language.network.StandardNetwork;
import dev.weft.planner.Planner;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.TurnWeights;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Nodes tell their messages apart by the numbers of frames, so all must cut the same frames, whenever they joined. */
final class ScheduleStreamTest {
    private static final Program PROGRAM = ExecutorTest.bind(
            StandardNetwork.text(new StandardNetwork.Options(
                    StandardNetwork.Task.CLASSIFICATION,
                    List.of(4096, 4096, 4096),
                    StandardNetwork.Activation.RELU,
                    StandardNetwork.Optimizer.SGD,
                    0,
                    0,
                    false)),
            4096,
            13,
            5);

    private record Cut(long number, long firstIteration, int iterations) {}

    /** An iteration counts as long on two nodes, and not on three. */
    @Test
    void aNodeThatJoinsAfterAnotherCutsTheSameFrames() {
        assertThat(ArithmeticProfile.of(PROGRAM).flops()).isBetween(2 * 3e11, 3 * 3e11);
        Retiling first = Rehearsal.joining(8, layout(2), layout(3));
        Retiling second = Rehearsal.joining(16, layout(3), layout(4));

        List<Cut> ofFounder = cuts(stream(0, layout(2), -1, new TreeMap<>(), first, second), 16);

        assertThat(cuts(stream(2, layout(2), 7, new TreeMap<>(), first, second), 16))
                .isEqualTo(ofFounder);
        assertThat(cuts(stream(3, layout(3), 15, new TreeMap<>(), second), 16)).isEqualTo(ofFounder);
    }

    @Test
    void aDealThatComesAgainChangesNothing() {
        var old = new Deal(3, new TurnWeights(List.of(1, 2, 3)));
        var latest = new Deal(12, new TurnWeights(List.of(3, 2, 1)));
        NavigableMap<Long, Deal> deals = new TreeMap<>();
        List.of(old, latest).forEach(deal -> deals.put(deal.from(), deal));
        List<Cut> once = cuts(stream(0, layout(3), -1, new TreeMap<>(deals)), 15);

        ScheduleStream twice = stream(1, layout(3), -1, deals);
        while (twice.iteration() < 15) {
            twice.next();
        }
        deals.put(old.from(), old);

        assertThat(cuts(twice, 15)).isEqualTo(once);
    }

    private static Layout layout(int nodes) {
        return Planner.plan(
                        PROGRAM,
                        Geometry.parse("nodes = %d, layout = pipeline".formatted(nodes)),
                        Collections.nCopies(nodes, new Machine(1e11, 1, 8L << 30)),
                        LinkCosts.LOOPBACK)
                .layout();
    }

    private static ScheduleStream stream(
            int self, Layout layout, long fromVersion, NavigableMap<Long, Deal> deals, Retiling... changes) {
        NavigableMap<Long, Retiling> retilings = new TreeMap<>();
        List.of(changes).forEach(retiling -> retilings.put(retiling.from(), retiling));
        var spec =
                new RunSpec("", PROGRAM, layout, self, List.of(), fromVersion, 1, 1, new NodeMemory(1).open(1), true);
        return new ScheduleStream(spec, retilings, deals);
    }

    /** The frames that compute, of twelve iterations. */
    private static List<Cut> cuts(ScheduleStream stream, long from) {
        List<Cut> cuts = new ArrayList<>();
        while (stream.iteration() < from + 12) {
            long first = stream.iteration();
            ScheduleStream.Numbered next = stream.next();
            if (first >= from && next.schedule().frame().completes() > 0) {
                cuts.add(new Cut(next.number(), first, next.schedule().frame().completes()));
            }
        }
        return cuts;
    }
}
