package dev.weft.training.input.scan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.training.input.scan.SourceStages.Stage;
import dev.weft.training.source.FrozenQuery;
import io.airlift.log.Logger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs the {@link SourceStages} of one scan, one after another.
 *
 * @param lease holds what no job keeps, until the scan has ended
 */
record StageRunner(
        ClusterNode node, Store store, SourceEngine engine, FrozenQuery source, SourceScan.Task task, Lease lease) {
    private static final Logger LOG = Logger.get(StageRunner.class);
    private static final int FILES_AT_ONCE = 32;

    /** The share of what a query may hold that a filter may take on each node. */
    private static final double MEMORY_OF_A_FILTER = 0.25;

    /** @param kept the pieces of each stage, if a job keeps them */
    SourceStages run(SourceStages plan, IntFunction<Optional<KeptPieces>> kept) {
        List<List<FileRef>> files = new ArrayList<>();
        long largest = 0;
        for (Stage stage : plan.stages()) {
            long start = node.clock().nanos();
            Supplier<SourceScan.Stage> staging = Suppliers.memoize(() -> new SourceScan.Stage(
                    task,
                    slotOfSpread(plan, stage) + 1,
                    stage.linkTo().map(link -> filterOf(notes(link, plan, files)))));
            KeptPieces.Maker maker = (from, to, own) -> {
                try (ScanResult piece =
                        ScanResult.of(node, staging.get(), scan -> engine.stage(source, scan, plan, stage, from, to))) {
                    return piece.save(own);
                }
            };
            boolean hasNoPartners = stage.linkTo()
                    .filter(link -> notes(link, plan, files).bytes() == 0)
                    .isPresent();
            files.add(
                    hasNoPartners
                            ? List.of()
                            : kept.apply(files.size())
                                    .map(pieces -> completed(pieces, stage, maker))
                                    .orElseGet(() ->
                                            maker.make(0, stage.shares(), lease).files()));
            var spread = IdSpread.empty();
            new Slot(store, files.getLast(), slotOfSpread(plan, stage)).forEachChunk(spread::add);
            largest = Math.max(largest, spread.rows());
            if (task instanceof SourceScan.Draw draw) {
                spread.requireClearlyEven(draw.encoding().rows());
            } else if (task instanceof SourceScan.Survey) {
                spread.requireClearlyEven(largest);
            }
            LOG.info(
                    "Set %d bytes of %s aside for a source's joins, in %d ms",
                    files.getLast().stream().mapToLong(FileRef::size).sum(),
                    String.join(", ", stage.tables()),
                    (node.clock().nanos() - start) / 1_000_000);
        }
        return plan.withFiles(List.copyOf(files));
    }

    private List<FileRef> completed(KeptPieces pieces, Stage stage, KeptPieces.Maker maker) {
        List<FileRef> all = new ArrayList<>();
        pieces.complete(stage.shares(), node.clock(), maker, files -> {
            all.addAll(files);
            return Maps.filterValues(store.locate(files), List::isEmpty).keySet();
        });
        return all;
    }

    private static int slotOfSpread(SourceStages plan, Stage stage) {
        return plan.buckets() + stage.linksFrom().size();
    }

    /** The keys that an earlier stage has noted for a link. */
    private Slot notes(int link, SourceStages plan, List<List<FileRef>> done) {
        int earlier = 0;
        while (!plan.stages().get(earlier).linksFrom().contains(link)) {
            earlier++;
        }
        return new Slot(
                store,
                done.get(earlier),
                plan.buckets() + plan.stages().get(earlier).linksFrom().indexOf(link));
    }

    /** Any filter of the same keys will do, so none is kept: a row that passes by mistake finds no partner. */
    private List<FileRef> filterOf(Slot notes) {
        int nodes = Math.max(1, node.membership().alive().size());
        var keys = new KeyFilter(notes.bytes() / Long.BYTES, MEMORY_OF_A_FILTER * engine.heldBytesMax() / nodes);
        notes.forEachChunk(keys::addAll);
        List<ByteBuffer> parts = keys.toParts(nodes);
        var files = new FileRef[parts.size()];
        int series = ThreadLocalRandom.current().nextInt();
        for (List<Integer> some :
                Lists.partition(IntStream.range(0, files.length).boxed().toList(), FILES_AT_ONCE)) {
            FanOut.run(
                    some,
                    part -> files[part] = store.write(
                                    lease, CopyPlacement.upTo(3).inTurn(series, part), parts.get(part))
                            .ref());
        }
        return List.of(files);
    }

    /** One slot in all files of a stage. */
    private record Slot(Store store, List<FileRef> files, int number) {
        long bytes() {
            var bytes = new LongAdder();
            forEachFile(file -> bytes.add(file.bytesLeft()));
            return bytes.sum();
        }

        /** @param consumer is called by several threads */
        void forEachChunk(Consumer<ByteBuffer> consumer) {
            forEachFile(file -> {
                while (file.bytesLeft() > 0) {
                    consumer.accept(file.nextChunk().orElseThrow());
                }
            });
        }

        private void forEachFile(Consumer<StageSlot> consumer) {
            Runnable progress = ProgressWatch.signOfProgress();
            for (List<FileRef> some : Lists.partition(files, FILES_AT_ONCE)) {
                FanOut.run(some, file -> consumer.accept(new StageSlot(store, file, number)));
                progress.run();
            }
        }
    }
}
