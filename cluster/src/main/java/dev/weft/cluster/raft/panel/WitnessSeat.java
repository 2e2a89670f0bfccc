package dev.weft.cluster.raft.panel;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.raft.call.Incarnations;
import dev.weft.cluster.raft.call.Incarnations.Incarnation;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.History;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Quorum.Word;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A worker's part in a {@link Panel}: it keeps what it has {@link Witnessed} in a file, which it syncs before it answers. That
 * file may be an old copy, so after each start the witness is not <i>current</i> until a leader has caught it up.
 *
 * <p>A node that is called for a seat which is not its own promises and records all the same, in the same memory, unless it belongs
 * to another cluster. Its answer says that the seat is <i>vacant</i>.
 */
public final class WitnessSeat {
    /** Shows that the worker can write. */
    static final Endpoint<Void, Enrolment> ENROL = new Endpoint<>("witness.enrol", Void.class, Enrolment.class);

    /** Tells whether the witness is current afterwards. */
    static final Endpoint<CatchingUp, Boolean> CATCH_UP =
            new Endpoint<>("witness.catch-up", CatchingUp.class, Boolean.class);

    /** Returns what the witness remembered before. A promise of term 0 only looks. */
    static final Endpoint<Promise, Reply> PROMISE = new Endpoint<>("witness.promise", Promise.class, Reply.class);

    /** Only looks, but fails while the disk takes no writes. */
    static final Endpoint<Promise, Reply> PROBE = new Endpoint<>("witness.probe", Promise.class, Reply.class);

    /** Tells whether the last sync was slow, or the one that is under way is. */
    static final Endpoint<Void, Boolean> IS_SLOW = new Endpoint<>("witness.is-slow", Void.class, Boolean.class);

    /** Returns what the witness remembers afterwards. */
    public static final Endpoint<Showing, Reply> RECORD = new Endpoint<>("witness.record", Showing.class, Reply.class);

    private static final byte FORMAT = 1;
    private static final int BYTES = 1 + 5 * Long.BYTES + Integer.BYTES;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** @param start names this start of the worker */
    public record Enrolment(long token, long start, Answer state) {}

    /** @param showing a confirmed entry, which is no older than any that its leader had when it heard of this start */
    record CatchingUp(long start, Showing showing) {}

    /**
     * @param vacant the node has no memory of the seat that was called, and tells what it has witnessed itself
     * @param heardOf at a vacant seat, a confirmed entry. A false one that the node has been shown since must not hide that
     */
    public record Answer(Witnessed witnessed, boolean current, boolean vacant, EntryId heardOf) {
        /** Stands for the answer of a witness that has given none. */
        public static final Answer NONE = ofSeat(Witnessed.NOTHING, false);

        public static Answer ofSeat(Witnessed witnessed, boolean current) {
            return new Answer(witnessed, current, false, EntryId.NONE);
        }

        public static Answer ofVacancy(Witnessed witnessed, EntryId heardOf) {
            return new Answer(witnessed.promise(heardOf.term()), false, true, heardOf);
        }

        public boolean knowsMore(Predicate<EntryId> isKnown) {
            return !isKnown.test(witnessed.last()) || !isKnown.test(heardOf);
        }

        public Word wordOn(History log, Predicate<Witnessed> agrees) {
            return log.covers(heardOf) && agrees.test(witnessed) ? assent() : Word.OBJECTS;
        }

        Word assent() {
            return vacant ? Word.VACANT : Word.AGREES;
        }

        public boolean upholds(long leaderTerm, History leader) {
            return leader.covers(heardOf) && witnessed.upholds(leaderTerm, leader);
        }

        public long vouchesUpTo(long leaderTerm, History leader) {
            return leader.covers(heardOf) ? witnessed.vouchesUpTo(leaderTerm, leader) : -1;
        }

        /** What the node tells an election that asks again, as one does that has a vacant seat and its successor at one address. */
        public Answer beforePromiseOf(long term) {
            return witnessed.term() == term
                    ? new Answer(new Witnessed(term - 1, witnessed.last()), current, vacant, heardOf)
                    : this;
        }
    }

    /**
     * @param cluster the caller's, or an empty text if its disk was empty and it does not know yet
     * @param ballot a random number that names the caller's election, or {@link #NO_BALLOT}
     * @param known comes from a gateway that rejoins, of which the absent ones have not heard
     */
    record Promise(String cluster, long token, long term, long ballot, List<Incarnation> known) {
        static final long NO_BALLOT = 0;
    }

    public record Reply(String clusterId, Answer answer, List<Incarnation> known) {}

    record Showing(String cluster, long token, EntryId replaced, EntryId entry) {}

    private record Memory(String cluster, long token, Witnessed witnessed) {
        Memory with(Witnessed later) {
            return new Memory(cluster, token, later);
        }
    }

    private final Path file;
    private final Supplier<String> clusterId;
    private final String node;
    private final Supplier<EntryId> seen;
    private final long start = RANDOM.nextLong();
    private final Incarnations incarnations;
    private volatile boolean current;
    private volatile boolean slow;

    /** From when the write that is under way is slow. */
    private volatile Optional<Deadline> slowFrom = Optional.empty();

    /** From when the disk counts as failed, unless a write succeeds. */
    private volatile Optional<Deadline> failedFrom = Optional.empty();

    /** The election that got the last promise. */
    private long ballot = Promise.NO_BALLOT;

    /** The term that is known to be on the disk, up to which a promise needs no sync. */
    private long reservedTerm;

    /** The disk is known to have this entry, and at least this term. It is null until the file has been read. */
    private volatile @Nullable Memory saved;

    /**
     * A file that was made for another node or cluster counts as damaged.
     *
     * @param seen a confirmed entry of which the worker has heard, with or without a seat
     */
    public WitnessSeat(Path file, Supplier<String> clusterId, String node, Supplier<EntryId> seen) {
        this.file = file;
        this.clusterId = clusterId;
        this.node = node;
        this.seen = seen;
        this.incarnations = new Incarnations(file.resolveSibling(Incarnations.FILE_NAME));
    }

    public void serve(Rpc rpc) {
        rpc.handle(ENROL, _ -> enrol());
        rpc.handle(CATCH_UP, this::catchUp);
        rpc.handle(PROMISE, promise -> {
            String cluster = clusterFor(promise.cluster);
            if (promise.term == 0) {
                return new Reply(cluster, recall(cluster, promise.token), List.of());
            }
            incarnations.hear(promise.known);
            Answer answer = promise(promise);
            return new Reply(cluster, answer, answer.vacant ? List.of() : incarnations.all());
        });
        rpc.handle(PROBE, look -> {
            String cluster = clusterFor(look.cluster);
            if (failedFrom.filter(Deadline::passed).isPresent()) {
                saveAgain(cluster);
            }
            return new Reply(cluster, recall(cluster, look.token), List.of());
        });
        rpc.handle(IS_SLOW, _ -> slow || slowFrom.filter(Deadline::passed).isPresent());
        rpc.handle(RECORD, showing -> new Reply(clusterFor(showing.cluster), record(showing), List.of()));
    }

    synchronized Enrolment enrol() throws IOException {
        Memory memory = memoryIn(clusterFor(""));
        save(memory);
        return new Enrolment(memory.token, start, Answer.ofSeat(memory.witnessed, current));
    }

    private synchronized void saveAgain(String cluster) throws IOException {
        save(memoryIn(cluster));
    }

    synchronized boolean catchUp(CatchingUp catchingUp) throws IOException {
        if (catchingUp.start == start) {
            Answer answer = record(catchingUp.showing);
            if (!answer.vacant && answer.witnessed.last().position().reaches(catchingUp.showing.entry.position())) {
                current = true;
            }
        }
        return current;
    }

    synchronized Answer promise(Promise promise) throws IOException {
        String cluster = clusterFor(promise.cluster);
        Answer before = recall(cluster, promise.token);
        if (promise.ballot != Promise.NO_BALLOT && promise.ballot == ballot) {
            return before.beforePromiseOf(promise.term);
        }
        if (serves(promise.cluster, before) && promise.term > before.witnessed.term()) {
            Memory memory = memoryIn(cluster);
            Witnessed after = before.witnessed.promise(promise.term);
            if (promise.term > reservedTerm || !memory.equals(saved)) {
                write(memory.with(slow ? after.withReserve() : after));
            }
            saved = memory.with(after);
            ballot = promise.ballot;
        }
        return before;
    }

    synchronized Answer record(Showing showing) throws IOException {
        String cluster = clusterFor(showing.cluster);
        Answer before = recall(cluster, showing.token);
        Witnessed after = before.witnessed.record(showing.replaced, showing.entry);
        if (!serves(showing.cluster, before) || after.equals(before.witnessed)) {
            return before;
        }
        save(memoryIn(cluster).with(after));
        return recall(cluster, showing.token);
    }

    /** A token shows that the caller is of this node's cluster. At a vacant seat only the cluster's name does. */
    private boolean serves(String callers, Answer answer) {
        return !answer.vacant || (!callers.isEmpty() && callers.equals(clusterFor(callers)));
    }

    /** A newcomer learns its cluster only after a commit, which may need it. Until then it keeps its memory for the caller's. */
    private String clusterFor(String callers) {
        String own = clusterId.get();
        if (!own.isEmpty()) {
            return own;
        }
        Memory known = saved;
        return callers.isEmpty() && known != null ? known.cluster : callers;
    }

    /** Takes no lock once the file has been read, so that a read does not wait for another's sync. */
    private Answer recall(String cluster, long token) throws IOException {
        boolean wasCurrent = current;
        Memory known = saved;
        Optional<Memory> memory = known != null && known.cluster.equals(cluster) ? Optional.of(known) : load(cluster);
        Witnessed witnessed = memory.map(Memory::witnessed).orElse(Witnessed.NOTHING);
        return memory.isPresent() && memory.get().token == token
                ? Answer.ofSeat(witnessed, wasCurrent)
                : Answer.ofVacancy(witnessed, seen.get());
    }

    private Memory memoryIn(String cluster) throws IOException {
        return load(cluster).orElseGet(() -> new Memory(cluster, RANDOM.nextLong(), Witnessed.NOTHING));
    }

    private synchronized Optional<Memory> load(String cluster) throws IOException {
        if (saved == null && !Files.notExists(file)) {
            byte[] bytes = Arrays.copyOf(Files.readAllBytes(file), BYTES);
            ByteBuffer fields = ByteBuffer.wrap(bytes).position(1);
            long token = fields.getLong();
            long term = fields.getLong();
            EntryId last = new EntryId(new LogPosition(fields.getLong(), fields.getLong()), fields.getLong());
            Memory found = new Memory(cluster, token, new Witnessed(term, last));
            if (Arrays.equals(bytes, encode(found))) {
                // The process before may have ended between its write and its sync.
                save(found);
            }
        }
        return Optional.ofNullable(saved).filter(memory -> memory.cluster.equals(cluster));
    }

    private void save(Memory memory) throws IOException {
        write(memory);
        saved = memory;
    }

    private void write(Memory memory) throws IOException {
        Deadline due = Deadline.after(PanelCaller.PATIENCE);
        slowFrom = Optional.of(due);
        reservedTerm = 0;
        failedFrom = failedFrom.or(() -> Optional.of(Deadline.after(CatalogRetries.SLOW_DISK_PATIENCE)));
        try {
            if (Files.notExists(file)) {
                DurableFiles.replace(file, encode(memory));
            } else {
                DurableFiles.overwrite(file, encode(memory), true);
                if (saved == null) {
                    DurableFiles.sync(file.resolveSibling("."));
                }
            }
        } catch (IOException e) {
            failedFrom = Optional.of(Deadline.after(Duration.ZERO));
            throw e;
        } finally {
            slow = due.passed();
            slowFrom = Optional.empty();
        }
        failedFrom = Optional.empty();
        reservedTerm = memory.witnessed.term();
    }

    private byte[] encode(Memory memory) {
        EntryId last = memory.witnessed.last();
        ByteBuffer bytes = ByteBuffer.allocate(BYTES)
                .put(FORMAT)
                .putLong(memory.token)
                .putLong(memory.witnessed.term())
                .putLong(last.term())
                .putLong(last.index())
                .putLong(last.nonce());
        CRC32C crc = new CRC32C();
        crc.update((memory.cluster + "/" + node).getBytes(StandardCharsets.UTF_8));
        crc.update(bytes.array(), 0, bytes.position());
        return bytes.putInt((int) crc.getValue()).array();
    }
}
