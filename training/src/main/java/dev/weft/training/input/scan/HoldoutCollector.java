package dev.weft.training.input.scan;

import com.google.common.primitives.Longs;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.TemporaryFile;
import dev.weft.store.FileRef;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the rows of lowest rank that this node sees, of all and of each class. A row's rank is a seeded hash of its values, so the lowest
 * of all nodes are a uniform sample that does not depend on where or in what order the rows were read. Copies are
 * numbered, and so have ranks of their own. The values wait in a temporary file.
 */
final class HoldoutCollector implements KeptCollector, HeldOutUse {
    /** A file is scored in one call, on one thread. */
    private static final int FILE_ROWS_MAX = 512;

    private static final int FILE_BYTES_MAX = 4 << 20;

    private static final class Kept {
        ScratchExtent extent;
        long rank;
        int stratum;
        long copies;
    }

    /** @param drawn how many rows of each stratum the files have */
    record Sealed(List<FileRef> files, long[] drawn) {}

    /** At most so many ranks. Each has its rows by their digests, since different rows can share a rank. */
    private static final class Podium {
        final NavigableMap<Long, Map<Long, Kept>> rows = new TreeMap<>();
        final int places;
        volatile long rankMax = Long.MAX_VALUE;

        Podium(int places) {
            this.places = places;
        }

        boolean wants(long rank) {
            return places > 0 && rank <= rankMax;
        }

        Optional<Kept> find(long rank, long digest) {
            return Optional.ofNullable(rows.get(rank)).map(alike -> alike.get(digest));
        }

        void offer(long rank, long digest, Kept row) {
            if (wants(rank)) {
                rows.computeIfAbsent(rank, _ -> HashMap.newHashMap(1)).put(digest, row);
            }
            if (rows.size() > places) {
                rows.pollLastEntry();
                rankMax = rows.lastKey();
            }
        }

        long[] ranksUpTo(long bound) {
            return Longs.toArray(rows.headMap(bound, true).keySet());
        }

        Stream<Kept> upTo(long bound) {
            return rows.headMap(bound, true).values().stream().flatMap(alike -> alike.values().stream());
        }
    }

    private final SourceScan.Lowest task;
    private final Optional<PredictionTarget> target;
    private final Podium all;
    private final List<Podium> byStratum;
    private final long[] seen;
    private long seenOfAll;

    /** See {@link LowestRanks#complete}. */
    private final long[] complete;

    private final TemporaryFile values;

    /** @param target of the encoding, for a {@link SourceScan.Hold} */
    HoldoutCollector(SourceScan.Lowest task, Optional<PredictionTarget> target, Path temporary) {
        this.task = task;
        this.target = target;
        all = new Podium(task.rows());
        byStratum = Stream.generate(() -> new Podium(task.ranksOfEachStratum()))
                .limit(task.strata())
                .toList();
        seen = new long[task.strata()];
        complete = LowestRanks.none(task).complete();
        values = new TemporaryFile(temporary);
    }

    @Override
    public Optional<HeldOutUse> heldOut() {
        return Optional.of(this);
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        var sample = (SourceScan.Sample) task;
        return page -> {
            boolean[] wanted = new boolean[page.size()];
            sample.wanted().forEach((name, values) -> {
                int position = SourceColumn.positionOf(name, columns);
                markRowsWith(values, columns.get(position), page.column(position), wanted);
            });
            long[] contents = RowHashes.ofEach(page);
            for (int row = 0; row < page.size(); row++) {
                long rank = (RowHashes.combine(SourceScan.Hold.SALT, contents[row]) >>> 1)
                        + (wanted[row] ? Long.MIN_VALUE : 0);
                if (all.wants(rank)) {
                    keep(rank, 0, StoredRows.write(columns, page, row), 1);
                }
            }
        };
    }

    private static void markRowsWith(Set<String> values, SourceColumn column, Cells cells, boolean[] marks) {
        IntStream.range(0, marks.length).filter(row -> !cells.isNull(row)).forEach(row -> {
            if (column.kind() == SourceColumn.Kind.BAG) {
                cells.terms(row, (term, _) -> marks[row] |= values.contains(term));
            } else {
                marks[row] |= values.contains(cells.text(row));
            }
        });
    }

    @Override
    public HeldOutUse.Lane openHeldOut(List<SourceColumn> columns) {
        var hold = (SourceScan.Hold) task;
        Optional<LabelEncoder> labels =
                target.filter(_ -> hold.strata() > 1).map(classes -> new LabelEncoder(classes, columns));
        return (page, rows, names) -> {
            long[] ranks = Arrays.stream(names).map(hold::rankOf).toArray();
            int[] strata = Arrays.stream(rows)
                    .map(row -> labels.isEmpty() ? 0 : (int) labels.get().encode(page, row))
                    .toArray();
            for (int at : notPassedOver(hold, ranks, strata)) {
                if (isWanted(ranks[at], strata[at])) {
                    keep(ranks[at], strata[at], StoredRows.write(columns, page, rows[at]), 1);
                }
            }
        };
    }

    /** Counts some rows, and returns the places of those that the guess at the source leaves a chance. */
    private synchronized int[] notPassedOver(SourceScan.Hold hold, long[] ranks, int[] strata) {
        Arrays.stream(strata).forEach(stratum -> seen[stratum]++);
        seenOfAll += ranks.length;
        long[] bounds = new long[seen.length];
        Arrays.setAll(bounds, stratum -> hold.rankMax(stratum, seen[stratum], seenOfAll));
        IntStream.Builder left = IntStream.builder();
        for (int at = 0; at < ranks.length; at++) {
            if (ranks[at] <= bounds[strata[at]]) {
                left.add(at);
            } else {
                complete[strata[at]] = Math.min(complete[strata[at]], ranks[at] - 1);
            }
        }
        return left.build().toArray();
    }

    private boolean isWanted(long rank, int stratum) {
        return all.wants(rank) || byStratum.get(stratum).wants(rank);
    }

    private void keep(long rank, int stratum, byte[] row, long copies) {
        keep(rank, stratum, RowHashes.digest(ByteBuffer.wrap(row)), row, copies);
    }

    private synchronized void keep(long rank, int stratum, long digest, byte[] row, long copies) {
        Podium own = byStratum.get(stratum);
        Kept kept = all.find(rank, digest).or(() -> own.find(rank, digest)).orElseGet(() -> append(rank, stratum, row));
        kept.copies += copies;
        all.offer(rank, digest, kept);
        own.offer(rank, digest, kept);
    }

    private Kept append(long rank, int stratum, byte[] row) {
        try {
            Kept place = new Kept();
            place.rank = rank;
            place.stratum = stratum;
            place.extent = ScratchExtent.of(values.size(), ByteBuffer.wrap(row));
            values.write(values.size(), ByteBuffer.wrap(row));
            return place;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write held-out rows to disk: " + e.getMessage(), e);
        }
    }

    /** Reports nothing. The gateway asks for the ranks afterwards, when it knows which can still matter. */
    @Override
    public byte[] report() {
        return Json.toBytes(true);
    }

    synchronized LowestRanks ranksUpTo(RankBounds bounds) {
        long[][] ofStrata = new long[seen.length][];
        Arrays.setAll(ofStrata, stratum -> byStratum.get(stratum).ranksUpTo(bounds.byStratum()[stratum]));
        return new LowestRanks(all.ranksUpTo(bounds.all()), ofStrata, seen, complete);
    }

    private List<Kept> upTo(RankBounds bounds) {
        Stream<Kept> ofStrata = IntStream.range(0, seen.length)
                .boxed()
                .flatMap(stratum -> byStratum.get(stratum).upTo(bounds.byStratum()[stratum]));
        return Stream.concat(all.upTo(bounds.all()), ofStrata).distinct().toList();
    }

    synchronized Sealed seal(RankBounds bounds, Function<ByteBuffer, FileRef> writeFile) throws IOException {
        List<FileRef> files = new ArrayList<>();
        List<Kept> rows = upTo(bounds);
        long[] drawn = new long[seen.length];
        rows.forEach(row -> drawn[row.stratum] += row.copies);
        for (int first = 0, next = 0; first < rows.size(); first = next) {
            int bytes = 0;
            while (next < rows.size() && next - first < FILE_ROWS_MAX && bytes < FILE_BYTES_MAX) {
                bytes += Long.BYTES + rows.get(next++).extent.length();
            }
            files.add(writeFile.apply(read(rows.subList(first, next), ByteBuffer.allocate(bytes))));
        }
        return new Sealed(files, drawn);
    }

    private ByteBuffer read(List<Kept> rows, ByteBuffer into) throws IOException {
        for (Kept row : rows) {
            into.putLong(row.copies).put(row.extent.readFrom(values));
        }
        return into.flip();
    }

    @Override
    public synchronized void save(DataOutput out) throws IOException {
        for (int stratum = 0; stratum < seen.length; stratum++) {
            out.writeLong(seen[stratum]);
            out.writeLong(complete[stratum]);
        }
        List<Kept> rows = upTo(LowestRanks.none(task).candidates(task));
        out.writeInt(rows.size());
        for (Kept row : rows) {
            out.writeLong(row.rank);
            out.writeInt(row.stratum);
            out.writeLong(row.copies);
            byte[] bytes = new byte[row.extent.length()];
            row.extent.readFrom(values).get(bytes);
            KeptCollector.write(bytes, out);
        }
    }

    @Override
    public synchronized void load(DataInput in) throws IOException {
        for (int stratum = 0; stratum < seen.length; stratum++) {
            seen[stratum] += in.readLong();
            complete[stratum] = Math.min(complete[stratum], in.readLong());
        }
        for (int left = in.readInt(); left > 0; left--) {
            long rank = in.readLong();
            int stratum = in.readInt();
            long copies = in.readLong();
            byte[] row = KeptCollector.read(in);
            if (isWanted(rank, stratum)) {
                keep(rank, stratum, row, copies);
            }
        }
    }

    @Override
    public void close() {
        values.close();
    }
}
