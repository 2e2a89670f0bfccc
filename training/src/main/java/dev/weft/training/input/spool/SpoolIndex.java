package dev.weft.training.input.spool;

import dev.weft.cluster.base.Json;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.training.input.order.IdRange;
import dev.weft.training.input.order.Mix;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.order.Window;
import dev.weft.training.input.scan.ExampleFormat;
import dev.weft.training.input.scan.IdSpread;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SpoolPiece;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Everything a node needs to read a spool.
 *
 * @param parts one for each stratum
 * @param hidesFrom the position from which {@link RareKeys} are hidden
 */
record SpoolIndex(
        int format,
        SourceScan.Payload payload,
        BatchShape shape,
        List<Part> parts,
        Coverage coverage,
        long hidesFrom,
        List<SpoolPiece> pieces,
        Optional<Keys> keys) {
    static final int FORMAT = 5;

    /** The file of the whole source's {@link dev.weft.training.input.scan.KeyCounts}. */
    record Keys(List<Integer> sizes, FileRef file) {}

    /**
     * The segments of one stratum.
     *
     * @param starts in the stratum's own order, the position of each segment's first example, and then that after the last segment
     * @param spooled the same, if each segment fed just the examples that it has
     */
    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    record Part(Window window, int firstSlot, long[] starts, long[] spooled) {
        Part(Window window, int firstSlot, long[] starts) {
            this(window, firstSlot, starts, starts);
        }

        /** @param examples of the stratum, as its pilots have estimated them */
        static Part byQuota(Window window, int firstSlot, long[] spooled, long examples) {
            long[] starts = new long[spooled.length];
            Arrays.setAll(starts, slot -> window.quotaBefore(slot, examples));
            for (int slot = 0; slot < window.size(); slot++) {
                long has = spooled[slot + 1] - spooled[slot];
                long quota = starts[slot + 1] - starts[slot];
                double byChance = 16 * Math.sqrt((double) quota);
                // A shared id has swollen the pilot, or else this segment.
                if ((has == 0 && quota > 0)
                        || has < quota / 2.0 - byChance
                        || has > 2 * quota + byChance + examples / 100.0 + IdRange.SAMPLE_ROWS) {
                    throw new IdSpread.Uneven();
                }
            }
            return new Part(window, firstSlot, starts, spooled);
        }
    }

    /**
     * A segment in one pass.
     *
     * @param slot which of the spool's segments holds its rows
     * @param start the position of its first example, in its stratum's own order
     */
    record Stretch(int stratum, int slot, long pass, int segment, long start, long end) {}

    SpoolIndex {
        if (format != FORMAT) {
            throw new IllegalArgumentException("Cannot read a spool of format " + format);
        }
    }

    static SpoolIndex read(Store store, FileRef file) {
        return Json.read(store.readManifest(file).payload(), SpoolIndex.class);
    }

    FileRef write(Store store, Lease lease) {
        Manifest manifest = new Manifest(
                Stream.concat(pieces.stream().map(SpoolPiece::file), keys.map(Keys::file).stream())
                        .toList(),
                Json.toBytes(this));
        return store.writeManifest(lease, CopyPlacement.upTo(3), manifest).ref();
    }

    /** The same rows, in batches of another size. */
    SpoolIndex inBatchesOf(int batchSize) {
        return new SpoolIndex(format, payload, shape.ofSize(batchSize), parts, coverage, hidesFrom, pieces, keys);
    }

    /** The size of one copy of the spool. */
    long bytes() {
        return pieces.stream().mapToLong(piece -> piece.file().size()).sum();
    }

    long drawnRows() {
        return parts.stream()
                .mapToLong(part -> part.starts[part.window.size()] - part.starts[0])
                .sum();
    }

    long spooledIn(Stretch stretch) {
        Part part = parts.get(stretch.stratum);
        return part.spooled[stretch.slot - part.firstSlot + 1] - part.spooled[stretch.slot - part.firstSlot];
    }

    Mix mix() {
        return shape.blend().mix();
    }

    Shuffle shuffleOf(int stratum) {
        return parts.get(stratum).window.shuffle();
    }

    /** About how many examples a segment has. That is of the smallest that reading will leave behind, if there is one. */
    long examplesOfASegment() {
        long[] examples = shape.blend().examples();
        return IntStream.range(0, examples.length)
                .filter(stratum -> !shuffleOf(stratum).singleSegment())
                .mapToLong(stratum ->
                        Math.ceilDiv(examples[stratum], shuffleOf(stratum).segments()))
                .min()
                .orElseGet(shape.blend()::allExamples);
    }

    long firstIteration() {
        return Math.ceilDiv(coverage.from(), shape.batchSize()) + 1;
    }

    /** The last iteration that the spool covers, or {@link Coverage#ENDLESS}. */
    long lastIteration() {
        return coverage.to() == Coverage.ENDLESS ? Coverage.ENDLESS : coverage.to() / shape.batchSize();
    }

    /** See {@link ExampleFormat#draw}. */
    long draw(long position) {
        return ExampleFormat.draw(shuffleOf(0).seed(), position);
    }

    /** @param position in the stratum's own order */
    Stretch stretchAt(int stratum, long position) {
        Part part = parts.get(stratum);
        long examples = shape.blend().examples()[stratum];
        long passesBefore = part.window.servesEveryPass() ? position / examples : 0;
        long shift = passesBefore * examples;
        // Find the last slot that starts at or before the position, which cannot be an empty one.
        int low = 0;
        int high = part.window.size();
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (part.starts[middle] <= position - shift) {
                low = middle;
            } else {
                high = middle;
            }
        }
        long number = part.window.segments().first() + low;
        int segments = part.window.shuffle().segments();
        return new Stretch(
                stratum,
                part.firstSlot + low,
                passesBefore + number / segments,
                (int) (number % segments),
                shift + part.starts[low],
                shift + part.starts[low + 1]);
    }
}
