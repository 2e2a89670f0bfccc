package dev.weft.trainer.feed.spool;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.trainer.feed.Source;
import dev.weft.trainer.feed.SourceQuery;
import dev.weft.trainer.feed.encoding.Cells;
import dev.weft.trainer.feed.encoding.Column;
import dev.weft.trainer.feed.encoding.Rows;
import dev.weft.trainer.feed.encoding.fit.Roles;
import dev.weft.trainer.feed.scan.Database;
import dev.weft.trainer.feed.scan.Lane;
import dev.weft.trainer.feed.scan.Scan;
import dev.weft.trainer.feed.scan.Scanner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjDoubleConsumer;

/** A source of one column of small integers. Every scan deals its pages to the nodes in a new random way. */
final class NumberTable implements Database {
    private static final List<Column> COLUMNS = List.of(new Column("x", "integer", Column.Kind.NUMBER));
    private static final int PAGE_ROWS = 5000;

    final Map<String, Scanner> scanners = new LinkedHashMap<>();
    int rows;
    int storedRows;
    int scans;
    private final IntUnaryOperator values;

    NumberTable(int rows, IntUnaryOperator values) {
        this.rows = rows;
        storedRows = rows;
        this.values = values;
    }

    @Override
    public Map<String, Long> scan(Source source, Scan scan) {
        scans++;
        List<Integer> starts = new ArrayList<>();
        for (int start = 0; start < rows; start += PAGE_ROWS) {
            starts.add(start);
        }
        Collections.shuffle(starts);
        List<String> nodes = List.copyOf(scanners.keySet());
        Map<String, Long> counts = new HashMap<>();
        for (int page = 0; page < starts.size(); page++) {
            String node = nodes.get(page % nodes.size());
            int size = Math.min(PAGE_ROWS, rows - starts.get(page));
            Lane lane = scanners.get(node).open(scan, COLUMNS);
            lane.add(new Rows(size, List.of(new Numbers(starts.get(page), values))));
            lane.finish();
            counts.merge(node, (long) size, Long::sum);
        }
        return counts;
    }

    @Override
    public Source freeze(SourceQuery query, Snapshot snapshot) {
        return new Source(query, "", List.of(), List.of(), 0);
    }

    @Override
    public List<Column> columns(Source source) {
        return COLUMNS;
    }

    @Override
    public long storedRows(Source source) {
        return storedRows;
    }

    @Override
    public Map<String, Long> commonValues(Source source, Roles roles, Column column, int limit) {
        throw new UnsupportedOperationException();
    }

    private record Numbers(int start, IntUnaryOperator values) implements Cells {
        @Override
        public boolean isNull(int row) {
            return false;
        }

        @Override
        public double number(int row) {
            return hash(row);
        }

        @Override
        public long hash(int row) {
            return values.applyAsInt(start + row);
        }

        @Override
        public String text(int row) {
            throw new UnsupportedOperationException();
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
