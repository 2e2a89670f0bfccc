package dev.weft.training.input.holdout;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.weft.cluster.base.FanOut;
import dev.weft.language.Operator;
import dev.weft.language.Slot;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.ScoringNodes;
import dev.weft.training.scoring.VersionVectors;
import dev.weft.training.version.VersionManifest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Connects a node's executor to a saved version and to drawn rows. Most nodes read only their own tiles, from their own disk. */
final class HeldOutShare implements ScoringNodes.Share {
    /** Files of about so many bytes are fetched together, and twice as many are kept. */
    private static final long BYTES_AT_ONCE = 4L << 20;

    private static final int FILES_AT_ONCE = 32;

    private interface FileVisitor {
        /**
         * @param own some rows, as the file numbers them
         * @param all the same rows, as the order numbers them
         */
        void visit(HeldOutFile file, Span own, Span all);
    }

    private final Store store;
    private final Scorers scorers;
    private final Scorers.Subject subject;
    private final Supplier<VersionManifest> version;
    private final Supplier<VersionVectors> vectors;
    private final Supplier<Manifest> drawn;
    private final List<ScoringNodes.Chosen> chosen;
    private final Supplier<List<SourceColumn>> columns;

    /** The first row of each file, and then the number of all rows. */
    private final int[] starts;

    private final SequencedMap<Integer, HeldOutFile> oldestFirst = new LinkedHashMap<>();
    private final List<ScoringNodes.Piece> pieces = new ArrayList<>();
    private long keptBytes;

    HeldOutShare(Store store, Scorers scorers, ScoringNodes.Order order) {
        this.store = store;
        this.scorers = scorers;
        subject = order.subject();
        version = Suppliers.memoize(
                () -> VersionManifest.read(store, subject.version().manifest()));
        vectors = Suppliers.memoize(() -> scorers.vectorsOf(subject));
        drawn = Suppliers.memoize(() -> store.readManifest(order.rows()));
        columns = Suppliers.memoize(() -> ClusterValidator.Contents.of(drawn.get())
                .without(order.without())
                .columns());
        chosen = order.chosen();
        starts = new int[chosen.size() + 1];
        for (int file = 0; file < chosen.size(); file++) {
            starts[file + 1] = starts[file] + chosen.get(file).size();
        }
    }

    @Override
    public void readState(Slot slot, Rect rect, Matrix into) {
        version.get().read(store, slot, rect, into);
    }

    @Override
    public void readFeatures(Rect rect, Matrix into) {
        visit(rect.rows(), (file, own, all) -> file.features(own, rect.cols().from(), rowsOf(into, all, rect.rows())));
    }

    @Override
    public void lookUp(Operator.Lookup lookup, Span rows, Matrix into) {
        visit(rows, (file, own, all) -> {
            int[] next = {all.from()};
            file.keys(own, lookup.input(), keys -> {
                vectors.get()
                        .lookUp(
                                lookup.slot(),
                                keys,
                                rowsOf(into, Span.of(keys.rows()).shift(next[0]), rows));
                next[0] += keys.rows();
            });
        });
    }

    @Override
    public void predicted(Span rows, Matrix values) {
        visit(
                rows,
                (file, own, all) ->
                        pieces.add(new ScoringNodes.Piece(all.from(), file.losses(own, rowsOf(values, all, rows)))));
    }

    @Override
    public List<ScoringNodes.Piece> pieces() {
        return pieces;
    }

    /** Some rows of a matrix that has a row for each of more. */
    static Matrix rowsOf(Matrix matrix, Span some, Span held) {
        return matrix.window(new Rect(some.shift(-held.from()), Span.of(matrix.cols())));
    }

    private void visit(Span rows, FileVisitor visitor) {
        int found = Arrays.binarySearch(starts, rows.from());
        for (int file = found < 0 ? -found - 2 : found; starts[file] < rows.to(); file++) {
            Span all = new Span(starts[file], starts[file + 1]).intersect(rows);
            visitor.visit(open(file), all.shift(-starts[file]), all);
        }
    }

    /** Rows are asked for nearly in order, so this also fetches the next few files. */
    private HeldOutFile open(int wanted) {
        List<FileRef> files =
                Lists.transform(chosen, some -> drawn.get().children().get(some.file()));
        if (!oldestFirst.containsKey(wanted)) {
            List<Integer> next = new ArrayList<>();
            long bytes = 0;
            for (int file = wanted;
                    file < files.size()
                            && bytes < BYTES_AT_ONCE
                            && next.size() < FILES_AT_ONCE
                            && !oldestFirst.containsKey(file);
                    file++) {
                next.add(file);
                bytes += files.get(file).size();
            }
            while (keptBytes > BYTES_AT_ONCE) {
                keptBytes -= files.get(oldestFirst.pollFirstEntry().getKey()).size();
            }
            Map<Integer, byte[]> read = new ConcurrentHashMap<>();
            FanOut.run(next, file -> read.put(file, store.readAll(files.get(file))));
            double quantile = subject.model().options().quantile();
            for (int file : next) {
                oldestFirst.put(
                        file,
                        new HeldOutFile(
                                scorers.of(subject),
                                quantile,
                                columns.get(),
                                Objects.requireNonNull(read.remove(file)),
                                chosen.get(file).positions()));
            }
            keptBytes += bytes;
        }
        return Objects.requireNonNull(oldestFirst.get(wanted));
    }
}
