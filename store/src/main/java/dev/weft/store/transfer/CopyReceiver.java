package dev.weft.store.transfer;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.store.FileRef;
import dev.weft.store.StoreException;
import dev.weft.store.disk.DraftCopy;
import dev.weft.store.disk.LocalCopies;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.GroupSize;
import dev.weft.store.group.GroupView;
import dev.weft.store.transfer.FileCalls.Piece;
import dev.weft.store.transfer.FileCalls.Receipt;
import dev.weft.store.transfer.FileCalls.Verdict;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Takes this node's copies of new files, but only for a group that is still as the writer saw it. */
public final class CopyReceiver implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private record ArrivalId(FileRef file, int attempt) {}

    private record Arrival(DraftCopy draft, Deadline nextPiece) {}

    private final ClusterNode cluster;
    private final LocalCopies copies;
    private final GroupView view;
    private final GroupSize size;
    private final RoomLedger room;
    private final ReadWriteLock admissions = new ReentrantReadWriteLock();

    /** Copies that wait for their next piece. Whoever removes one from the map owns its draft. */
    private final Map<ArrivalId, Arrival> waiting = new ConcurrentHashMap<>();

    public CopyReceiver(ClusterNode cluster, LocalCopies copies, GroupView view, GroupSize size) {
        this.cluster = cluster;
        this.copies = copies;
        this.view = view;
        this.size = size;
        this.room = new RoomLedger(copies::freeBytes, cluster.clock());
        cluster.rpc().handleWithBytes(FileCalls.APPEND, piece -> RpcMessage.of(receive(piece.value(), piece.data())));
        cluster.rpc().handle(FileCalls.CLAIM, room::grant);
        cluster.rpc().handle(FileCalls.RELEASE, file -> {
            room.expect(file, 0);
            return null;
        });
    }

    RoomLedger room() {
        return room;
    }

    /**
     * Once this returns, no further file is admitted to a group as it was before the revision. So a list of our copies,
     * made afterwards, has every file that we will ever have acknowledged for a group that is moving.
     */
    public void fence(long revision) {
        view.atLeast(revision);
        admissions.writeLock().lock();
        admissions.writeLock().unlock();
    }

    /** Throws away what writers that fell silent have left. */
    public void dropAbandoned() {
        waiting.forEach((id, arrival) -> {
            if (arrival.nextPiece().passed() && waiting.remove(id, arrival)) {
                arrival.draft().close();
            }
        });
    }

    @Override
    public void close() {
        waiting.forEach((id, arrival) -> {
            if (waiting.remove(id, arrival)) {
                arrival.draft().close();
            }
        });
    }

    /** Installs a synced draft, unless its group has changed since the revision. */
    Receipt admit(DraftCopy draft, FileRef file, long groupRevision) {
        // Maintenance counts on a group that is moving, or that a recovery has lost, taking no file of a later lease.
        view.atLeast(Math.max(groupRevision, file.id().lease()));
        admissions.readLock().lock();
        try {
            if (!CopyGroup.admits(view.current(), file.group(), groupRevision)) {
                return Receipt.GROUP_CHANGED;
            }
            draft.install(file);
            return new Receipt(
                    Verdict.TAKEN,
                    "",
                    size.isFull(
                            copies.good().amountIn(file.group()), copies.good().amount()));
        } finally {
            admissions.readLock().unlock();
        }
    }

    private Receipt receive(Piece piece, ByteBuffer bytes) {
        FileRef file = piece.file();
        var id = new ArrivalId(file, piece.attempt());
        Arrival arrival = waiting.remove(id);
        DraftCopy draft = arrival == null ? null : arrival.draft();
        try {
            draft = draft == null ? copies.draft(file.id()) : draft;
            if (draft.size() != piece.position()) {
                return failure("lost the start of a file");
            }
            draft.write(bytes);
            room.expect(file.id(), Math.max(0, file.size() - draft.size()));
            if (draft.size() < file.size()) {
                waiting.put(id, new Arrival(draft, Deadline.after(PATIENCE, cluster.clock())));
                draft = null;
                return Receipt.TAKEN;
            }
            if (draft.seal() != file.checksum() || draft.size() != file.size()) {
                return failure("received a damaged file");
            }
            draft.sync();
            return admit(draft, file, piece.groupRevision());
        } catch (StoreException e) {
            boolean full = e.reason() == StoreException.Reason.DISK_FULL;
            return new Receipt(full ? Verdict.DISK_FULL : Verdict.FAILED, e.getMessage());
        } finally {
            if (draft != null) {
                draft.close();
            }
        }
    }

    private Receipt failure(String problem) {
        return new Receipt(Verdict.FAILED, "Machine " + cluster.self().machine() + " " + problem);
    }
}
