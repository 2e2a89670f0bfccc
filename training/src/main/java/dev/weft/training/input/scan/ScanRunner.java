package dev.weft.training.input.scan;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.FrozenQuery;
import io.airlift.log.Logger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs scans from a gateway. A long one for a job goes piece by piece: the nodes put what they have collected in the store, and at the end
 * nodes that are well take all of that up again. So the result looks as if they had read the source in one go.
 */
public final class ScanRunner {
    private static final Logger LOG = Logger.get(ScanRunner.class);

    /** The least that a scan takes, on one core, for a table that has grown since its model was fitted. */
    private static final double SECONDS_OF_A_VALUE = 20e-9;

    private static final int VALUES_OF_A_ROW_MIN = 10;

    /** What all of a gateway's scans share. */
    private record Shared(
            ClusterNode node, Store store, SourceEngine engine, LoadingCache<String, ReentrantLock> locks) {}

    private final Shared shared;
    private final Drawings drawings;
    private final String folder;

    public ScanRunner(ClusterNode node, Store store, SourceEngine engine) {
        this(
                new Shared(
                        node,
                        store,
                        engine,
                        CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(_ -> new ReentrantLock()))),
                Drawings.NONE,
                "");
    }

    private ScanRunner(Shared shared, Drawings drawings, String folder) {
        this.shared = shared;
        this.drawings = drawings;
        this.folder = folder;
    }

    public Retries retries() {
        return new Retries(shared.node.membership());
    }

    /** A runner whose pieces stay under names that begin with the folder, until the caller drops them. Its tasks need a {@link KeptCollector}, but for a survey or a sample, of which only the stages are kept. */
    public ScanRunner keepingIn(Drawings kept, String under) {
        return new ScanRunner(shared, kept, under);
    }

    ClusterNode node() {
        return shared.node;
    }

    Store store() {
        return shared.store;
    }

    SourceEngine engine() {
        return shared.engine;
    }

    /** The columns of a source that an encoding reads, in its order. */
    public List<SourceColumn> columnsOf(FrozenQuery source, Encoding encoding) {
        List<SourceColumn> all = shared.engine.columns(source);
        return encoding.columns().stream()
                .map(name -> all.get(SourceColumn.positionOf(name, all)))
                .toList();
    }

    /** The tasks of which pieces are kept. */
    public List<SourceScan.Task> begun() {
        return drawings.all().keySet().stream()
                .filter(name -> name.startsWith(folder))
                .flatMap(name -> KeptPieces.find(shared.store, drawings, name).stream())
                .map(kept -> Json.read(kept.plan(), ScanPlan.class).task())
                .toList();
    }

    public void forget() {
        drawings.drop(Set.copyOf(drawings.under(folder)));
    }

    /** Waits while another thread does the work of this name, so as to find it done. */
    public <T> T alone(String name, Supplier<T> work) {
        ReentrantLock lock = shared.locks.getUnchecked(name);
        try {
            lock.lockInterruptibly();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The scan was given up");
        }
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }

    public ScanResult run(FrozenQuery source, SourceScan.Task task) {
        String name = drawings.sourceCoreSeconds().isEmpty() ? "" : folder + Drawings.nameOf(source, task.identity());
        // The scan and each of its stages have the same plan.
        Optional<KeptPieces> found = drawings.all().keySet().stream()
                .filter(own -> own.startsWith(name))
                .flatMap(own -> KeptPieces.find(shared.store, drawings, own).stream())
                .findFirst();
        found.ifPresent(kept -> LOG.info("Going on with a scan, of which %d parts are kept", kept.unitsDone()));
        byte[] recorded = found.map(KeptPieces::plan)
                .orElseGet(() ->
                        Json.toBytes(new ScanPlan(task, shared.engine.cut(source, task, piecesWanted(source, task)))));
        ScanPlan plan = Json.read(recorded, ScanPlan.class);
        Function<String, Optional<KeptPieces>> pieces = own -> name.isEmpty()
                ? Optional.empty()
                : KeptPieces.find(shared.store, drawings, own)
                        .or(() -> Optional.of(new KeptPieces(shared.store, drawings, own, recorded)));
        if (plan.cut().stages().isEmpty()) {
            return readAll(source, task, plan, () -> plan, pieces.apply(name));
        }
        try (OpenLease open = shared.store.openScratchLease("Rows for a source's joins")) {
            var runner = new StageRunner(shared.node, shared.store, shared.engine, source, task, open.lease());
            Supplier<ScanPlan> staged = Suppliers.memoize(() -> plan.after(
                    runner.run(plan.cut().stages().orElseThrow(), stage -> pieces.apply(name + "/stage/" + stage))));
            return readAll(source, task, plan, staged, pieces.apply(name));
        }
    }

    /** @param ready the plan once its stages are done, which they need not be if all pieces are kept */
    private ScanResult readAll(
            FrozenQuery source,
            SourceScan.Task task,
            ScanPlan plan,
            Supplier<ScanPlan> ready,
            Optional<KeptPieces> kept) {
        return kept.filter(_ -> plan.cut().parts() > 1
                        && !(task instanceof SourceScan.Survey || task instanceof SourceScan.Sample))
                .map(pieces -> inPieces(source, task, plan.units(), ready, pieces))
                .orElseGet(() -> read(source, task, ready.get().queriesOf(0, plan.units())));
    }

    private int piecesWanted(FrozenQuery source, SourceScan.Task task) {
        if (drawings.sourceCoreSeconds().isEmpty()) {
            return 1;
        }
        double bySize = SECONDS_OF_A_VALUE
                * Math.max(VALUES_OF_A_ROW_MIN, task.columns().size())
                * shared.engine.storedRows(source);
        int cores = workers().stream().mapToInt(Member::cores).sum();
        double seconds = Math.max(bySize, drawings.sourceCoreSeconds().getAsDouble()) / Math.max(1, cores);
        return KeptPieces.unitsFor(seconds);
    }

    private List<Member> workers() {
        Membership membership = shared.node.membership();
        return membership.preferFitFor(
                Duty.QUERIES,
                membership.alive().stream().filter(Member::computes).toList());
    }

    private ScanResult read(FrozenQuery source, SourceScan.Task task, List<SourcePart> queries) {
        return ScanResult.of(shared.node, task, scan -> {
            Map<String, Long> rowsByNode = new HashMap<>();
            queries.forEach(part -> shared.engine
                    .scan(source, scan, part)
                    .forEach((node, rows) -> rowsByNode.merge(node, rows, Long::sum)));
            return rowsByNode;
        });
    }

    private ScanResult inPieces(
            FrozenQuery source, SourceScan.Task task, int units, Supplier<ScanPlan> plan, KeptPieces kept) {
        List<ScanResult> whole = new ArrayList<>();
        try {
            kept.complete(
                    units,
                    shared.node.clock(),
                    (from, to, lease) -> {
                        try (ScanResult piece =
                                read(source, task.after(kept.rows()), plan.get().queriesOf(from, to))) {
                            return piece.save(lease);
                        }
                    },
                    files -> {
                        Map<String, List<FileRef>> dealt = deal(files);
                        whole.add(ScanResult.of(
                                shared.node, task, _ -> Maps.transformValues(dealt, own -> (long) own.size())));
                        return whole.getFirst().load(task, dealt);
                    });
            return whole.getFirst();
        } catch (RuntimeException e) {
            whole.forEach(ScanResult::close);
            throw e;
        }
    }

    /** Gives each file to that one of its holders which has the least so far, or else to any node. */
    private Map<String, List<FileRef>> deal(List<FileRef> files) {
        Map<String, Long> bytes = new HashMap<>();
        workers().forEach(member -> bytes.put(member.id(), 0L));
        Map<String, List<FileRef>> dealt = new HashMap<>();
        Comparator<String> leastFirst = Comparator.comparingLong(id -> bytes.getOrDefault(id, 0L));
        for (FileRef file : files) {
            String node = shared.store.holders(file).stream()
                    .map(Member::id)
                    .filter(bytes::containsKey)
                    .min(leastFirst)
                    .or(() -> bytes.keySet().stream().min(leastFirst))
                    .orElseThrow(() -> new ClusterException("No node is up to sample the model's source"));
            bytes.merge(node, file.size(), Long::sum);
            dealt.computeIfAbsent(node, _ -> new ArrayList<>()).add(file);
        }
        return dealt;
    }
}
