package dev.weft.simulation.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.membership.Member;
import dev.weft.simulation.time.Jdk;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.backup.Archive;
import dev.weft.store.backup.ArchiveWriter;
import dev.weft.store.backup.Chore;
import dev.weft.store.backup.FileDealer;
import dev.weft.store.backup.FileSet;
import dev.weft.store.backup.Headway;
import dev.weft.store.backup.Movers;
import dev.weft.store.backup.TargetAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** Has every gateway back up to one target again and again. At every moment, each backup that the target shows must be whole. */
final class StoreBackups {
    private static final TargetAddress ADDRESS = TargetAddress.of(Path.of("/backups"));

    private static final String SPARE = ".spare";

    private record Index(int format, List<FileRef> owed) {}

    private final StoreWorld world;
    private final StoreLedger ledger;
    private final SimulatedTarget target;
    private final Map<String, List<String>> namesOwed = new HashMap<>();
    private final Set<String> everInANotice = new TreeSet<>();
    private final Map<StoreWorld.Node, Runnable> backUpOn = new HashMap<>();

    StoreBackups(StoreWorld world, StoreLedger ledger) {
        this.world = world;
        this.ledger = ledger;
        this.target = new SimulatedTarget(world, this::afterChange);
    }

    void start(StoreProcess boot, Store store, BooleanSupplier storming) {
        var movers =
                new Movers(boot, store, _ -> target, Jdk::startVirtualThread, Jdk::startVirtualThread, world.random);
        backUpOn.put(boot.node, () -> backUp(movers, store));
        if (boot.node.member.gateway()) {
            boot.repeat(() -> {
                world.sleepUpTo(60);
                if (storming.getAsBoolean()) {
                    backUp(movers, store);
                }
            });
        }
    }

    /** In the calm, whatever the storm has left in the target must hinder no backup, and all but a former member's notice must be gone after it. */
    void checkHealed() {
        int before = world.counts.getOrDefault("backup read back", 0);
        backUpOn.get(world.leader).run();
        assertThat(world.counts).containsEntry("backup read back", before + 1);
        Set<String> needed = new TreeSet<>();
        indexes().forEach(index -> needed.addAll(namesOwed.get(index)));
        assertThat(target.items.subMap("files/", "files0").keySet())
                .map(name -> everInANotice.contains(name.replace(SPARE, "")) ? name.replace(SPARE, "") : name)
                .hasSameElementsAs(needed);
        assertThat(target.items.subMap("writers/", "writers0").keySet()).allMatch(this::isNoticeOfAFormerMember);
    }

    /** Nobody can ask that node whether it has ended. It may only be paused, and then still delete what its notice names. */
    private boolean isNoticeOfAFormerMember(String item) {
        return item.endsWith(".deleting")
                && Member.allIn(world.truth()).stream().noneMatch(member -> item.contains("." + member.id() + "."));
    }

    private void backUp(Movers movers, Store store) {
        var archive = new Archive(ADDRESS, target);
        try (var writer = ArchiveWriter.open(movers, archive, new Headway())) {
            var files = new FileSet();
            try (PinnedSnapshot pin = store.pin()) {
                List<FileRef> roots = pin.snapshot().scan("").stream()
                        .flatMap(entry -> entry.roots().stream())
                        .map(FileRef::parse)
                        .toList();
                movers.fan().walk(roots, manifest -> writer.manifest(manifest).children(), files);
                writer.add(
                        files,
                        world.wallClock(),
                        new Index(DataFormat.CURRENT, List.copyOf(ledger.reachable(pin.snapshot()))));
            }
            world.count("backup");
            if (writer.keepLatest(1 + world.random.nextInt(3), Set.of()) > 0) {
                world.count("backup expired");
            }
            readBack(files.where(file -> !file.manifest() && world.random.nextInt(4) == 0), movers, store);
        } catch (IOException | UncheckedIOException _) {
            world.count("backup refused by its target");
        }
    }

    /** Has the nodes write some of a backup's files into the store again. */
    private void readBack(FileSet files, Movers movers, Store store) {
        try (OpenLease open = store.openLease("restoring")) {
            List<Movers.Moved> restored = new ArrayList<>();
            new FileDealer(movers, ADDRESS, new Headway())
                    .deal(new Chore.Load(open.lease(), 3), files, restored::addAll);
            restored.forEach(
                    moved -> assertThat(store.readAll(moved.copy().orElseThrow().ref()))
                            .isEqualTo(ledger.contents.get(moved.file())));
            if (restored.size() == files.size()) {
                world.count("backup read back");
            }
        }
    }

    private void afterChange() {
        target.items
                .subMap("writers/", "writers0")
                .values()
                .forEach(notice ->
                        new String(notice, StandardCharsets.UTF_8).lines().forEach(everInANotice::add));
        checkAllAreWhole();
    }

    private void checkAllAreWhole() {
        for (String index : indexes()) {
            for (String name : namesOwed.computeIfAbsent(index, this::checkedNames)) {
                if (saved(name) == null) {
                    throw new AssertionError(
                            "At %d ms: backup %s lacks %s".formatted(world.now() / 1_000_000, index, name));
                }
            }
        }
    }

    private List<String> checkedNames(String index) {
        List<FileRef> owed = Json.unpack(target.items.get(index), Index.class).owed();
        owed.stream()
                .filter(file -> !file.manifest())
                .forEach(file -> assertThat(saved(Archive.nameOf(file)))
                        .as("%s in %s", file, index)
                        .isEqualTo(ledger.contents.get(file)));
        return owed.stream().map(Archive::nameOf).toList();
    }

    private byte[] saved(String name) {
        return target.items.getOrDefault(name, target.items.get(name + SPARE));
    }

    private List<String> indexes() {
        return target.items.subMap("dates/", "dates0").keySet().stream()
                .filter(name ->
                        name.endsWith(".json.gz") && target.items.containsKey(name.replace(".json.", ".files.")))
                .toList();
    }
}
