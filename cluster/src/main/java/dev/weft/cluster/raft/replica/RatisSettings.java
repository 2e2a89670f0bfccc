package dev.weft.cluster.raft.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we depart from Ratis's defaults, and why. */
final class RatisSettings {
    /**
     * How many log entries come between two images. Tests lower it, so that images are taken and sent in the midst of
     * their faults.
     */
    private static final int ENTRIES_PER_IMAGE = Integer.getInteger("weft.catalog.entries-per-image", 4096);

    /**
     * The loggers that we turn down, since Ratis logs every step and every retry to a dead peer. They are held here
     * because the logging library holds them only weakly.
     */
    private static final List<Logger> QUIETED = List.of(
            Logger.getLogger("org.apache.ratis"), Logger.getLogger("org.apache.ratis.server.leader.LogAppender"));

    private RatisSettings() {}

    static RaftProperties of(Path directory) {
        QUIETED.getFirst().setLevel(Level.WARNING);
        QUIETED.getLast().setLevel(Level.SEVERE);
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RatisTransport.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

        // The default of 150 ms is shorter than a busy core or a garbage collection can keep a thread waiting.
        Rpc.setTimeoutMin(properties, millis(1000));
        Rpc.setTimeoutMax(properties, millis(1500));
        Rpc.setFirstElectionTimeoutMin(properties, millis(200));
        Rpc.setFirstElectionTimeoutMax(properties, millis(600));
        Rpc.setSleepTime(properties, millis(100));
        // A leader that lost its majority would sit out for 10 s, though its log may be the only one that can win.
        LeaderElection.setLeaderStepDownWaitTime(properties, millis(2000));
        // By default a pause of a minute closes the server for good.
        RaftServerConfigKeys.setCloseThreshold(
                properties, millis(Duration.ofDays(3650).toMillis()));
        RaftServerConfigKeys.setStagingTimeout(properties, millis(30_000));
        // The state machine recognises resends, for as long as it needs to.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(5000));

        Snapshot.setAutoTriggerEnabled(properties, true);
        Snapshot.setAutoTriggerThreshold(properties, ENTRIES_PER_IMAGE);
        Snapshot.setRetentionFileNum(properties, 2);
        // An image at each stop would leave less of the log to apply at the next start. It is off because images are
        // written every few thousand entries anyway, and a stop would wait for one more. Turn it on if starts come to
        // be slow. See journal/consensus.md.
        Snapshot.setTriggerWhenStopEnabled(properties, false);
        // Otherwise the log grows for as long as any gateway is down.
        Log.setPurgeUptoSnapshotIndex(properties, true);
        Log.setPurgeGap(properties, ENTRIES_PER_IMAGE / 4);
        Log.setPurgePreservationLogNum(properties, ENTRIES_PER_IMAGE / 4);
        // Recording each commit in the log would tell a restarted replica how far it is committed. Leave it off: it
        // would double the syncs, and followers hear of commits from the transport. See journal/consensus.md.
        Log.setLogMetadataEnabled(properties, false);
        // CatalogFolder has dealt with any damage before Ratis reads the log.
        Log.setCorruptionPolicy(properties, CorruptionPolicy.EXCEPTION);
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("2MB"));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("2MB"));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf("3MB"));
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf("2MB"));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
        // Ratis's linearizable reads are left off. They would replace our own check, and save a round of heartbeats for
        // some reads. But in 3.3.0 that lets a leader that is cut off answer, so keep them off until Ratis mends it.
        // See journal/consensus.md.
        return properties;
    }

    private static TimeDuration millis(long count) {
        return TimeDuration.valueOf(count, MILLISECONDS);
    }
}
