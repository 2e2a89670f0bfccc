package dev.weft.store.transfer;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.StoreException;
import dev.weft.store.group.GroupChooser;
import dev.weft.store.group.GroupChooser.Choice;
import dev.weft.store.transfer.FileCalls.Claim;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Sends a large file of a job to disks that have room to spare, before any of its bytes travel. A disk that fills for even a
 * moment cannot draft its own node's next save, which costs the job its attempt. Table files are left to their plan, which
 * the balancer keeps within each disk's room. See journal/room-for-saves.md.
 */
final class RoomSeeker {
    /** Smaller files are no burst, and are not worth a call. */
    private static final long BYTES_MIN = 4 << 20;

    /** A disk is at ease if it has room for this many more files: its own and a partner's, of two versions under way. */
    private static final int AT_EASE = 4;

    private static final List<Integer> FILES_LEFT = List.of(AT_EASE, 2, 1, 0);
    private static final int GROUPS_TRIED = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final ClusterNode cluster;
    private final GroupChooser chooser;
    private final RoomLedger ledger;

    RoomSeeker(ClusterNode cluster, GroupChooser chooser, RoomLedger ledger) {
        this.cluster = cluster;
        this.chooser = chooser;
        this.ledger = ledger;
    }

    /**
     * The usual group if it has room to spare, or else another that is as safe and has more.
     *
     * @throws StoreException if the file can wait, and no group is at ease
     */
    Choice choose(Choice usual, FileRef file, CopyPlacement placement, Set<String> avoided) {
        if (file.size() < BYTES_MIN || placement.kept() || placement.key().isPresent() || placement.copies() == 1) {
            return usual;
        }
        ledger.drafted(file.size());
        if (placement.canWait()) {
            return seek(usual, file, placement, avoided, AT_EASE).orElseThrow(RoomSeeker::mustWait);
        }
        for (int filesLeft : FILES_LEFT) {
            Optional<Choice> found = seek(usual, file, placement, avoided, filesLeft);
            if (found.isPresent()) {
                return found.get();
            }
        }
        return usual;
    }

    /** Ends the draft of a file that can wait before it takes the room of one that cannot. */
    void requireRoomToDraft(long size) {
        if (size >= BYTES_MIN && !ledger.fits(0, size, AT_EASE)) {
            throw mustWait();
        }
    }

    private static StoreException mustWait() {
        return new StoreException(StoreException.Reason.DISK_FULL, "The disks have too little room to spare");
    }

    /** Other groups are drawn by a key, so that files which are turned away spread over the groups that exist. */
    private Optional<Choice> seek(
            Choice usual, FileRef file, CopyPlacement placement, Set<String> avoided, int filesLeft) {
        Set<String> passed = new HashSet<>(avoided);
        var keys = new SplittableRandom(file.id().serial() + filesLeft);
        Optional<Choice> choice = Optional.of(usual);
        for (int tried = 0; tried < GROUPS_TRIED && choice.isPresent(); tried++) {
            List<Member> members = choice.get().members();
            List<Member> granting = members.stream()
                    .filter(member -> grants(member, file, filesLeft))
                    .toList();
            if (granting.size() == members.size()) {
                return choice;
            }
            granting.forEach(member -> release(member, file));
            members.stream().filter(member -> !granting.contains(member)).forEach(member -> passed.add(member.id()));
            choice = chooser.choose(placement.inTurn(0, keys.nextInt()), 0, passed)
                    .filter(other -> isAsSafe(other.members(), usual.members()));
        }
        return Optional.empty();
    }

    private boolean isAsSafe(List<Member> other, List<Member> usual) {
        return other.size() >= usual.size()
                && (spansRacks(other) || !spansRacks(usual))
                && other.stream()
                        .allMatch(member ->
                                usual.contains(member) || cluster.membership().isFitFor(Duty.NEW_FILES, member.id()));
    }

    private static boolean spansRacks(List<Member> members) {
        return members.stream().map(Member::rack).distinct().count() > 1;
    }

    private boolean grants(Member member, FileRef file, int filesLeft) {
        if (isSelf(member)) {
            return ledger.fits(0, file.size(), filesLeft);
        }
        try {
            return cluster.rpc().call(member, FileCalls.CLAIM, new Claim(file.id(), file.size(), filesLeft), TIMEOUT);
        } catch (RpcException _) {
            // Silence says nothing of room, and the upload knows what to do about it.
            return true;
        }
    }

    private void release(Member member, FileRef file) {
        try {
            if (!isSelf(member)) {
                cluster.rpc().call(member, FileCalls.RELEASE, file.id(), TIMEOUT);
            }
        } catch (RpcException _) {
            // The promise lapses by itself.
        }
    }

    private boolean isSelf(Member member) {
        return member.id().equals(cluster.self().id());
    }
}
