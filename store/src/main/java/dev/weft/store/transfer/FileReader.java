package dev.weft.store.transfer;

import static dev.weft.store.transfer.FileCalls.PIECE_BYTES;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BanList;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.StoreException;
import dev.weft.store.UnreadableFileException;
import dev.weft.store.disk.DraftCopy;
import dev.weft.store.disk.LocalCopies;
import dev.weft.store.disk.LocalCopies.Finding;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.CopyGroup.Holder;
import dev.weft.store.group.GroupView;
import dev.weft.store.transfer.FileCalls.Bytes;
import dev.weft.store.transfer.FileCalls.Range;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Reads from this node's copy if it is good, and otherwise from whichever holder answers. */
public final class FileReader {
    /**
     * The time limit of the first try. Every holder gets a short chance before any gets a long one, so a paused holder
     * costs little.
     */
    private static final Duration HASTY_TIMEOUT = Duration.ofSeconds(1);

    /**
     * Liveness is only a hint, so even a holder that is said to be down is asked, once and briefly. A statement waits
     * this long for each such holder each time that it is restarted.
     */
    private static final Duration DOWN_TIMEOUT = Duration.ofMillis(300);

    private static final Duration PATIENT_TIMEOUT = Duration.ofSeconds(8);
    private static final int PATIENT_PASSES_MAX = 3;

    private enum Miss {
        NO_COPY("has no good copy"),
        GONE("no longer runs on the folder of node %s"),
        CANNOT_READ("cannot read its disk"),
        SILENT("does not answer");

        private final String words;

        Miss(String words) {
            this.words = words;
        }

        static Optional<Miss> of(Finding finding) {
            return switch (finding) {
                case READ -> Optional.empty();
                case NO_GOOD_COPY -> Optional.of(NO_COPY);
                case CANNOT_READ -> Optional.of(CANNOT_READ);
            };
        }

        String said(Holder holder) {
            return "machine " + holder.machine() + " " + words.formatted(holder.node());
        }

        boolean mayPass() {
            return this == CANNOT_READ || this == SILENT;
        }
    }

    private final ClusterNode cluster;
    private final LocalCopies copies;
    private final GroupView view;
    private final BanList<String> suspects = new BanList<>(Duration.ofSeconds(10));

    public FileReader(ClusterNode cluster, LocalCopies copies, GroupView view) {
        this.cluster = cluster;
        this.copies = copies;
        this.view = view;
        cluster.rpc().handleWithBytes(FileCalls.READ, request -> serve(request.value()));
    }

    public void read(FileRef file, long position, ByteBuffer into) {
        Objects.checkFromIndexSize(position, into.remaining(), file.size());
        while (into.hasRemaining()) {
            int length = (int) Math.min(into.remaining(), PIECE_BYTES - position % PIECE_BYTES);
            readPiece(new Range(file, position, length), into.slice(into.position(), length));
            into.position(into.position() + length);
            position += length;
        }
    }

    /** Makes this node a new copy, from whatever good pieces the holders have between them. */
    public void restore(FileRef file) {
        try (DraftCopy draftCopy = copies.draft(file.id())) {
            var piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, file.size()));
            while (draftCopy.size() < file.size()) {
                read(file, draftCopy.size(), piece.clear().limit((int)
                        Math.min(PIECE_BYTES, file.size() - draftCopy.size())));
                draftCopy.write(piece.flip());
            }
            if (draftCopy.seal() != file.checksum()) {
                throw new StoreException(StoreException.Reason.LOST, "File " + file + " fails its checksum");
            }
            draftCopy.sync();
            draftCopy.install(file);
        }
    }

    private void readPiece(Range range, ByteBuffer into) {
        if (copies.read(range.file(), range.position(), into)) {
            return;
        }
        Map<Holder, Miss> misses = new LinkedHashMap<>();
        Snapshot snapshot = view.current();
        if (tryHolders(snapshot, range, into, HASTY_TIMEOUT, misses)) {
            return;
        }
        // The copies may have moved, even while we asked: the file is lost only if its group stood still meanwhile.
        String key = CopyGroup.key(range.file().group());
        Optional<Snapshot> fresh = refresh();
        boolean certain = false;
        for (int pass = 0; pass < PATIENT_PASSES_MAX; pass++) {
            snapshot = fresh.orElse(snapshot);
            if (tryHolders(snapshot, range, into, PATIENT_TIMEOUT, misses)) {
                return;
            }
            fresh = fresh.flatMap(_ -> refresh());
            certain = fresh.isPresent() && fresh.get().get(key).equals(snapshot.get(key));
            if (certain || fresh.isEmpty()) {
                break;
            }
        }
        throw unreadable(range.file(), misses, certain);
    }

    private boolean tryHolders(
            Snapshot snapshot, Range range, ByteBuffer into, Duration timeout, Map<Holder, Miss> misses) {
        Map<Holder, Miss> earlier = Map.copyOf(misses);
        misses.clear();
        for (Holder holder : likeliestFirst(snapshot, range.file())) {
            Optional<Member> member = Member.in(snapshot, holder.node());
            boolean alive = cluster.membership().isAlive(holder.node());
            if (member.isPresent() && !alive && earlier.get(holder) == Miss.SILENT) {
                misses.put(holder, Miss.SILENT);
                continue;
            }
            Duration limit = alive ? timeout : DOWN_TIMEOUT;
            Optional<Miss> miss = member.isEmpty() ? Optional.of(Miss.GONE) : ask(member.get(), range, into, limit);
            if (miss.isEmpty()) {
                return true;
            }
            misses.put(holder, miss.get());
        }
        return false;
    }

    private List<Holder> likeliestFirst(Snapshot snapshot, FileRef file) {
        List<Holder> holders = new ArrayList<>(
                CopyGroup.in(snapshot, file.group()).map(CopyGroup::holders).orElse(List.of()));
        Set<String> suspected = suspects.banned(cluster.clock().millis());
        // Readers of one popular file spread over its holders.
        Collections.rotate(
                holders, Objects.hash(file.id().serial(), cluster.self().id()));
        holders.sort(comparing((Holder holder) -> !cluster.membership().isAlive(holder.node()))
                .thenComparing(holder -> suspected.contains(holder.node()))
                .thenComparing(Holder::joining));
        return holders;
    }

    private Optional<Miss> ask(Member holder, Range range, ByteBuffer into, Duration timeout) {
        if (holder.id().equals(cluster.self().id())) {
            return Miss.of(copies.look(range.file(), range.position(), into));
        }
        try {
            RpcMessage<Bytes> answer = cluster.rpc().exchange(holder, FileCalls.READ, RpcMessage.of(range), timeout);
            if (answer.value().finding() != Finding.READ) {
                return Miss.of(answer.value().finding());
            }
            if (answer.data().remaining() == range.length()
                    && FileCalls.checksum(answer.data()) == answer.value().checksum()) {
                into.put(answer.data());
                return Optional.empty();
            }
        } catch (RpcException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw new StoreException(StoreException.Reason.UNREACHABLE, "Interrupted while reading a file", e);
            }
        }
        suspects.ban(holder.id(), cluster.clock().millis());
        return Optional.of(Miss.SILENT);
    }

    private Optional<Snapshot> refresh() {
        try {
            return Optional.of(view.refresh());
        } catch (CatalogUnavailable _) {
            return Optional.empty();
        }
    }

    private static UnreadableFileException unreadable(FileRef file, Map<Holder, Miss> misses, boolean certain) {
        String details = misses.entrySet().stream()
                .map(miss -> miss.getValue().said(miss.getKey()))
                .sorted()
                .collect(joining("; "));
        List<String> machines = misses.keySet().stream()
                .map(Holder::machine)
                .distinct()
                .sorted()
                .toList();
        String why = misses.isEmpty() ? "no machine is known to hold it" : details;
        return certain && misses.values().stream().noneMatch(Miss::mayPass)
                ? new LostFileException(file, machines, why)
                : UnreadableFileException.unreachable(file, machines, why);
    }

    private RpcMessage<Bytes> serve(Range range) {
        Objects.checkIndex(range.length(), PIECE_BYTES + 1);
        Objects.checkFromIndexSize(
                range.position(), range.length(), range.file().size());
        var bytes = ByteBuffer.allocate(range.length());
        Finding finding = copies.look(range.file(), range.position(), bytes);
        if (finding != Finding.READ) {
            return RpcMessage.of(new Bytes(finding, 0));
        }
        return new RpcMessage<>(new Bytes(finding, FileCalls.checksum(bytes.flip())), bytes);
    }
}
