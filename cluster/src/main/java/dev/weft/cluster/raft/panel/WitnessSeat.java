package dev.weft.cluster.raft.panel;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DurableFiles;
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
 */
public final class WitnessSeat {
    /** Shows that the worker can write. */
    static final Endpoint<Void, Enrolment> ENROL = new Endpoint<>("witness.enrol", Void.class, Enrolment.class);

    /** Tells whether the witness is current afterwards. */
    static final Endpoint<CatchingUp, Boolean> CATCH_UP =
            new Endpoint<>("witness.catch-up", CatchingUp.class, Boolean.class);

    /** Returns what the witness remembered before. A promise of term 0 only looks. */
    static final Endpoint<Promise, Reply> PROMISE = new Endpoint<>("witness.promise", Promise.class, Reply.class);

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
     * @param vacant the node has no memory of the seat that was called, and tells what it has witnessed in another
     * @param heardOf at a vacant seat, a confirmed entry. A false one that the node has been shown since must not hide that
     */
    public record Answer(Witnessed witnessed, boolean current, boolean vacant, EntryId heardOf) {
        public static Answer ofSeat(Witnessed witnessed, boolean current) {
            return new Answer(witnessed, current, false, EntryId.NONE);
        }

        public static Answer ofVacancy(Witnessed witnessed, EntryId heardOf) {
            return new Answer(witnessed.promise(heardOf.term()), false, true, heardOf);
        }

        public boolean knowsMore(Predicate<EntryId> isKnown) {
            return !isKnown.test(witnessed.last()) || !isKnown.test(heardOf);
        }

        /** A vacant seat helps nobody, but objects as any other does. */
        public Word wordOn(History log, Predicate<Witnessed> agrees) {
            if (vacant) {
                return knowsMore(log::covers) ? Word.OBJECTS : Word.VACANT;
            }
            return agrees.test(witnessed) ? Word.AGREES : Word.OBJECTS;
        }
    }

    /** @param known comes from a gateway that rejoins, of which the absent ones have not heard */
    record Promise(long token, long term, List<Incarnation> known) {}

    public record Reply(String clusterId, Answer answer, List<Incarnation> known) {}

    record Showing(long token, EntryId replaced, EntryId entry) {}

    private record Memory(long token, Witnessed witnessed) {}

    private final Path file;
    private final Supplier<String> clusterId;
    private final String node;
    private final Supplier<EntryId> seen;
    private final long start = RANDOM.nextLong();
    private final Incarnations incarnations;
    private volatile boolean current;
    private boolean slow;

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
            if (promise.term == 0) {
                return new Reply(clusterId.get(), recall(promise.token), List.of());
            }
            incarnations.hear(promise.known);
            Answer answer = promise(promise);
            return new Reply(clusterId.get(), answer, answer.vacant ? List.of() : incarnations.all());
        });
        rpc.handle(RECORD, showing -> new Reply(clusterId.get(), record(showing), List.of()));
    }

    synchronized Enrolment enrol() throws IOException {
        Memory memory = load().orElseGet(() -> new Memory(RANDOM.nextLong(), Witnessed.NOTHING));
        save(memory);
        return new Enrolment(memory.token, start, Answer.ofSeat(memory.witnessed, current));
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
        Answer before = recall(promise.token);
        if (!before.vacant && promise.term > before.witnessed.term()) {
            Witnessed after = before.witnessed.promise(promise.term);
            if (promise.term > reservedTerm) {
                write(new Memory(promise.token, slow ? after.withReserve() : after));
            }
            saved = new Memory(promise.token, after);
        }
        return before;
    }

    synchronized Answer record(Showing showing) throws IOException {
        Answer before = recall(showing.token);
        Witnessed after = before.witnessed.record(showing.replaced, showing.entry);
        if (before.vacant || after.equals(before.witnessed)) {
            return before;
        }
        save(new Memory(showing.token, after));
        return Answer.ofSeat(after, current);
    }

    /** Takes no lock once the file has been read, so that a read does not wait for another's sync. */
    private Answer recall(long token) throws IOException {
        boolean wasCurrent = current;
        Memory known = saved;
        Optional<Memory> memory = known == null ? load() : Optional.of(known);
        Witnessed witnessed = memory.map(Memory::witnessed).orElse(Witnessed.NOTHING);
        return memory.isPresent() && memory.get().token == token
                ? Answer.ofSeat(witnessed, wasCurrent)
                : Answer.ofVacancy(witnessed, seen.get());
    }

    private synchronized Optional<Memory> load() throws IOException {
        if (saved == null && !Files.notExists(file)) {
            byte[] bytes = Arrays.copyOf(Files.readAllBytes(file), BYTES);
            ByteBuffer fields = ByteBuffer.wrap(bytes).position(1);
            long token = fields.getLong();
            long term = fields.getLong();
            EntryId last = new EntryId(new LogPosition(fields.getLong(), fields.getLong()), fields.getLong());
            Memory found = new Memory(token, new Witnessed(term, last));
            if (Arrays.equals(bytes, encode(found))) {
                // The process before may have ended between its write and its sync.
                save(found);
            }
        }
        return Optional.ofNullable(saved);
    }

    private void save(Memory memory) throws IOException {
        write(memory);
        saved = memory;
    }

    private void write(Memory memory) throws IOException {
        Deadline due = Deadline.after(PanelCaller.PATIENCE);
        reservedTerm = 0;
        if (Files.notExists(file)) {
            DurableFiles.replace(file, encode(memory));
        } else {
            DurableFiles.overwrite(file, encode(memory), true);
            if (saved == null) {
                DurableFiles.sync(file.resolveSibling("."));
            }
        }
        reservedTerm = memory.witnessed.term();
        slow = due.passed();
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
        crc.update((clusterId.get() + "/" + node).getBytes(StandardCharsets.UTF_8));
        crc.update(bytes.array(), 0, bytes.position());
        return bytes.putInt((int) crc.getValue()).array();
    }
}
