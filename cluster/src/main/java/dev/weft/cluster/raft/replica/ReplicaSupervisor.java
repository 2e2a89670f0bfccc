package dev.weft.cluster.raft.replica;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Indivisible;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.cluster.catalog.GatewayNotAnswering;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.raft.call.Incarnations;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.call.RollCall;
import dev.weft.cluster.raft.folder.CatalogFolder;
import dev.weft.cluster.raft.folder.FolderSurvey;
import dev.weft.cluster.raft.jury.Timeline;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.log.LogTail;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.PanelCaller;
import dev.weft.cluster.raft.rejoin.ColdStart;
import dev.weft.cluster.raft.rejoin.Farewell;
import dev.weft.cluster.raft.rejoin.MoveRule;
import dev.weft.cluster.raft.rejoin.RecoveryAnswer;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import dev.weft.cluster.raft.rejoin.Survivors;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica running: opens it, sees it through the rejoin rule, and opens another if it stops working. A failure
 * to open one changes nothing, and is tried again for as long as it takes.
 */
public final class ReplicaSupervisor implements AutoCloseable {
    private static final Logger log = Logger.get(ReplicaSupervisor.class);
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration REOPEN_PAUSE = Duration.ofSeconds(3);
    private static final Duration REOPEN_TIMEOUT = Duration.ofSeconds(15);

    /**
     * The system property by which an operator allows the only copy of the log to be cut short where it is damaged. The
     * gain is that the gateway starts at all. It is off because the damaged change and all after it are lost, with
     * their files. Set it for one start, when the only gateway refuses its log and the nodes' folders have been copied.
     * See journal/bugs/only-log-was-cut-silently.md.
     */
    private static final String ACCEPT_DAMAGE = "weft.catalog.accept-damage";

    /** A change to the folder, made while no replica has it open. It must be safe to repeat. */
    private interface FolderChange {
        FolderChange NONE = () -> {};

        void make() throws IOException;
    }

    /** The only copy of the catalog lacks confirmed changes, which trying again does not cure. */
    private static final class OnlyCopyDamaged extends ClusterException {
        OnlyCopyDamaged(String message) {
            super(message);
        }
    }

    private record Opened(Replica replica, Rejoiner rejoiner) {}

    private final CatalogFolder folder;
    private final Address self;
    private final List<Address> gateways;
    private final Supplier<String> clusterId;
    private final Supplier<Optional<String>> foundingObstacle;
    private final Rpc rpc;
    private final PanelCaller witnesses;
    private final Consumer<Snapshot> onSnapshot;
    private final Incarnations incarnations;
    private final ColdStart coldStart = new ColdStart();
    private final BackgroundLoop loop;
    private final FolderScrubber scrubber;
    private final Relief relief;
    private final LeadersWord leadersWord;

    /** The latest replica, which may have stopped. It is null until one has been opened. */
    private volatile @Nullable Opened opened;

    private volatile Optional<String> failure = Optional.empty();
    private volatile FolderChange changeDue = FolderChange.NONE;
    private volatile long termDue;
    private volatile boolean leads;
    private volatile long servedNanos = System.nanoTime();
    private Deadline nextReopen = Deadline.after(Duration.ZERO);
    private long ledTerm;
    private boolean closed;

    /** @throws ClusterException if the folder is of another release, or is the only copy and lacks confirmed changes */
    public ReplicaSupervisor(
            Path directory,
            Address self,
            List<Address> gateways,
            Supplier<String> clusterId,
            Supplier<Optional<String>> foundingObstacle,
            Rpc rpc,
            Incarnations incarnations,
            PanelCaller witnesses,
            Consumer<Snapshot> onSnapshot) {
        this.folder = new CatalogFolder(directory);
        this.self = self;
        this.gateways = gateways;
        this.clusterId = clusterId;
        this.foundingObstacle = foundingObstacle;
        this.rpc = rpc;
        this.witnesses = witnesses;
        this.onSnapshot = onSnapshot;
        this.incarnations = incarnations;
        try {
            open();
        } catch (UnknownFormat | OnlyCopyDamaged e) {
            throw new ClusterException("Cannot open the catalog in %s: %s".formatted(directory, e.getMessage()), e);
        } catch (IOException | RuntimeException e) {
            report(e);
        }
        this.leadersWord = new LeadersWord(() -> running().map(Opened::replica));
        this.loop = BackgroundLoop.start("catalog-supervisor", () -> TICK, this::tick);
        this.scrubber = new FolderScrubber(folder, () -> running().map(Opened::replica));
        this.relief = new Relief(() -> running().map(Opened::replica));
    }

    /** @throws ClusterException if none is running */
    public Replica replica() {
        return require().replica;
    }

    public Optional<Address> leader() {
        return running().flatMap(now -> now.replica.leader());
    }

    /** For how long this gateway has known no leader, or one that lacks the witnesses that it needs. */
    public Duration lengthOfOutage() {
        return hasWorkingLeader() ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - servedNanos);
    }

    private boolean hasWorkingLeader() {
        return leader().isPresent() && whyLeaderWaits().isEmpty();
    }

    /** What keeps the leader waiting, or else this gateway from being elected, and what to do. It continues a sentence after "because". */
    public Optional<String> whyLeaderWaits() {
        return running().flatMap(now -> leadersWord.explanationFor(now.replica));
    }

    public int voterCount() {
        return running().map(now -> now.replica.voters().current().size()).orElse(0);
    }

    public boolean leads() {
        return leads;
    }

    /** Why this gateway takes no part in the catalog, if it does not. */
    public Optional<String> whyNotAnswering() {
        Opened now = opened;
        if (now == null) {
            return failure;
        }
        Replica replica = now.replica;
        return replica.whyStopped()
                .map(stopped -> failure.orElse(stopped))
                .or(() -> replica.isCaughtUp() ? Optional.empty() : Optional.of(now.rejoiner.reason()))
                .or(() -> replica.isOnlyVoter() ? replica.doubt() : Optional.empty());
    }

    /** Why a majority of the gateways, of which this one is part, cannot go on without an absent one. */
    public Optional<String> whyHeldUp() {
        return running().flatMap(now -> now.replica.holdUp().reason());
    }

    private Optional<Opened> running() {
        return Optional.ofNullable(opened)
                .filter(now -> now.replica.whyStopped().isEmpty());
    }

    private Opened require() {
        return running()
                .orElseThrow(() -> new GatewayNotAnswering(whyNotAnswering().orElse("it has only just started")));
    }

    /** What {@code weft recover} asks before it changes anything. */
    public Survivors.Account account() {
        Opened now = require();
        RollCall<ReplicaStatus> roll = now.rejoiner.askEveryone(clusterId.get(), Set.copyOf(gateways));
        LogPosition confirmed = now.replica.machine().confirmed().max(now.replica.applied());
        return new Survivors.Account(
                self,
                roll.answers().stream().map(ReplicaStatus::address).toList(),
                roll.silences(),
                now.replica
                        .log()
                        .entryAt(confirmed.index())
                        .filter(entry -> entry.position().equals(confirmed))
                        .orElse(EntryId.NONE),
                LogTail.of(
                        now.replica.log(),
                        confirmed.index(),
                        roll.answers().stream()
                                .map(one -> one.confirmed().index())
                                .toList()),
                whyHeldUp().isPresent(),
                MoveRule.mayLoseCommits(Set.copyOf(gateways), roll.answers()));
    }

    /** Does what {@link Survivors#rejoinsWith} says, before any gateway is let past the witnesses. */
    public RecoveryAnswer giveWay(Survivors survivors) throws InterruptedException {
        Replica replica = replica();
        OptionalLong kept = survivors.rejoinsWith(
                replica.log(), replica.log().lastKnownCommit(replica.term()), replica.isCaughtUp());
        if (kept.isEmpty()) {
            return RecoveryAnswer.NOT_WAITING;
        }
        replica.stopAsForgetful(kept.getAsLong());
        awaitSuccessorOf(replica);
        return RecoveryAnswer.goesOn("it lacked a confirmed change, which it takes from another gateway");
    }

    /**
     * Readies a gateway for {@link #recover}. One
     * that has lost its leader in the midst of a {@code CatchUp} goes back to where that began. Of gateways that have moved,
     * one names the new voters ({@link MoveRule}).
     *
     * @param agreed whether the operator has agreed to go on. Until then no voters are named, since that may end the wait
     * @return what the gateway was waiting for, if it was
     */
    public Optional<String> prepareRecovery(boolean agreed) throws IOException, InterruptedException {
        Replica replica = replica();
        Optional<String> obstacle = replica.gate().isShut() ? whyNotAnswering() : Optional.empty();
        if (replica.isPartWayThroughCatchUp() && replica.leader().isEmpty()) {
            goBack(replica);
            replica = replica();
        }
        if (obstacle.isPresent() && agreed) {
            nameNewVotersIfDue();
        }
        return obstacle.or(this::whyHeldUp);
    }

    private void goBack(Replica replica) throws InterruptedException {
        boolean fragment = replica.holdsFragment();
        if (!ReplicaStatus.shouldGoBack(require()
                .rejoiner
                .askEveryone(clusterId.get(), Set.copyOf(gateways))
                .answers())) {
            return;
        }
        if (fragment) {
            reopenAfter(
                    replica, "it has only a part of the catalog, and another has a whole one", folder::dropFragment);
        } else {
            reopenAfter(replica, "it goes back to its catalog from before it began to catch up", folder::undoCatchUp);
        }
    }

    private void nameNewVotersIfDue() throws InterruptedException {
        Opened now = require();
        Set<Address> named = Set.copyOf(gateways);
        if (named.size() == 1 || now.replica.voters().all().equals(named)) {
            return;
        }
        List<ReplicaStatus> all =
                now.rejoiner.askEveryone(clusterId.get(), named).answers();
        if (MoveRule.namesNewVoters(self, named, all)) {
            long term = all.stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
            reopenAfter(now.replica, "the gateways have moved", () -> folder.beginLineage(gateways, term));
        }
    }

    /**
     * The last step of {@code weft recover}.
     *
     * @param doubt the one that stops the catalog, as far as this gateway knows
     */
    public RecoveryAnswer recover(Survivors survivors, Optional<Timeline.Doubt> doubt) throws InterruptedException {
        Opened now = require();
        Replica replica = now.replica;
        if (doubt.isPresent() && whyNotAnswering().isEmpty()) {
            return overrule(replica, doubt.get());
        }
        Optional<String> heldUp = whyHeldUp();
        if (heldUp.isPresent()) {
            beginLineageAfter(replica.term(), replica);
            return RecoveryAnswer.goesOn(heldUp.get());
        }
        Set<Address> voters = replica.voters().all();
        if (gateways.size() > 1 && !voters.contains(self)) {
            Set<Address> named = Set.copyOf(gateways);
            List<ReplicaStatus> all =
                    now.rejoiner.askEveryone(clusterId.get(), named).answers();
            if (MoveRule.setsLogAside(all.getFirst(), named, all)) {
                reopenAfter(replica, "the gateways have moved", folder::abandon);
                require().rejoiner.force(clusterId.get(), survivors);
                return RecoveryAnswer.goesOn("the cluster's gateways were at " + voters);
            }
        }
        if (gateways.size() > 1 || voters.size() > 1) {
            return now.rejoiner.force(clusterId.get(), survivors);
        }
        if (!voters.contains(self)) {
            now.rejoiner.step(clusterId.get());
            if (!replica.gate().isShut()) {
                return RecoveryAnswer.refused("the cluster's gateway has answered at its own address, " + voters);
            }
        }
        Optional<String> obstacle =
                voters.contains(self) ? replica.doubt() : Optional.of("the cluster's gateway was at " + voters);
        if (obstacle.isEmpty()) {
            return foundingObstacle.get().map(RecoveryAnswer::refused).orElse(RecoveryAnswer.NOT_WAITING);
        }
        reopenAfter(replica, "an operator recovers its catalog", () -> folder.beginLineage(List.of(self), 0));
        return RecoveryAnswer.goesOn(obstacle.get());
    }

    private RecoveryAnswer overrule(Replica replica, Timeline.Doubt doubt) throws InterruptedException {
        if (Lineage.startOf(replica.term()) > doubt.seenRevision()) {
            return RecoveryAnswer.NOT_WAITING;
        }
        beginLineageAfter(doubt.seenRevision(), replica);
        return RecoveryAnswer.goesOn(doubt.reason());
    }

    /** A gateway may always raise its term. That deposes the leader, and the next one begins a lineage, without witnesses. */
    private void beginLineageAfter(long termOrRevision, Replica replica) throws InterruptedException {
        termDue = Lineage.after(termOrRevision, Instant.now());
        reopenAfter(replica, "an operator recovers its catalog", FolderChange.NONE);
    }

    private void reopenAfter(Replica replica, String reason, FolderChange change) throws InterruptedException {
        synchronized (this) {
            if (!isLatest(replica)) {
                throw new GatewayNotAnswering("its replica has just started again");
            }
            changeDue = change;
            replica.stop(reason);
        }
        awaitSuccessorOf(replica);
    }

    private void awaitSuccessorOf(Replica replica) throws InterruptedException {
        Deadline deadline = Deadline.after(REOPEN_TIMEOUT);
        while (isLatest(replica)) {
            if (deadline.passed()) {
                throw new ClusterException(
                        "The gateway %s will go on once it can, but %s".formatted(self, failure.orElse("it is slow")));
            }
            Thread.sleep(TICK);
        }
    }

    private boolean isLatest(Replica replica) {
        Opened now = opened;
        return now != null && now.replica.equals(replica);
    }

    private void tick() {
        if (hasWorkingLeader()) {
            servedNanos = System.nanoTime();
        }
        Opened now = opened;
        if (now == null || !now.replica.isWorking()) {
            leads = false;
            reopen();
            return;
        }
        Replica replica = now.replica;
        try {
            if (!replica.isCaughtUp()) {
                now.rejoiner.step(clusterId.get());
                return;
            }
        } catch (ClusterException _) {
            // The replica has stopped meanwhile, as the next tick will find.
            return;
        }
        if (!replica.isOnlyVoter() && replica.leader().isPresent()) {
            replica.clearDoubt();
        }
        long term = replica.term();
        leads = replica.isLeader();
        if (leads && term != ledTerm) {
            ledTerm = term;
            log.info("This gateway leads the catalog, in term %d", term);
        }
    }

    /** Two replicas never have the folder at once, however long the old one takes to close. */
    private synchronized void reopen() {
        if (closed || (opened != null && !opened.replica.hasClosed()) || !nextReopen.passed()) {
            return;
        }
        try {
            Indivisible.make(this::open);
        } catch (IOException | RuntimeException e) {
            report(e);
        }
        nextReopen = Deadline.after(REOPEN_PAUSE);
    }

    private void report(Exception e) {
        Throwable cause = Throwables.getRootCause(e);
        Optional<String> reason = Optional.of("it cannot open the catalog in %s: %s"
                .formatted(folder.root(), cause instanceof ClusterException ? cause.getMessage() : cause));
        if (!reason.equals(failure) && !Thread.currentThread().isInterrupted()) {
            log.warn("This gateway keeps its catalog and will try again, but %s", reason.get());
        }
        failure = reason;
    }

    private void open() throws IOException {
        Optional<Replica> before = Optional.ofNullable(opened).map(Opened::replica);
        if (before.filter(Replica::isAbandoned).isPresent()) {
            folder.abandon();
        }
        OptionalLong keptUpTo = before.map(Replica::keptUpTo).orElse(OptionalLong.empty());
        if (keptUpTo.isPresent()) {
            folder.dropUnconfirmedAfter(keptUpTo.getAsLong());
        }
        changeDue.make();
        Optional<Replica.Promises> promised =
                changeDue.equals(FolderChange.NONE) ? before.flatMap(Replica::promises) : Optional.empty();
        FolderSurvey survey = folder.survey();
        Set<Address> voters = folder.voters(survey);
        boolean onlyCopy = (voters.isEmpty() ? gateways.size() : voters.size()) == 1;
        if (onlyCopy && mustAcceptDamage(survey)) {
            folder.beginLineage(List.of(self), 0);
            survey = folder.survey();
        }
        folder.mend(
                survey, Math.max(termDue, promised.map(Replica.Promises::term).orElse(0L)));
        LogPosition last = survey.last();
        if (onlyCopy && before.filter(old -> !last.reaches(old.applied())).isPresent()) {
            folder.doubt("its catalog lacks changes that this process has confirmed, so its disk is an old copy");
        }
        Optional<Replica.Promises> kept = promised.filter(promises -> promises.areKeptBy(last));
        Replica replica = new Replica(
                folder,
                folder.openMark(survey, onlyCopy),
                self,
                gateways,
                kept.map(Replica.Promises::quorumCaller)
                        .orElseGet(() -> new QuorumCaller(self, clusterId, rpc, incarnations)),
                witnesses,
                coldStart,
                onSnapshot);
        kept.ifPresent(promises -> replica.gate().resume(promises.term(), last));
        changeDue = FolderChange.NONE;
        failure = Optional.empty();
        opened = new Opened(replica, new Rejoiner(replica, gateways, foundingObstacle, witnesses.threads()));
    }

    /**
     * Whether the only copy of the catalog lacks confirmed changes, and the operator has agreed to go on without them.
     * This is decided before Ratis starts, since a single voter elects itself at once, and writes over what is missing.
     */
    private boolean mustAcceptDamage(FolderSurvey survey) {
        if (survey.last().equals(LogPosition.NONE)
                && (survey.lacksConfirmed() || !clusterId.get().isEmpty())) {
            throw new OnlyCopyDamaged(
                    "Nothing of it can be read, and there is no other gateway. Put back a copy of the folder, or restore a backup into a new cluster");
        }
        boolean damaged = survey.lacksConfirmed() || survey.hasLostItsMark();
        if (damaged && !Boolean.getBoolean(ACCEPT_DAMAGE)) {
            throw new OnlyCopyDamaged(
                    "It is damaged after entry %d, and there is no other gateway. To go on without the later changes, copy the nodes' folders, and start once with WEFT_JAVA_OPTS=-D%s=true"
                            .formatted(survey.last().index(), ACCEPT_DAMAGE));
        }
        return damaged;
    }

    /** Closes, and leaves word of all that was promised if that can spare the next start a wait. */
    public synchronized void closeWith(Farewells farewells) {
        try {
            running()
                    .ifPresent(now -> farewellOf(now.replica)
                            .ifPresent(word ->
                                    farewells.say(now.replica.quorumCaller().incarnation(), word)));
        } finally {
            close();
        }
    }

    /** Ratis may write and send until it has closed, so the folder is read afterwards. */
    private Optional<Farewell> farewellOf(Replica replica) {
        try {
            Set<Address> voters = replica.voters().all();
            List<Panel> panels = replica.log().panels(replica.term());
            close();
            if (!Farewell.canBeKept(voters, panels) || !replica.isOver()) {
                return Optional.empty();
            }
            LogPosition last = folder.survey().last();
            return replica.promises()
                    .filter(promises -> promises.areKeptBy(last))
                    .map(promises -> new Farewell(promises.term(), last, voters, panels));
        } catch (IOException | ClusterException e) {
            log.debug(e, "The catalog's folder does not show what was promised");
            return Optional.empty();
        }
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        loop.close();
        scrubber.close();
        relief.close();
        leadersWord.close();
        if (opened != null) {
            opened.replica.close();
        }
        leads = false;
    }
}
