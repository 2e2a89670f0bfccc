package dev.weft.simulation.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.membership.Member;
import dev.weft.simulation.store.StoreWorld.Node;
import dev.weft.store.FileRef;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.lease.LeaseRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One schedule: some minutes of work under faults, in which no file may be lost, and then calm, in which all must heal. */
final class StoreSimulation {
    private static final Duration STORM = Duration.ofMinutes(4);

    /** How long the calm lasts, which is longer than any fault or client that the storm leaves behind. */
    private static final Duration AFTERMATH = Duration.ofSeconds(200);

    private static final Duration HEALING = Duration.ofSeconds(100);

    private final StoreWorld world;
    private final StoreLedger ledger;
    private Optional<StoreBackups> backups = Optional.empty();
    private boolean storming = true;
    private boolean merging;

    StoreSimulation(long seed, StoreWorld.Variant variant) {
        world = new StoreWorld(seed, variant, this::boot);
        ledger = new StoreLedger(world);
        world.afterDecision = ledger::noteEndedMoves;
    }

    StoreSimulation withBackups() {
        backups = Optional.of(new StoreBackups(world, ledger));
        return this;
    }

    StoreSimulation withMerging() {
        merging = true;
        return this;
    }

    /** Returns how often each thing happened. */
    Map<String, Integer> run() {
        world.scheduler.run(() -> {
            boolean dedicated = world.random.nextInt(4) == 0;
            int size = (dedicated ? 5 : 3) + world.random.nextInt(4);
            for (int index = 0; index < size; index++) {
                world.add(world.newName("m"), index < 3, index >= 3 || !dedicated);
            }
            world.leader = world.nodes.getFirst();
            world.stragglers = world.random.nextBoolean();
            world.scheduler.spawn(world.ether, this::watchFiles);

            var saboteur = new StoreSaboteur(world, ledger);
            if (world.withAmbushes) {
                world.beforeDecision = transaction -> {
                    if (storming) {
                        saboteur.ambush(transaction);
                    }
                };
            }
            int gapSecondsMax = world.any(List.of(6, 20, 60));
            while (world.now() < STORM.toNanos()) {
                world.sleepUpTo(gapSecondsMax);
                saboteur.strike();
            }
            if (world.withHardTimes && world.random.nextInt(4) == 0) {
                saboteur.strikeForLong();
                for (int more = 0; more < 3; more++) {
                    world.sleepUpTo(60);
                    saboteur.strike();
                }
            }
            storming = false;
            world.stragglers = false;
            while (world.withHardTimes && saboteur.hasFaultsUnderWay()) {
                world.sleepUpTo(10);
            }
            world.scheduler.sleep(AFTERMATH.plus(HEALING));
            checkHealed();
            checkExpiry();
            backups.ifPresent(StoreBackups::checkHealed);
        });
        world.counts.put("steps", (int) world.scheduler.steps());
        return world.counts;
    }

    private void boot(StoreProcess boot) {
        var client = new StoreClient(world, ledger, boot, boot.startStore());
        backups.ifPresent(all -> all.start(boot, client.store(), () -> storming));
        if (merging) {
            boot.repeat(() -> {
                world.sleepUpTo(20);
                if (storming) {
                    client.merge();
                }
            });
        }
        for (int thread = 0; thread < 2; thread++) {
            boot.repeat(() -> {
                world.sleepUpTo(8);
                if (storming) {
                    client.doSomething();
                }
            });
        }
    }

    private void watchFiles() {
        while (true) {
            world.sleepUpTo(4);
            ledger.forgetSpentStrikes();
            for (FileRef file : ledger.owed()) {
                if (ledger.safeCopies(file).isEmpty() && !awaitKeptCopy(file)) {
                    throw new AssertionError("At %d ms: file %s (group %d, %s) is on none of %s"
                            .formatted(
                                    world.now() / 1_000_000,
                                    file,
                                    file.group(),
                                    ledger.leases.containsKey(file) ? "leased" : "committed or pinned",
                                    ledger.holders(file)));
                }
            }
        }
    }

    /** Returns whether the file may rely on a kept copy, and has one. If that is on a node that has left, it is started. */
    private boolean awaitKeptCopy(FileRef file) {
        if (!ledger.mayAwaitKeptCopy(file)) {
            return false;
        }
        world.count("wait for a kept copy");
        Predicate<Node> hasIt = node -> node.disk.keepsSafelyAnywhere(file.toString());
        if (Stream.concat(world.nodes.stream(), world.mislaid.stream()).anyMatch(hasIt)) {
            return true;
        }
        Optional<Node> left = world.departed.stream().filter(hasIt).findFirst();
        left.ifPresent(node -> {
            world.bringBack(node);
            world.count("leaver brought back");
        });
        return left.isPresent();
    }

    private static boolean isKept(String name) {
        return name.startsWith("kept/");
    }

    /** Kept copies go when their time is up, but for those of a group that a dead disk keeps from being whole. */
    private void checkExpiry() {
        world.wallClockSkip = world.retention.multipliedBy(2);
        world.scheduler.sleep(Duration.ofSeconds(10));
        assertThat(world.nodes.stream()
                        .filter(node -> !node.disk.dead)
                        .flatMap(node -> node.disk.names().stream())
                        .filter(StoreSimulation::isKept)
                        .map(name -> FileRef.parse(name.substring(name.lastIndexOf('/') + 1))))
                .allMatch(
                        file -> ledger.holders(file).stream()
                                .anyMatch(holder -> world.find(holder.node()).orElseThrow().disk.dead),
                        "spared");
    }

    private void checkHealed() {
        List<Member> members = Member.allIn(world.truth());
        long machines = world.soundMembers().map(Member::machine).distinct().count();
        long racks = world.soundMembers().map(Member::rack).distinct().count();
        assertThat(members).allMatch(member -> member.state() == Member.State.ACTIVE || member.gateway(), "drained");
        assertThat(world.truth().scan(LeaseRecord.PREFIX, LeaseRecord.class)).allMatch(LeaseRecord::pins, "for pins");

        Set<FileRef> committed = ledger.reachable(world.truth());
        for (FileRef file : committed) {
            CopyGroup group = CopyGroup.in(world.truth(), file.group()).orElseThrow();
            assertThat(ledger.safeCopies(file).stream().map(node -> node.member.machine()))
                    .as("machines with %s of %s", file, group)
                    .doesNotHaveDuplicates()
                    .hasSize((int) Math.min(group.copies(), machines));
            assertThat(ledger.safeCopies(file).stream()
                            .map(node -> node.member.rack())
                            .distinct())
                    .as("racks with %s of %s", file, group)
                    .hasSize((int) racks);
        }
        for (Node node : world.nodes.stream().filter(node -> !node.disk.dead).toList()) {
            boolean stores =
                    Member.in(world.truth(), node.member.id()).orElseThrow().takesWork();
            assertThat(node.disk.names().stream().filter(name -> !isKept(name)))
                    .as("files on %s", node.member.id())
                    .containsExactlyInAnyOrderElementsOf(FileRef.names(committed.stream()
                            .filter(file -> stores && ledger.safeCopies(file).contains(node))
                            .toList()));
        }
    }
}
