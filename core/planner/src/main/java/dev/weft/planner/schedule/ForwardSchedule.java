package dev.weft.planner.schedule;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.frame.Frames;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.MemoryPolicy;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.planner.place.OperatorPlacement;
import dev.weft.planner.place.SlotLocations;
import dev.weft.planner.place.WorkBox;
import dev.weft.planner.schedule.TaskGenerator.Outlet;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A node's tasks for predicting rows with a version whose weights lie as a job's layout has them. The rows pass in equal <em>rounds</em>.
 * No gradient comes back to slow the first layer down, so the nodes that take rows in wait for each round's predictions instead.
 * Where there is room they wait for only half of them, so that the next round enters while this one drains.
 *
 * @param layout as the tasks are sliced
 */
public record ForwardSchedule(Schedule schedule, Layout layout, int roundRows) {
    /** A round has more rows than a batch only while its widest value stays this small. */
    private static final long ROUND_BYTES = 16L << 20;

    /** With fewer rows, a product waits for its weights to come from memory. */
    private static final int ROWS_MIN = 64;

    /**
     * @param steady the typical iteration of the job, whose needs have settled where the light slots live
     * @param program of the version, which need not be the job's
     */
    public static ForwardSchedule of(
            Layout ofJob, Frame steady, Program program, long version, int rows, IntPredicate nodes) {
        int rounds = Math.ceilDiv(rows, roundRowsMax(ofJob, steady, program, version));
        int roundRows = Math.max(Math.ceilDiv(rows, rounds), Math.max(2, ofJob.replicas()));
        Layout layout = ofJob.withGroupRowsMax(ofJob.groupRows())
                .withMicroBatch(Math.max(ofJob.microBatch(), isRoomy(ofJob) ? ROWS_MIN : 1))
                .with(new MemoryPolicy(0, false, ofJob.thrift().repacks(), List.of()));
        Frame frame = Frames.ofScoring(program.scoring(version, roundRows).orElseThrow());
        Map<Slot, List<Tile>> weights = new FrameScheduler(ofJob, steady, _ -> false).resume(program, version);
        var placement = new OperatorPlacement(frame, layout, TurnWeights.EVEN, new SlotLocations(layout), weights);
        return new ForwardSchedule(
                TaskGenerator.lower(frame, layout, placement, outlets(frame, layout, placement, isRoomy(ofJob)), nodes),
                layout,
                roundRows);
    }

    /** A round takes no more memory than the rows that training has under way, unless that is little. */
    private static int roundRowsMax(Layout layout, Frame steady, Program program, long version) {
        int batch = batched(steady.operators()).mapToInt(Shape::rows).max().orElse(0);
        long underWay = layout.thrift().window() > 0 ? layout.thrift().window() : batch;
        int width = widthOf(program.scoring(version, 2).orElseThrow().operators());
        long alike = underWay * Math.min(width, widthOf(steady.operators())) / width;
        return Math.clamp(
                Math.max(alike, isRoomy(layout) ? ROUND_BYTES / Float.BYTES / width : 0), 1, Integer.MAX_VALUE);
    }

    private static int widthOf(List<Operator> operators) {
        return batched(operators).mapToInt(Shape::cols).max().orElse(1);
    }

    private static boolean isRoomy(Layout layout) {
        return layout.thrift().equals(MemoryPolicy.NONE);
    }

    private static Stream<Shape> batched(List<Operator> operators) {
        return operators.stream().map(Operator::shape).filter(Shape::batched);
    }

    private static List<Outlet> outlets(Frame frame, Layout layout, OperatorPlacement placement, boolean overlap) {
        int result = frame.results().getFirst().operator();
        Shape shape = frame.operators().get(result).shape();
        List<Integer> entrances = entrances(frame, placement);
        List<Tile> predictions = new ArrayList<>();
        List<Tile> ends = new ArrayList<>();
        for (int replica = 0; replica < layout.replicas(); replica++) {
            Span rows = layout.rowsOf(replica, shape.rows());
            var last = new Rect(new Span(rows.to() - 1, rows.to()), Span.of(1));
            int node = placement.tiles(result).stream()
                    .filter(tile -> tile.rect().overlaps(last))
                    .findFirst()
                    .orElse(placement.tiles(result).getFirst())
                    .node();
            predictions.add(new Tile(new Rect(rows, Span.of(shape.cols())), node));
            int row = overlap ? rows.from() + rows.length() / 2 : rows.to() - 1;
            var awaited = new Rect(new Span(row, row + 1), Span.of(1));
            for (int entrance : entrances) {
                if (entrance / layout.nodesPerReplica() == replica) {
                    ends.add(new Tile(awaited, entrance));
                }
            }
        }
        return List.of(
                new Outlet(new Work.Predict(), result, 0, predictions), new Outlet(new Work.Await(), result, 0, ends));
    }

    private static List<Integer> entrances(Frame frame, OperatorPlacement placement) {
        List<Operator> operators = frame.operators();
        return IntStream.range(0, operators.size())
                .filter(id -> !placement.isFree(id) && operators.get(id).shape().batched())
                .filter(id -> operators.get(id).inputs().stream()
                        .allMatch(input -> placement.isFree(input)
                                || !operators.get(input).shape().batched()))
                .boxed()
                .flatMap(id -> placement.boxes(id).stream().map(WorkBox::node))
                .distinct()
                .toList();
    }
}
