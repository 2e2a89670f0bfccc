package dev.weft.cluster.raft.folder;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.log.LogPosition;
import java.io.IOException;
import java.time.Duration;

/**
 * Makes a follower's catching up count, for a recovery, only once it is whole. While a gateway is away, the cluster keeps
 * the files that its catalog names, but not those of the revisions that it will pass through on its way back. So before it
 * takes a step that may end at one of those, it keeps its folder as it is, until it is abreast of a leader again.
 *
 * <p>A log is <i>abreast</i> once it reaches the leader's commit and has an entry of the leader's term. No entry is
 * committed with this gateway's help before that, so to go back gives up nothing that it has promised.
 *
 * <p>A gateway that began empty has nothing to go back to. Until it is abreast it holds a <i>fragment</i>, from which a
 * recovery goes on only if no other gateway has a catalog. And while a log is <i>cut</i> by damage, nobody goes back unless
 * there is a whole catalog that is no older than the stump: confirmed changes would be given up for a revision whose
 * files nobody has kept.
 */
public final class CatchUp {
    /** Less than the silence after which a gateway counts as down, and the collector stops waiting for it. */
    private static final Duration RECENT = Duration.ofSeconds(3);

    private final CatalogFolder folder;
    private final LogPosition presumedMark;
    private volatile LogPosition givenUp;
    private volatile Deadline abreastUntil = Deadline.after(Duration.ZERO);

    /** What the log must reach before the kept folder is of no more use, or {@link LogPosition#NONE} if none is kept. */
    private volatile LogPosition goal;

    private volatile LogPosition start;
    private volatile boolean beganCut;

    public CatchUp(CatalogFolder folder) throws IOException {
        this.folder = folder;
        this.presumedMark = folder.presumedMark();
        this.goal = folder.catchUpGoal();
        this.start = goal.equals(LogPosition.NONE) ? LogPosition.NONE : folder.catchUpStart();
        this.beganCut = !goal.equals(LogPosition.NONE) && folder.catchUpBeganCut();
        this.givenUp = folder.givenUpGoal();
    }

    public LogPosition goal() {
        return goal;
    }

    /** Where the log would end if it went back to before an unfinished catch-up. */
    public LogPosition fallback(LogPosition last) {
        return isUnfinished(last) ? start : last;
    }

    /** The furthest goal that was given up, by going back or for a lower one. Gateways that go on without it must begin a lineage. */
    public LogPosition givenUp() {
        return givenUp;
    }

    /** Whether the log may lack changes that this gateway has confirmed, or did when the unfinished catch-up began. */
    public boolean isCut(LogPosition last, LogPosition confirmed) {
        return !fallback(last).reaches(presumedMark) || (isUnfinished(last) ? beganCut : !last.reaches(confirmed));
    }

    public boolean isFragment(LogPosition last) {
        return isUnfinished(last) && start.equals(LogPosition.NONE);
    }

    public boolean isUnfinished(LogPosition last) {
        return !last.reaches(goal);
    }

    /**
     * Is called before a leader's entries or image are written, for one message at a time.
     *
     * @param end where the message ends
     * @param divisible whether a crash could leave only a part of it
     */
    public void beforeWriting(
            LogPosition last, LogPosition confirmed, LogPosition end, boolean divisible, LogPosition abreast)
            throws IOException {
        if (isUnfinished(last)) {
            if (!goal.reaches(abreast)) {
                if (abreast.index() < goal.index()) {
                    // A new leader may know of fewer commits than the one before it did.
                    folder.giveUpGoal();
                    givenUp = folder.givenUpGoal();
                }
                folder.setCatchUpGoal(abreast);
                goal = abreast;
            }
            return;
        }
        boolean mayStopShort = !end.reaches(abreast) || (divisible && abreastUntil.passed());
        if (mayStopShort && !last.reaches(abreast)) {
            folder.keepForCatchUp(confirmed, abreast);
            start = last;
            beganCut = !last.reaches(confirmed);
            goal = abreast;
        }
    }

    public void afterWriting(LogPosition last) throws IOException {
        if (!goal.equals(LogPosition.NONE) && !isUnfinished(last)) {
            folder.endCatchUp();
            goal = LogPosition.NONE;
        }
    }

    /** Is called after every message of a leader, with or without entries. */
    public void heard(LogPosition last, LogPosition abreast) {
        if (last.reaches(abreast)) {
            abreastUntil = Deadline.after(RECENT);
        }
    }
}
