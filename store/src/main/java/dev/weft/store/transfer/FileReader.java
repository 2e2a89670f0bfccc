package dev.weft.store.transfer;

import static dev.weft.store.transfer.FileCalls.PIECE_BYTES;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BanList;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.health.Duty;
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
import dev.weft.store.transfer.ReadRace.Lane;
import dev.weft.store.transfer.ReadRace.Try;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** Reads from this node's copy if it is good and in time, and otherwise from whichever holder answers first. */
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

    /**
     * Handing a small read to another thread costs more than the read. So the caller makes it itself if the disk has given
     * a timely answer within this time.
     */
    private static final Duration TRUST_TIME = Duration.ofMillis(20);

    private static final int SMALL_READ_BYTES = 128 << 10;

    /** @param holder empty for this node's own copy, which it may have without being a holder */
    private record Answer(Optional<Holder> holder, Optional<Miss> miss, ByteBuffer bytes) {
        static Answer missed(Holder holder, Miss miss) {
            return new Answer(Optional.of(holder), Optional.of(miss), ByteBuffer.allocate(0));
        }
    }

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
    private final String self;
    private final LocalCopies copies;
    private final GroupView view;
    private final BanList<String> suspects = new BanList<>(Duration.ofSeconds(10));
    private final PieceBuffers buffers = new PieceBuffers();
    private final ReadRace race;
    private final Lane calls;
    private final Executor diskThreads;
    private final Lane disk;
    private volatile Deadline diskTrusted;

    public FileReader(
            ClusterNode cluster, LocalCopies copies, GroupView view, Executor callThreads, Executor diskThreads) {
        this.race = new ReadRace(cluster.clock());
        this.calls = new Lane(callThreads);
        this.diskThreads = diskThreads;
        this.disk = new Lane(diskThreads);
        this.diskTrusted = Deadline.after(Duration.ZERO, cluster.clock());
        this.cluster = cluster;
        this.self = cluster.self().id();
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
            ProgressWatch.signOfProgress().run();
        }
    }

    /**
     * Makes this node a new copy, from whatever good pieces the holders have between them.
     *
     * @param afterPiece is told the bytes of each piece, and may wait
     */
    public void restore(FileRef file, IntConsumer afterPiece) {
        try (DraftCopy draftCopy = copies.draft(file.id())) {
            var piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, file.size()));
            while (draftCopy.size() < file.size()) {
                read(file, draftCopy.size(), piece.clear().limit((int)
                        Math.min(PIECE_BYTES, file.size() - draftCopy.size())));
                draftCopy.write(piece.flip());
                afterPiece.accept(piece.limit());
            }
            if (draftCopy.seal() != file.checksum()) {
                throw new StoreException(StoreException.Reason.LOST, "File " + file + " fails its checksum");
            }
            draftCopy.sync();
            draftCopy.install(file);
        }
    }

    private void readPiece(Range range, ByteBuffer into) {
        if (isQuick(range) && readOwn(range, into)) {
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
        Set<String> overtaken = race.overtaken();
        Predicate<String> isSlow =
                node -> overtaken.contains(node) || !cluster.membership().isFitFor(Duty.READS, node);
        List<Try<Answer>> tries = new ArrayList<>();
        for (Holder holder : likeliestFirst(snapshot, range.file(), isSlow)) {
            Optional<Member> member = Member.in(snapshot, holder.node());
            boolean alive = cluster.membership().isAlive(holder.node());
            if (member.isEmpty()) {
                misses.put(holder, Miss.GONE);
            } else if (!alive && earlier.get(holder) == Miss.SILENT) {
                misses.put(holder, Miss.SILENT);
            } else if (holder.node().equals(self)) {
                tries.add(new Try<>(self, disk, () -> look(Optional.of(holder), range)));
            } else {
                tries.add(new Try<>(
                        holder.node(), calls, () -> ask(holder, member.get(), range, alive ? timeout : DOWN_TIMEOUT)));
            }
        }
        if (copies.knows(range.file()) && tries.stream().map(Try::node).noneMatch(self::equals)) {
            tries.add(isSlow.test(self) ? tries.size() : 0, new Try<>(self, disk, () -> look(Optional.empty(), range)));
        }
        return takeFirstGood(tries, into, misses);
    }

    private boolean takeFirstGood(List<Try<Answer>> tries, ByteBuffer into, Map<Holder, Miss> misses) {
        try {
            Optional<Answer> good = race.run(tries, answer -> {
                answer.holder().ifPresent(holder -> answer.miss().ifPresent(miss -> misses.put(holder, miss)));
                return answer.miss().isEmpty();
            });
            good.ifPresent(answer -> {
                into.put(answer.bytes());
                if (answer.holder().map(Holder::node).orElse(self).equals(self)) {
                    buffers.giveBack(answer.bytes());
                }
            });
            return good.isPresent();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException(StoreException.Reason.UNREACHABLE, "Interrupted while reading a file", e);
        }
    }

    private List<Holder> likeliestFirst(Snapshot snapshot, FileRef file, Predicate<String> isSlow) {
        List<Holder> holders = new ArrayList<>(
                CopyGroup.in(snapshot, file.group()).map(CopyGroup::holders).orElse(List.of()));
        Set<String> suspected = suspects.banned(cluster.clock().millis());
        // Readers of one popular file spread over its holders.
        Collections.rotate(holders, Objects.hash(file.id().serial(), self));
        holders.sort(comparing((Holder holder) -> !cluster.membership().isAlive(holder.node()))
                .thenComparing(holder -> suspected.contains(holder.node()))
                .thenComparing(holder -> isSlow.test(holder.node()))
                .thenComparing(holder -> !(holder.node().equals(self) && copies.knows(file)))
                .thenComparing(Holder::joining));
        return holders;
    }

    private boolean isQuick(Range range) {
        return range.length() <= SMALL_READ_BYTES && !diskTrusted.passed();
    }

    private boolean readOwn(Range range, ByteBuffer into) {
        return copies.knows(range.file())
                && cluster.membership().isFitFor(Duty.READS, self)
                && lookOnDisk(range, into) == Finding.READ;
    }

    private Answer look(Optional<Holder> holder, Range range) {
        ByteBuffer bytes = buffers.borrow(range.length());
        return new Answer(holder, Miss.of(lookOnDisk(range, bytes)), bytes.flip());
    }

    private Finding lookOnDisk(Range range, ByteBuffer into) {
        // The trust runs from the start of a read, so a slow one earns none.
        Deadline trusted = Deadline.after(TRUST_TIME, cluster.clock());
        Finding finding = copies.look(range.file(), range.position(), into);
        diskTrusted = trusted;
        return finding;
    }

    private Answer ask(Holder holder, Member member, Range range, Duration timeout) {
        try {
            RpcMessage<Bytes> answer = cluster.rpc().exchange(member, FileCalls.READ, RpcMessage.of(range), timeout);
            Optional<Miss> miss = Miss.of(answer.value().finding());
            if (miss.isPresent()
                    || (answer.data().remaining() == range.length()
                            && FileCalls.checksum(answer.data())
                                    == answer.value().checksum())) {
                return new Answer(Optional.of(holder), miss, answer.data());
            }
        } catch (RpcException _) {
            // No answer is as useless as a damaged one.
        }
        suspects.ban(member.id(), cluster.clock().millis());
        return Answer.missed(holder, Miss.SILENT);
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
        // A slow disk must not take up the few threads that carry all of this node's calls.
        Finding finding = isQuick(range)
                ? lookOnDisk(range, bytes)
                : CompletableFuture.supplyAsync(() -> lookOnDisk(range, bytes), diskThreads)
                        .join();
        if (finding != Finding.READ) {
            return RpcMessage.of(new Bytes(finding, 0));
        }
        return new RpcMessage<>(new Bytes(finding, FileCalls.checksum(bytes.flip())), bytes);
    }
}
