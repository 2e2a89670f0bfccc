package dev.weft.store.transfer;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DiskReserve;
import dev.weft.store.FileId;
import dev.weft.store.transfer.FileCalls.Claim;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The room on this node's disk, less what it has promised to files that are on their way. All of a job's nodes save at the
 * same moment, so each would otherwise be offered the same room.
 */
final class RoomLedger {
    /** A writer that has sent nothing for so long has died, or has turned to other nodes. */
    private static final Duration PROMISE_TIME = Duration.ofSeconds(30);

    /** A job saves again well within this time. */
    private static final Duration DRAFT_MEMORY = Duration.ofMinutes(30);

    private record Amount(long bytes, Deadline lapses) {}

    private final LongSupplier freeBytes;
    private final Clock clock;
    private final Map<FileId, Amount> promises = new HashMap<>();

    /** Each of this node's own files is drafted here, wherever it then goes, so it keeps room for those above all. */
    private Amount largestDraft;

    RoomLedger(LongSupplier freeBytes, Clock clock) {
        this.freeBytes = freeBytes;
        this.clock = clock;
        this.largestDraft = new Amount(0, Deadline.after(Duration.ZERO, clock));
    }

    /** Promises the room if there is enough, in place of any earlier promise to that file. */
    synchronized boolean grant(Claim claim) {
        promises.remove(claim.file());
        if (!fits(claim.size(), claim.size(), claim.filesLeft())) {
            return false;
        }
        promises.put(claim.file(), new Amount(claim.size(), Deadline.after(PROMISE_TIME, clock)));
        return true;
    }

    /** Whether so many bytes would leave room for so many more files of that size, or of this node's own if those are larger. */
    synchronized boolean fits(long bytes, long size, int filesLeft) {
        promises.values().removeIf(promise -> promise.lapses.passed());
        long promised = promises.values().stream().mapToLong(Amount::bytes).sum();
        long each = Math.max(size, largestDraft.lapses.passed() ? 0 : largestDraft.bytes);
        return freeBytes.getAsLong() - promised - bytes
                >= DiskReserve.BYTES + DiskReserve.HEADROOM_BYTES + filesLeft * each;
    }

    /** Notes how much of a file is still to come. What has come shows on the disk itself. */
    synchronized void expect(FileId file, long bytes) {
        promises.computeIfPresent(
                file, (_, _) -> bytes == 0 ? null : new Amount(bytes, Deadline.after(PROMISE_TIME, clock)));
    }

    synchronized void drafted(long size) {
        if (size >= largestDraft.bytes || largestDraft.lapses.passed()) {
            largestDraft = new Amount(size, Deadline.after(DRAFT_MEMORY, clock));
        }
    }
}
