package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.encoding.fit.SplitProfile;
import java.util.List;
import java.util.Optional;

/** Reports a {@link SplitProfile}. */
final class SurveyCollector implements ScanCollector {
    private final ColumnRoles roles;
    private final Optional<Holdout> holdout;
    private final SplitProfile total;

    SurveyCollector(SourceScan.Survey survey) {
        roles = survey.roles();
        holdout = survey.holdout();
        total = SplitProfile.empty(roles);
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        SplitProfile part = SplitProfile.empty(roles);
        return new ScanLane() {
            @Override
            public void add(RowPage rowPage) {
                part.add(rowPage, holdout);
            }

            @Override
            public void finish() {
                merge(part);
            }
        };
    }

    private synchronized void merge(SplitProfile part) {
        total.add(part);
    }

    @Override
    public synchronized byte[] report() {
        return Json.toBytes(total);
    }
}
