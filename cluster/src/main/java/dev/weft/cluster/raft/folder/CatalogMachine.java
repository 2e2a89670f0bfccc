package dev.weft.cluster.raft.folder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Indivisible;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Feeds Raft's log to the pure state machine, and saves and loads its image. Once it is stopped, as by a write that
 * failed, it applies and confirms nothing more.
 */
public final class CatalogMachine extends BaseStateMachine {
    /**
     * The first byte of every log entry and saved image. It also stands for the format of the JSON in every kind of
     * record.
     */
    static final byte FORMAT = 1;

    private final CatalogState state = new CatalogState();
    private final CatalogFolder folder;
    private final ConfirmedMark mark;
    private final LongSupplier commitIndex;
    private final Consumer<Snapshot> onSnapshot;
    private final LongConsumer onApplied;
    private final StateMachineStorage storage = new Images();
    private final Object progress = new Object();
    private final AtomicReference<String> stopped = new AtomicReference<>();
    private volatile @Nullable SnapshotInfo latestImage;
    private volatile EntryId imageEnd = EntryId.NONE;
    private long appliedNonce = EntryId.UNKNOWN;
    private volatile boolean writing;
    private volatile long flushingIndex = RaftLog.INVALID_LOG_INDEX;
    private volatile @Nullable Thread logWriter;

    public CatalogMachine(
            CatalogFolder folder,
            ConfirmedMark mark,
            LongSupplier commitIndex,
            Consumer<Snapshot> onSnapshot,
            LongConsumer onApplied) {
        this.folder = folder;
        this.mark = mark;
        this.commitIndex = commitIndex;
        this.onSnapshot = onSnapshot;
        this.onApplied = onApplied;
    }

    public static Message entry(byte[] transaction) {
        return Message.valueOf(ByteString.copyFrom(new byte[] {FORMAT}).concat(ByteString.copyFrom(transaction)));
    }

    public static Transaction transactionIn(LogEntryProto entry) {
        ByteString data = entry.getStateMachineLogEntry().getLogData();
        checkFormat(data.byteAt(0));
        return Json.read(data.substring(1).toByteArray(), Transaction.class);
    }

    static void checkFormat(int format) {
        UnknownFormat.check("The catalog", format, FORMAT);
    }

    /** The first reason stands. */
    public void stop(String reason) {
        stopped.compareAndSet(null, reason);
        synchronized (progress) {
            progress.notifyAll();
        }
    }

    public Optional<String> whyStopped() {
        return Optional.ofNullable(stopped.get());
    }

    public LogPosition applied() {
        return LogPosition.of(getLastAppliedTermIndex());
    }

    public LogPosition confirmed() {
        return mark.position();
    }

    /** The last entry that the latest image stands for. */
    EntryId imageEnd() {
        return imageEnd;
    }

    /** The panel as of {@link #applied} or later. */
    Panel panel() {
        return state.snapshot().get(Panel.KEY, Panel.class).orElse(Panel.NONE);
    }

    /** Whether a write is under way: of the image, of the mark, or of the log beyond what has been flushed. */
    public boolean awaitsDisk(long flushedIndex) {
        return writing || flushingIndex > flushedIndex;
    }

    /** The thread on which Ratis writes the log. Ratis does not wait for it when it closes. */
    public Optional<Thread> logWriter() {
        return Optional.ofNullable(logWriter);
    }

    /**
     * Waits until the log has been applied and published up to a committed position, and tells whether that happened in
     * time. The term counts before the index, since a history that a recovery gave up may be the longer one.
     */
    public boolean awaitApplied(LogPosition position, Deadline deadline) throws InterruptedException {
        synchronized (progress) {
            while (!applied().reaches(position) && !deadline.passed() && stopped.get() == null) {
                NANOSECONDS.timedWait(progress, deadline.remaining().toNanos());
            }
        }
        return applied().reaches(position);
    }

    /** The reply is the outcome as JSON, or null for a transaction too old to judge. */
    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext context) {
        LogEntryProto entry = context.getLogEntry();
        if (!mayConfirm(entry.getTerm(), entry.getIndex())) {
            return CompletableFuture.failedFuture(new IOException("The replica has stopped"));
        }
        Transaction transaction = transactionIn(entry);
        appliedNonce = LogEntries.idOf(entry).nonce();
        try {
            state.enter(entry.getTerm());
            String outcome = Json.write(state.apply(transaction).orElse(null));
            publish(entry.getTerm(), entry.getIndex());
            return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(outcome, UTF_8)));
        } catch (OutOfMemoryError e) {
            stop("it ran out of memory in the midst of a change");
            throw Indivisible.cutShortBy(e);
        }
    }

    /** Ratis calls this for every other entry, such as the one with which each leader opens its term. */
    @Override
    public synchronized void notifyTermIndexUpdated(long term, long index) {
        if (mayConfirm(term, index)) {
            appliedNonce = EntryId.UNKNOWN;
            publish(term, index);
        }
    }

    /** Raises the mark over an entry, and over all that are committed by now, so that they share one write. */
    private boolean mayConfirm(long term, long index) {
        if (stopped.get() == null && !mark.position().reaches(new LogPosition(term, index))) {
            writing = true;
            try {
                mark.raiseTo(new LogPosition(term, Math.max(index, commitIndex.getAsLong())));
            } catch (IOException e) {
                writeFailed(e);
            } finally {
                writing = false;
            }
        }
        return stopped.get() == null;
    }

    private void publish(long term, long index) {
        state.enter(term);
        onSnapshot.accept(state.snapshot());
        updateLastAppliedTermIndex(term, index);
        synchronized (progress) {
            progress.notifyAll();
        }
        onApplied.accept(index);
    }

    /** Ratis calls this before each sync of the log. An entry is not durable until its segment's name is. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        logWriter = Thread.currentThread();
        flushingIndex = index;
        try {
            folder.syncNewSegments();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** After one failure Ratis refuses every later write to the log, and yet calls itself alive. */
    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        logWriter = Thread.currentThread();
        writeFailed(cause);
    }

    public void writeFailed(Throwable cause) {
        stop("a write to its catalog failed: " + Throwables.getRootCause(cause));
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage) throws IOException {
        super.initialize(server, group, raftStorage);
        reinitialize();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return latestImage;
    }

    /** Ratis calls this before it replaces our image with the leader's. */
    @Override
    public void pause() {
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public synchronized void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadImage, IOException.class);
    }

    private void loadImage() throws IOException {
        List<ImageFile> saved = ImageFile.allIn(folder.images());
        if (saved.isEmpty()) {
            return;
        }
        ImageFile newest = saved.getFirst();
        writing = true;
        try {
            CatalogState.Image image = newest.read();
            // Ratis syncs neither an image that it has received, nor the directory that it has moved into place.
            DurableFiles.sync(newest.path());
            DurableFiles.sync(folder.images());
            DurableFiles.sync(folder.images().getParent());
            latestImage = newest.describe();
            imageEnd = new EntryId(newest.position(), image.nonce());
            state.restore(image);
        } finally {
            writing = false;
        }
        notifyTermIndexUpdated(newest.position().term(), newest.position().index());
        appliedNonce = imageEnd.nonce();
    }

    @Override
    public synchronized long takeSnapshot() throws IOException {
        if (stopped.get() != null) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        writing = true;
        try {
            latestImage = ImageFile.write(
                            folder.images(), applied(), state.image().endingIn(appliedNonce))
                    .describe();
            imageEnd = new EntryId(applied(), appliedNonce);
        } finally {
            writing = false;
        }
        return latestImage.getIndex();
    }

    /** Ratis's own storage goes by files of digests, and one that a full disk has left empty hides every image from it. */
    private final class Images implements StateMachineStorage {
        @Override
        public @Nullable SnapshotInfo getLatestSnapshot() {
            return latestImage;
        }

        @Override
        public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
            List<ImageFile> all = ImageFile.allIn(folder.images());
            for (ImageFile old :
                    all.stream().skip(policy.getNumSnapshotsRetained()).toList()) {
                old.delete();
            }
        }

        // The folder is ready before Ratis starts, so these methods have nothing to do.

        @Override
        public void init(RaftStorage raftStorage) {}

        @Override
        public void format() {}
    }
}
