package dev.weft.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;

/** Feeds Raft's log to the pure state machine, and saves and loads its image. */
final class CatalogMachine extends BaseStateMachine {
    /**
     * The first byte of every log entry and saved image. It also stands for the format of the JSON in every kind of
     * record.
     */
    private static final byte FORMAT = 1;

    private final CatalogState state = new CatalogState();
    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final Consumer<Snapshot> onSnapshot;
    private final LongConsumer onApplied;
    private final Object progress = new Object();
    private volatile SnapshotInfo latestImage;

    CatalogMachine(Consumer<Snapshot> onSnapshot, LongConsumer onApplied) {
        this.onSnapshot = onSnapshot;
        this.onApplied = onApplied;
    }

    static Message entry(byte[] transaction) {
        return Message.valueOf(ByteString.copyFrom(new byte[] {FORMAT}).concat(ByteString.copyFrom(transaction)));
    }

    /** Waits until the log has been applied and published up to the index, and tells whether that happened in time. */
    boolean awaitApplied(long index, Deadline deadline) throws InterruptedException {
        synchronized (progress) {
            while (getLastAppliedTermIndex().getIndex() < index && !deadline.passed()) {
                NANOSECONDS.timedWait(progress, deadline.remaining().toNanos());
            }
        }
        return getLastAppliedTermIndex().getIndex() >= index;
    }

    /** The reply is the outcome as JSON, or null for a transaction too old to judge. */
    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext context) {
        LogEntryProto entry = context.getLogEntry();
        ByteString data = entry.getStateMachineLogEntry().getLogData();
        checkFormat(data.byteAt(0));
        Transaction transaction = Json.read(data.substring(1).toByteArray(), Transaction.class);
        state.enter(entry.getTerm());
        String outcome = Json.write(state.apply(transaction).orElse(null));
        notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(outcome, UTF_8)));
    }

    /** Ratis calls this for every entry, including the one with which each leader opens its term. */
    @Override
    public synchronized void notifyTermIndexUpdated(long term, long index) {
        state.enter(term);
        onSnapshot.accept(state.snapshot());
        updateLastAppliedTermIndex(term, index);
        synchronized (progress) {
            progress.notifyAll();
        }
        onApplied.accept(index);
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage) throws IOException {
        super.initialize(server, group, raftStorage);
        Files.createDirectories(raftStorage.getStorageDir().getStateMachineDir().toPath());
        storage.init(raftStorage);
        reinitialize();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    /**
     * Returns the image that we remember. Ratis's storage would search its directory at every call while it has no
     * image, and trip over the first one being saved.
     */
    @Override
    public SnapshotInfo getLatestSnapshot() {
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
        SingleFileSnapshotInfo saved = storage.loadLatestSnapshot();
        if (saved == null) {
            return;
        }
        Path file = saved.getFile().getPath();
        // Reading to the end checks gzip's CRC.
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(Files.readAllBytes(file)))) {
            byte[] image = in.readAllBytes();
            checkFormat(image[0]);
            state.restore(Json.read(Arrays.copyOfRange(image, 1, image.length), CatalogState.Image.class));
        }
        DurableFiles.sync(file);
        DurableFiles.sync(file.getParent());
        latestImage = saved;
        notifyTermIndexUpdated(saved.getTerm(), saved.getIndex());
    }

    @Override
    public synchronized long takeSnapshot() throws IOException {
        TermIndex last = getLastAppliedTermIndex();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(FORMAT);
            Json.MAPPER.writeValue(out, state.image());
        }
        Path file = storage.getSnapshotFile(last.getTerm(), last.getIndex()).toPath();
        DurableFiles.replace(file, bytes.toByteArray());
        FileInfo info = new FileInfo(file, MD5FileUtil.computeAndSaveMd5ForFile(file.toFile()));
        latestImage = storage.updateLatestSnapshot(new SingleFileSnapshotInfo(info, last));
        return last.getIndex();
    }

    private static void checkFormat(int format) {
        UnknownFormat.check("The catalog", format, FORMAT);
    }
}
