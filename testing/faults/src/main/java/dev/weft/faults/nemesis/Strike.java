package dev.weft.faults.nemesis;

import dev.weft.faults.record.Effect;
import dev.weft.faults.record.Event.Fault;
import dev.weft.faults.record.Recorder;
import dev.weft.faults.rig.Disk;
import dev.weft.faults.rig.Network;
import dev.weft.faults.rig.Node;
import dev.weft.faults.rig.Rig;
import dev.weft.faults.workload.Operator;
import dev.weft.faults.workload.Transfers;
import dev.weft.harness.Await;
import dev.weft.harness.hostile.Attack;
import dev.weft.harness.hostile.Excess;
import dev.weft.harness.hostile.Siege;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/** One fault, from the harm to its undoing. The recorded span is the time in which it was fully in force. */
final class Strike {
    private static final List<Long> JUMP_SECONDS = List.of(-86_400L, -3600L, -40L, 40L, 3600L, 86_400L);

    private static final long SETTLING_MILLIS = 2_000;
    private static final long SQUEEZE_MILLIS_MAX = 25_000;

    private static final int EXCESSES = 3;
    private static final long EXCESS_MILLIS_MAX = 45_000;

    /** How far a transfer gets before it is cut. This is less than an export of the usual model. */
    private static final int TRANSFERRED_BYTES = 150_000;

    private final Kind kind;
    private final List<Node> victims;
    private final List<Node> others;
    private final Random random;
    private final Recorder recorder;
    private final int storm;
    private final long millis;

    Strike(Kind kind, List<Node> victims, List<Node> nodes, int storm, Random random, Recorder recorder) {
        this.storm = storm;
        this.kind = kind;
        this.victims = victims;
        this.others = nodes.stream().filter(node -> !victims.contains(node)).toList();
        this.random = random;
        this.recorder = recorder;
        millis = random.nextLong(kind.minSeconds * 1000L, kind.maxSeconds * 1000L);
    }

    Kind kind() {
        return kind;
    }

    /** Two faults can share the network, but not a process or a disk, and only one may destroy copies. */
    boolean clashesWith(Strike other) {
        if (kind.harm.comesAlone()
                || other.kind.harm.comesAlone()
                || (kind.harm.effect.destroysCopies() && other.kind.harm.effect.destroysCopies())) {
            return true;
        }
        return !kind.harm.isInNetwork()
                && !other.kind.harm.isInNetwork()
                && !kind.harm.comesFromClients()
                && !other.kind.harm.comesFromClients()
                && victims.stream().anyMatch(other.victims::contains);
    }

    void run(Rig rig, Operator operator) {
        switch (kind.harm) {
            case KILL -> whileDead(_ -> {});
            case WIPE -> whileDead(Disk::wipe);
            case OLD_DISK -> whileDead(Disk::restoreBackup);
            case FLIP_CATALOG -> whileDead(disk -> disk.flipBits("cluster", 3, random));
            case MISLAY_DISK -> {
                Node.kill(victims);
                long start = recorder.now();
                onDisks(Disk::backUp);
                onDisks(Disk::wipe);
                victims.forEach(Node::start);
                holdFrom(start, () -> {});
                Node.kill(victims);
                onDisks(Disk::restoreBackup);
                victims.forEach(Node::start);
            }
            case DRAIN -> {
                hold(() -> operator.drain(victims.getFirst().name()));
                Node.kill(victims);
                onDisks(Disk::wipe);
                victims.forEach(Node::start);
            }
            case RECOVER -> recover(rig, operator);
            case RECOVER_BEHIND -> operator.withoutRedefining(() -> recoverBehind(rig, operator));
            case POWER_LOSS -> losePower(() -> {});
            case POWER_LOSS_IN_TRANSFER, OUTAGE_IN_TRANSFER -> losePowerInTransfer(operator);
            case FAIL_DISK -> {
                onDisks(Disk::halt);
                hold(() -> {});
                Node.kill(victims);
                onDisks(Disk::recover);
                victims.forEach(Node::start);
            }
            case FLIP_FILES -> {
                onDisks(disk -> disk.flipBits("store", 40, random));
                hold(() -> {});
            }
            case FILL -> {
                hold(() -> onDisks(Disk::fill));
                onDisks(Disk::unfill);
            }
            case FILL_UNTIL_COMMIT -> fillUntilCommit(operator);
            case FILL_AND_ELECT -> fillAndElect(operator);
            case FAIL_WRITES -> whileHarmed(Node::failWrites);
            case FAIL_SYNCS -> whileHarmed(Node::failSyncs);
            case DELAY_SYNCS -> {
                Duration delay = Duration.ofMillis(random.nextLong(1000, millis));
                whileHarmed(node -> node.delaySyncs(delay));
            }
            case SLOW_READS -> whileHarmed(node -> node.delayReads(Duration.ofMillis(100)));
            case SLOW_SYNCS -> whileHarmed(node -> node.delaySyncs(Duration.ofMillis(300)));
            case STUTTER ->
                hold(() -> {
                    Node.pause(victims);
                    sleep(3000);
                    Node.resume(victims);
                    sleep(900);
                });
            case THROTTLE -> holdUntilHealed(Network.throttle(victims, 100));
            case RESTART_ANNOUNCED -> {
                operator.announceAbsence(victims.getFirst().name());
                whileDead(_ -> {});
            }
            case RESTART_BUSY ->
                restartBusy(
                        operator,
                        () -> operator.announceAbsence(victims.getFirst().name()));
            case RESTART_RACK ->
                restartBusy(
                        operator,
                        () -> operator.announceAbsence(victims.getFirst().rack().orElseThrow(), names()));
            case KILL_WITNESSES -> {
                operator.noteWitnesses();
                whileDead(_ -> {});
            }
            case OVERLOAD -> besiege(operator, List.of(Attack.JOINS), () -> hold(() -> {}));
            case BESIEGE -> {
                List<Attack> attacks = new ArrayList<>(List.of(Attack.values()));
                Collections.shuffle(attacks, random);
                List<Excess> excesses = new ArrayList<>(List.of(Excess.values()));
                Collections.shuffle(excesses, random);
                besiege(operator, attacks.subList(0, 2), () -> exceed(operator, excesses.subList(0, EXCESSES)));
                operator.clearUpExcesses(victims.getFirst().name());
            }
            case PAUSE -> {
                Node.pause(victims);
                hold(() -> {});
                Node.resume(victims);
            }
            case SET_CLOCK -> withWrongClock(() -> {});
            case START_WITH_WRONG_CLOCK -> withWrongClock(this::restart);
            case SLOW ->
                hold(() -> {
                    Node.pause(victims);
                    sleep(700);
                    Node.resume(victims);
                });
            case CUT -> holdUntilHealed(cut(others, 100));
            case SQUEEZE -> squeeze(operator);
            case CUT_ONE_WAY ->
                holdUntilHealed(
                        random.nextBoolean() ? Network.drop(victims, others, 100) : Network.drop(others, victims, 100));
            case CUT_ONE_LINK -> holdUntilHealed(cut(List.of(others.get(random.nextInt(others.size()))), 100));
            case LOSE_PACKETS -> holdUntilHealed(cut(others, 20));
            case FLAP ->
                hold(() -> {
                    Runnable heal = cut(others, 100);
                    sleep(random.nextLong(300, 3000));
                    heal.run();
                    sleep(random.nextLong(200, 1500));
                });
        }
    }

    private void restartBusy(Operator operator, Runnable announce) {
        operator.startLongReads(names());
        sleep(SETTLING_MILLIS);
        announce.run();
        whileDead(_ -> {});
    }

    private List<String> names() {
        return victims.stream().map(Node::name).toList();
    }

    private void fillUntilCommit(Operator operator) {
        long start = recorder.now();
        onDisks(Disk::fill);
        long full = recorder.now();
        boolean committed = false;
        while (!committed && recorder.now() < full + Await.PATIENCE.toMillis()) {
            onDisks(Disk::fill);
            sleep(400);
            committed = operator.hasCommittedSince(full + SETTLING_MILLIS);
        }
        if (!committed) {
            recorder.trouble("Nothing was committed for as long as the leader's disk was full");
        }
        holdFrom(start, () -> onDisks(Disk::fill));
        onDisks(Disk::unfill);
    }

    private void fillAndElect(Operator operator) {
        String leading = operator.leader().orElse(victims.getFirst().name());
        List<Node> leader =
                victims.stream().filter(node -> node.name().equals(leading)).toList();
        onDisks(Disk::fill);
        Node.pause(leader);
        hold(() -> onDisks(Disk::fill));
        Node.resume(leader);
        onDisks(Disk::unfill);
    }

    /** @param harm returns what undoes it */
    private void whileHarmed(Function<Node, Runnable> harm) {
        List<Runnable> cures = victims.stream().map(harm).toList();
        holdUntilHealed(() -> cures.forEach(Runnable::run));
    }

    private void besiege(Operator operator, List<Attack> attacks, Runnable meanwhile) {
        System.out.printf("%tT  the clients try %s%n", recorder.now(), attacks);
        List<Siege> sieges = victims.stream()
                .map(node -> operator.target(node.name()))
                .flatMap(target -> attacks.stream().map(attack -> attack.start(target)))
                .toList();
        meanwhile.run();
        sieges.parallelStream().forEach(Siege::close);
    }

    /** The fault lasts until each has been sent in full, unless that takes very long. */
    private void exceed(Operator operator, List<Excess> excesses) {
        long start = recorder.now();
        System.out.printf("%tT  and one of them tries %s%n", start, excesses);
        List<Siege> sieges = excesses.stream()
                .map(excess -> excess.start(operator.target(victims.getFirst().name())))
                .toList();
        while (!sieges.stream().allMatch(Siege::hasStruck) && recorder.now() < start + EXCESS_MILLIS_MAX) {
            sleep(100);
        }
        holdFrom(start, () -> {});
        for (int index = 0; index < excesses.size(); index++) {
            Siege siege = sieges.get(index);
            System.out.printf(
                    "%tT  %s was sent %s, and was told %s%n",
                    recorder.now(), excesses.get(index), siege.hasStruck() ? "in full" : "in part", siege.refusals());
        }
        sieges.parallelStream().forEach(Siege::close);
    }

    private void losePower(Runnable meanwhile) {
        // Frozen first, so that no node lives to see its disk go.
        Node.pause(victims);
        Runnable plugIn = Network.unplug(victims);
        victims.parallelStream().forEach(node -> node.disk().halt());
        Node.kill(victims);
        long start = recorder.now();
        onDisks(Disk::recover);
        meanwhile.run();
        holdFrom(start, () -> {});
        plugIn.run();
        victims.forEach(Node::start);
    }

    private void losePowerInTransfer(Operator operator) {
        Runnable unchoke = Network.choke(victims, TRANSFERRED_BYTES);
        Transfers transfers = operator.startTransfers(victims.getFirst().name());
        long caught = transfers.awaitStandstill();
        System.out.printf("%tT  %d of an export and a backup are part-way%n", recorder.now(), caught);
        losePower(() -> {
            unchoke.run();
            if (kind.harm == Harm.OUTAGE_IN_TRANSFER) {
                transfers.awaitEnd();
            }
        });
        transfers.awaitEnd();
    }

    private void recover(Rig rig, Operator operator) {
        Node dead = victims.getFirst();
        Node.kill(victims);
        holdFrom(recorder.now(), () -> {});
        victims.stream().skip(1).forEach(Node::start);
        recoverCatalog(rig, operator);
        dead.disk().wipe();
        dead.start();
    }

    /** The survivor comes first among the others. It must have caught up with all that is not to be forgotten. */
    private void recoverBehind(Rig rig, Operator operator) {
        Node survivor = others.getFirst();
        long behindFrom = recorder.now();
        operator.awaitAnswerFrom(survivor.name());
        Node.kill(List.of(survivor));
        sleep(millis);
        Node.kill(victims);
        long lostAt = recorder.now();
        recorder.add(new Fault("forgotten", Effect.FORGOTTEN, List.of(survivor.name()), behindFrom, lostAt, storm));
        victims.getFirst().disk().wipe();
        victims.stream().skip(1).forEach(node -> node.disk().loseCatalog());
        holdFrom(lostAt, () -> {});
        survivor.start();
        victims.forEach(Node::start);
        recoverCatalog(rig, operator);
    }

    private static void recoverCatalog(Rig rig, Operator operator) {
        Await.until("the catalog is recovered", () -> {
            rig.recoverCatalog();
            return operator.hasCatalog();
        });
    }

    /** One node at a time, since two that left together might hold both copies of a block, and nothing would move. */
    private void squeeze(Operator operator) {
        List<Runnable> heals = new ArrayList<>();
        List<Node> inside = new ArrayList<>(victims);
        inside.addAll(others);
        while (inside.size() > victims.size() + 1) {
            List<Node> leaver = List.of(inside.removeLast());
            heals.add(cut(List.copyOf(inside), leaver, 100));
            long cutAt = recorder.now();
            while (!operator.hasCommittedSince(cutAt + SETTLING_MILLIS)
                    && recorder.now() < cutAt + SQUEEZE_MILLIS_MAX) {
                sleep(400);
            }
        }
        holdUntilHealed(cut(others, 100));
        heals.forEach(Runnable::run);
    }

    private void whileDead(Consumer<Disk> harm) {
        Node.kill(victims);
        long start = recorder.now();
        onDisks(harm);
        holdFrom(start, () -> {});
        victims.forEach(Node::start);
    }

    private void onDisks(Consumer<Disk> action) {
        victims.forEach(node -> action.accept(node.disk()));
    }

    private Runnable cut(List<Node> from, int percent) {
        return cut(victims, from, percent);
    }

    private static Runnable cut(List<Node> one, List<Node> other, int percent) {
        Runnable outward = Network.drop(one, other, percent);
        Runnable inward = Network.drop(other, one, percent);
        return () -> {
            outward.run();
            inward.run();
        };
    }

    private void withWrongClock(Runnable first) {
        long start = recorder.now();
        long seconds = JUMP_SECONDS.get(random.nextInt(JUMP_SECONDS.size()));
        victims.forEach(node -> node.clock().setOffset(seconds));
        first.run();
        holdFrom(start, () -> {});
        victims.forEach(node -> node.clock().setOffset(0));
    }

    private void restart() {
        Node.kill(victims);
        long now = recorder.now();
        recorder.add(new Fault(kind.toString(), Effect.DOWN, names(), now, now, storm));
        victims.forEach(Node::start);
    }

    private void holdUntilHealed(Runnable heal) {
        hold(() -> {});
        heal.run();
    }

    private void hold(Runnable repeated) {
        holdFrom(recorder.now(), repeated);
    }

    private void holdFrom(long start, Runnable repeated) {
        List<String> names = names();
        System.out.printf("%tT  %s of %s for %.1f s%n", start, kind, names, millis / 1e3);
        do {
            repeated.run();
            sleep(100);
        } while (recorder.now() < start + millis);
        recorder.add(new Fault(kind.toString(), kind.harm.effect, names, start, recorder.now(), storm));
    }

    static void sleep(long millis) {
        LockSupport.parkNanos(Duration.ofMillis(millis).toNanos());
    }
}
