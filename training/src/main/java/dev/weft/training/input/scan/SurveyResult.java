package dev.weft.training.input.scan;

import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.encoding.fit.SplitProfile;

/** The profile of a whole source on its gateway. Closing it gives back its memory. */
public final class SurveyResult implements AutoCloseable {
    private final SurveyMemory.Claim claim = SurveyMemory.OF_WHOLES.open();
    private final SplitProfile profile;
    private final IdSpread ids = IdSpread.empty();

    public SurveyResult(ColumnRoles roles) {
        profile = SplitProfile.empty(roles);
    }

    public void gather(ScanResult scan) {
        scan.forEachReport(SurveyCollector.Report.class, (node, report) -> {
            claim.cover(profile.size().plus(report.size()));
            report.profile().ifPresent(profile::add);
            ids.add(report.ids());
            for (int piece = 0; piece < report.pieces(); piece++) {
                profile.add(scan.pieceOfSurvey(node, piece));
            }
        });
    }

    /** Of all rows from which a sample was taken, among which are all without an id. */
    public IdSpread ids() {
        return ids;
    }

    public SplitProfile profile() {
        return profile;
    }

    @Override
    public void close() {
        claim.close();
    }
}
