package dev.weft.faults.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** What a record is checked for. See docs/guarantees.md. */
public enum Promise {
    TWO_COPIES("every block of a committed version is on two machines", CopyRules::twoCopies),
    ONE_VERSION_TO_A_READ("a read returns one version, whole", ContentRules::oneVersionToARead),
    NEVER_BACKWARDS("versions never go backwards", OrderRules::neverBackwards),
    NO_FORK("a version number has one content", ContentRules::noFork),
    SAME_BITS("every version and loss equals the run without faults", ContentRules::sameBits),
    NO_MINORITY_COMMIT("a minority commits nothing", OrderRules::noMinorityCommit),
    SOURCE_UNCHANGED("tables hold what was written, and nothing else", TableRules::unchanged),
    WRITES_KEPT("no confirmed write is lost or doubled", TableRules::writesKept),
    DELETES_KEPT("deleted rows do not come back", TableRules::deletesKept),
    ROWS_CHANGE_APART("changes to different rows both succeed", CorrectionRules::changeApart),
    CORRECTIONS_HOLD("a correction shows whole, once and for good", CorrectionRules::hold),
    TRAINS_ON_LIVE_ROWS(
            "a corrected table trains to the bits of one that was always right", CorrectionRules::trainAlike),
    MERGES_UNNOTICED("a merge makes no version and fails no statement", MergeRules::goUnnoticed),
    HISTORY_HOLDS("earlier versions and dropped tables are kept as they were", HistoryRules::holds),
    UPDATES_IN_ORDER("updates of a row are made once, in one order", MarkRules::oneOrder),
    LOOKUPS_FRESH("a lookup shows every update confirmed before it", MarkRules::lookupsAreFresh),
    REFUSALS_CHANGE_NOTHING("a write that is said to have changed nothing has not", ErrorRules::refusalsChangeNothing),
    FAILURES_SAY_RETRY("a query that fails says that it can be retried", ErrorRules::failuresSayRetry),
    GRANTS_HOLD("a change of rights holds on every gateway from the next statement on", GrantRules::holdEverywhere),
    STOPS_ALIKE("early stopping ends where the held-out losses say", NightlyRules::stopsAlike),
    FIRES_ONCE("each time of a schedule starts one job, or says why not", NightlyRules::firesOnce),
    PUBLISHED_HOLDS(
            "the published version only moves forward, and is never a checkpoint or a bad night's",
            ReleaseRules::publishedHolds),
    COPIES_ALIKE(
            "tagged versions stay, and restored and cloned ones have their originals' bits", ReleaseRules::copiesAlike),
    NOTHING_LOST("no file is reported lost", CopyRules::nothingLost),
    SPACE_RETURNS("files that nothing needs are deleted", CopyRules::spaceReturns),
    RESTARTS_UNNOTICED("an announced restart fails no statement", AbsenceRules::restartsGoUnnoticed),
    WITNESSES_NEEDED("no write is confirmed without most witnesses", AbsenceRules::witnessesAreNeeded),
    STALLS_EXPLAINED("a stalled job says why", ProgressRules::stallsExplained),
    RECOVERS("jobs finish, statements end and nodes stay up", ProgressRules::recovers);

    private final String text;

    private final BiConsumer<History, Consumer<String>> rule;

    Promise(String text, BiConsumer<History, Consumer<String>> rule) {
        this.text = text;
        this.rule = rule;
    }

    public String text() {
        return text;
    }

    public List<String> violationsIn(History history) {
        List<String> violations = new ArrayList<>();
        rule.accept(history, violations::add);
        return violations.stream().distinct().toList();
    }
}
