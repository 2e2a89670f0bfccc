package dev.weft.sql.io.backup;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.weft.cluster.base.ClusterException;
import dev.weft.store.backup.TargetAddress;
import java.util.Optional;

/** What a command asks a gateway to do with the backups in one target. */
public record BackupOrder(TargetAddress address, Action action) {
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    @JsonSubTypes({
        @JsonSubTypes.Type(Take.class),
        @JsonSubTypes.Type(ListDates.class),
        @JsonSubTypes.Type(Check.class),
        @JsonSubTypes.Type(Expire.class),
        @JsonSubTypes.Type(Restore.class),
        @JsonSubTypes.Type(RestoreLost.class)
    })
    public sealed interface Action {}

    /**
     * @param keep how many backups stay, counting the new one
     * @param replace whether the latest backup may be another cluster's
     * @param clientSharesFolder if so, nothing is written until the client has seen that its folder is the gateway's
     */
    public record Take(int keep, boolean replace, boolean clientSharesFolder) implements Action {
        public Take {
            requireSome(keep);
        }
    }

    public record ListDates() implements Action {}

    /** @param date the beginning of the time of a backup; the latest that fits is meant */
    public record Check(String date) implements Action {}

    public record Expire(int keep) implements Action {
        public Expire {
            requireSome(keep);
        }
    }

    /** @param part without one, everything is restored */
    public record Restore(String date, Optional<RestoredPart> part) implements Action {}

    public record RestoreLost() implements Action {}

    /** The name of the web service that takes the order, which is what the audit log shows of it. */
    public String service() {
        return action instanceof Restore || action instanceof RestoreLost ? BackupJobs.RESTORES : BackupJobs.BACKUPS;
    }

    private static void requireSome(int keep) {
        if (keep < 1) {
            throw new ClusterException("at least one backup must be kept");
        }
    }
}
