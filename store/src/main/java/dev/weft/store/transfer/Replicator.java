package dev.weft.store.transfer;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BanList;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.membership.Member;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import dev.weft.store.StoredFile;
import dev.weft.store.disk.DraftCopy;
import dev.weft.store.group.GroupChooser;
import dev.weft.store.group.GroupChooser.Choice;
import dev.weft.store.group.GroupView;
import dev.weft.store.transfer.FileCalls.Piece;
import dev.weft.store.transfer.FileCalls.Receipt;
import dev.weft.store.transfer.FileCalls.Verdict;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Gets a finished draft onto every node of a copy group. The group is chosen only now, and the draft stays at hand, so
 * a node that fails costs one more attempt with another group and nothing else.
 */
public final class Replicator {
    /** How long, from the first setback, to go on trying when there is no other group to turn to. */
    private static final Duration PATIENCE = Duration.ofSeconds(6);

    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final int ATTEMPTS_MAX = 40;

    private final ClusterNode cluster;
    private final Executor executor;
    private final GroupView view;
    private final GroupChooser chooser;
    private final RoomSeeker roomSeeker;
    private final CopyReceiver copyReceiver;
    private final BanList<String> suspects = new BanList<>(Duration.ofSeconds(10));

    public Replicator(ClusterNode cluster, Executor executor, GroupView view, CopyReceiver copyReceiver) {
        this.cluster = cluster;
        this.executor = executor;
        this.view = view;
        this.chooser = new GroupChooser(cluster, view);
        this.copyReceiver = copyReceiver;
        this.roomSeeker = new RoomSeeker(cluster, chooser, copyReceiver.room());
    }

    /** @throws StoreException if the draft has grown too large for a file that can wait */
    void checkDraft(DraftCopy draftCopy, CopyPlacement placement) {
        if (placement.canWait()) {
            roomSeeker.requireRoomToDraft(draftCopy.size());
        }
    }

    /** @param file describes the sealed draft, in any group */
    StoredFile replicate(DraftCopy draftCopy, FileRef file, CopyPlacement placement) {
        try {
            return new Replication(draftCopy, file, placement).run();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException(Reason.UNREACHABLE, "Interrupted while copying a file", e);
        }
    }

    private final class Replication {
        private final DraftCopy draftCopy;
        private final FileRef sealed;
        private final CopyPlacement placement;
        private final Set<String> avoided = suspects.banned(cluster.clock().millis());
        private final Set<String> full = new HashSet<>();
        private Receipt setback = new Receipt(Verdict.FAILED, "the others are down");
        private boolean synced;

        Replication(DraftCopy draftCopy, FileRef sealed, CopyPlacement placement) {
            this.draftCopy = draftCopy;
            this.sealed = sealed;
            this.placement = placement;
            // Like suspects, nodes whose disks take nothing are tried all the same if no other node will do.
            cluster.membership().members().stream()
                    .map(Member::id)
                    .filter(id -> cluster.membership().verdict(id).has(Ailment.DISK_FULL)
                            || cluster.membership().verdict(id).has(Ailment.DISK_FAILING))
                    .forEach(avoided::add);
            if (!draftCopy.isOnDisk()) {
                avoided.add(cluster.self().id());
                full.add(cluster.self().id());
                setback = new Receipt(
                        Verdict.DISK_FULL,
                        "The disk of machine %s is full or failing"
                                .formatted(cluster.self().machine()));
            }
        }

        StoredFile run() throws InterruptedException {
            Deadline deadline = null;
            for (int attempt = 0; attempt < ATTEMPTS_MAX; attempt++) {
                Optional<Choice> choice = chooser.choose(placement, sealed.id().serial(), avoided)
                        .map(usual -> roomSeeker.choose(usual, sealed, placement, avoided));
                if (choice.isPresent() && copyTo(choice.get(), attempt)) {
                    return new StoredFile(
                            sealed.inGroup(choice.get().group()),
                            choice.get().members().stream().map(Member::machine).toList());
                }
                deadline = deadline == null ? Deadline.after(PATIENCE, cluster.clock()) : deadline;
                if (choice.isEmpty()) {
                    if (deadline.passed()
                            || cluster.catalog().isInLongOutage()
                            || (!full.isEmpty() && avoided.equals(full))) {
                        break;
                    }
                    avoided.retainAll(full);
                    cluster.clock().sleep(PAUSE);
                }
            }
            String problem = setback.problem()
                    + chooser.whyTheRestWillNotDo(avoided).map(". "::concat).orElse("");
            if (setback.verdict() == Verdict.DISK_FULL) {
                throw new StoreException(Reason.DISK_FULL, problem);
            }
            throw new StoreException(
                    Reason.TOO_FEW_MACHINES, "Too few machines can take a copy of a new file: " + problem);
        }

        private boolean copyTo(Choice choice, int attempt) throws InterruptedException {
            FileRef file = sealed.inGroup(choice.group());
            var first = new Piece(file, attempt, choice.revision(), 0);
            List<CopyUpload> uploads = choice.members().stream()
                    .filter(member -> !member.id().equals(cluster.self().id()))
                    .map(peer -> new CopyUpload(cluster, executor, peer, draftCopy, first))
                    .toList();
            boolean keepsCopy = uploads.size() < choice.members().size();
            boolean filledGroup = false;
            try {
                if (keepsCopy && !synced) {
                    draftCopy.sync();
                    synced = true;
                }
                for (CopyUpload upload : uploads) {
                    Receipt receipt = upload.await();
                    if (receipt.verdict() != Verdict.TAKEN) {
                        return learnFrom(receipt, upload.peer());
                    }
                    filledGroup |= receipt.filledGroup();
                }
            } finally {
                uploads.forEach(CopyUpload::cancel);
            }
            Receipt own = keepsCopy ? copyReceiver.admit(draftCopy, file, choice.revision()) : Receipt.TAKEN;
            if (own.verdict() != Verdict.TAKEN) {
                return learnFrom(own, cluster.self());
            }
            if (filledGroup || own.filledGroup()) {
                chooser.seal(choice);
            }
            return true;
        }

        /** Records why a node refused the file. It always returns false, which stands for the failed attempt. */
        private boolean learnFrom(Receipt receipt, Member node) {
            setback = receipt;
            if (receipt.verdict() == Verdict.GROUP_CHANGED) {
                view.refresh();
                return false;
            }
            if (receipt.verdict() == Verdict.FELL_SICK) {
                // The chooser leaves it out, unless that would cost the file a copy.
                return false;
            }
            avoided.add(node.id());
            suspects.ban(node.id(), cluster.clock().millis());
            if (receipt.verdict() == Verdict.DISK_FULL) {
                full.add(node.id());
            }
            return false;
        }
    }
}
