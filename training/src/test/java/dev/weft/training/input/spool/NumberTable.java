package dev.weft.training.input.spool;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.input.order.IdRange;
import dev.weft.training.input.scan.ScanLane;
import dev.weft.training.input.scan.SourceCut;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.input.scan.SourcePart;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SourceScanner;
import dev.weft.training.input.scan.SourceStages;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A source of one column of small integers. Every scan deals its pages to the nodes in a new random way. */
final class NumberTable implements SourceEngine {
    private static final int PAGE_ROWS = 5000;

    final Map<String, SourceScanner> scanners = new LinkedHashMap<>();
    int rows;
    int storedRows;
    int scans;
    long rowsRead;
    /** How many columns hold the same numbers. */
    int width = 1;

    /** Gives the class of a value, in a last column. */
    Optional<IntUnaryOperator> label = Optional.empty();

    IntUnaryOperator hashOfValue = IntUnaryOperator.identity();

    /** If there are any, it passes for a large join, with a stage that reads a row for each and sets none aside. */
    int stageShares;

    Runnable afterEachScan = () -> {};
    private final IntUnaryOperator values;

    NumberTable(int rows, IntUnaryOperator values) {
        this.rows = rows;
        storedRows = rows;
        this.values = values;
    }

    @Override
    public double heldBytesMax() {
        return Double.POSITIVE_INFINITY;
    }

    @Override
    public SourceCut cut(FrozenQuery source, SourceScan.Task task, int partsWanted) {
        scans++;
        if (stageShares > 0) {
            var stage = new SourceStages.Stage(
                    0, List.of(), stageShares, Optional.empty(), Optional.empty(), List.of(), Optional.empty());
            return SourceCut.after(new SourceStages("", List.of(stage), 1, List.of()), "");
        }
        return new SourceCut(List.of(""), List.of(), partsWanted);
    }

    @Override
    public Map<String, Long> scan(FrozenQuery source, SourceScan scan, SourcePart part) {
        List<Integer> starts = new ArrayList<>();
        for (int start = 0; start < rows; start += PAGE_ROWS) {
            int share = start / PAGE_ROWS % part.cut().shares();
            if (part.fromShare() <= share && share < part.toShare()) {
                starts.add(start);
            }
        }
        Collections.shuffle(starts);
        List<String> nodes = List.copyOf(scanners.keySet());
        List<SourceColumn> columns = columns(source);
        Map<String, Long> counts = new HashMap<>();
        for (int page = 0; page < starts.size(); page++) {
            String node = nodes.get(page % nodes.size());
            int size = Math.min(PAGE_ROWS, rows - starts.get(page));
            ScanLane lane = scanners.get(node).open(scan, columns);
            int start = starts.get(page);
            List<Cells> cells = new ArrayList<>(Collections.nCopies(width, new Numbers(start, values, hashOfValue)));
            label.ifPresent(classes -> cells.add(new Numbers(start, values.andThen(classes), hashOfValue)));
            lane.add(new RowPage(size, cells));
            lane.finish();
            rowsRead += size;
            counts.merge(node, (long) size, Long::sum);
        }
        afterEachScan.run();
        return counts;
    }

    @Override
    public long rowsBeforeJoins(FrozenQuery source, SourceScan.Task task) {
        return stageShares > 0 ? rows : 0;
    }

    @Override
    public Map<String, Long> stage(
            FrozenQuery source, SourceScan scan, SourceStages plan, SourceStages.Stage stage, int from, int to) {
        rowsRead += to - from;
        afterEachScan.run();
        return Map.of();
    }

    @Override
    public FrozenQuery freeze(SourceQuery query, Snapshot snapshot) {
        return new FrozenQuery(query, "", List.of(), List.of(), 0);
    }

    @Override
    public List<SourceColumn> columns(FrozenQuery source) {
        return Stream.concat(
                        IntStream.range(0, width).mapToObj(column -> column == 0 ? "x" : "x" + column),
                        label.stream().map(_ -> "y"))
                .map(name -> new SourceColumn(name, "integer", SourceColumn.Kind.NUMBER))
                .toList();
    }

    @Override
    public long storedRows(FrozenQuery source) {
        return storedRows;
    }

    @Override
    public Map<String, Long> commonValues(
            FrozenQuery source,
            ColumnRoles roles,
            Optional<Holdout> holdout,
            Optional<IdRange> sample,
            SourceColumn column,
            int limit) {
        throw new UnsupportedOperationException();
    }

    private record Numbers(int start, IntUnaryOperator values, IntUnaryOperator hashOfValue) implements Cells {
        @Override
        public boolean isNull(int row) {
            return false;
        }

        @Override
        public double number(int row) {
            return values.applyAsInt(start + row);
        }

        @Override
        public long hash(int row) {
            return hashOfValue.applyAsInt(values.applyAsInt(start + row));
        }

        @Override
        public String text(int row) {
            return String.valueOf(values.applyAsInt(start + row));
        }

        @Override
        public int length(int row) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void vector(int row, double[] into) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void terms(int row, ObjDoubleConsumer<String> consumer) {
            throw new UnsupportedOperationException();
        }
    }
}
