package dev.weft.cluster.raft.panel;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.raft.call.Incarnations;
import dev.weft.cluster.raft.call.Incarnations.Incarnation;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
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
    static final Endpoint<Promise, Promised> PROMISE = new Endpoint<>("witness.promise", Promise.class, Promised.class);

    /** Returns what the witness remembers afterwards. */
    public static final Endpoint<Showing, Witnessed> RECORD =
            new Endpoint<>("witness.record", Showing.class, Witnessed.class);

    private static final byte FORMAT = 1;
    private static final int BYTES = 1 + 5 * Long.BYTES + Integer.BYTES;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** @param start names this start of the worker */
    public record Enrolment(long token, long start, Answer state) {}

    /** @param showing a confirmed entry, which is no older than any that its leader had when it heard of this start */
    record CatchingUp(long start, Showing showing) {}

    public record Answer(Witnessed witnessed, boolean current) {}

    /** @param known comes from a gateway that rejoins, of which the absent ones have not heard */
    record Promise(long token, long term, List<Incarnation> known) {}

    record Promised(Answer answer, List<Incarnation> known) {}

    record Showing(long token, EntryId replaced, EntryId entry) {}

    static final class Vacant extends ClusterException {
        Vacant() {
            super("This node has lost what it had witnessed");
        }
    }

    private record Memory(long token, Witnessed witnessed) {}

    private final Path file;
    private final Supplier<String> owner;
    private final long start = RANDOM.nextLong();
    private final Incarnations incarnations;
    private volatile boolean current;
    private boolean slow;

    /** The term that is known to be on the disk, up to which a promise needs no sync. */
    private long reservedTerm;

    /** The disk is known to have this entry, and at least this term. It is null until the file has been read. */
    private volatile @Nullable Memory saved;

    /** @param owner names the node and its cluster, so that a file which was made for others counts as damaged */
    public WitnessSeat(Path file, Supplier<String> owner) {
        this.file = file;
        this.owner = owner;
        this.incarnations = new Incarnations(file.resolveSibling(Incarnations.FILE_NAME));
    }

    public void serve(Rpc rpc) {
        rpc.handle(ENROL, _ -> enrol());
        rpc.handle(CATCH_UP, this::catchUp);
        rpc.handle(PROMISE, promise -> {
            boolean wasCurrent = current;
            if (promise.term == 0) {
                return new Promised(new Answer(recall(promise.token), wasCurrent), List.of());
            }
            incarnations.hear(promise.known);
            return new Promised(new Answer(promise(promise), wasCurrent), incarnations.all());
        });
        rpc.handle(RECORD, this::record);
    }

    synchronized Enrolment enrol() throws IOException {
        Memory memory = load().orElseGet(() -> new Memory(RANDOM.nextLong(), Witnessed.NOTHING));
        save(memory);
        return new Enrolment(memory.token, start, new Answer(memory.witnessed, current));
    }

    synchronized boolean catchUp(CatchingUp catchingUp) throws IOException {
        if (catchingUp.start == start
                && record(catchingUp.showing).last().position().reaches(catchingUp.showing.entry.position())) {
            current = true;
        }
        return current;
    }

    synchronized Witnessed promise(Promise promise) throws IOException {
        Witnessed before = recall(promise.token);
        if (promise.term > before.term()) {
            Witnessed after = before.promise(promise.term);
            if (promise.term > reservedTerm) {
                write(new Memory(promise.token, slow ? after.withReserve() : after));
            }
            saved = new Memory(promise.token, after);
        }
        return before;
    }

    synchronized Witnessed record(Showing showing) throws IOException {
        Witnessed before = recall(showing.token);
        Witnessed after = before.record(showing.replaced, showing.entry);
        if (!after.equals(before)) {
            save(new Memory(showing.token, after));
        }
        return after;
    }

    /** Takes no lock once the file has been read, so that a read does not wait for another's sync. */
    private Witnessed recall(long token) throws IOException {
        Memory known = saved;
        return (known == null ? load() : Optional.of(known))
                .filter(memory -> memory.token == token)
                .orElseThrow(Vacant::new)
                .witnessed;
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
        crc.update(owner.get().getBytes(StandardCharsets.UTF_8));
        crc.update(bytes.array(), 0, bytes.position());
        return bytes.putInt((int) crc.getValue()).array();
    }
}
