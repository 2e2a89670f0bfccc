package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.encoding.fit.SourceProfile;
import java.util.List;

/** Reports a {@link SourceProfile}. */
final class SurveyCollector implements ScanCollector {
    private final ColumnRoles roles;
    private final SourceProfile total;

    SurveyCollector(SourceScan.Survey survey) {
        roles = survey.roles();
        total = SourceProfile.empty(roles);
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        SourceProfile part = SourceProfile.empty(roles);
        return new ScanLane() {
            @Override
            public void add(RowPage rowPage) {
                part.add(rowPage);
            }

            @Override
            public void finish() {
                merge(part);
            }
        };
    }

    private synchronized void merge(SourceProfile part) {
        total.add(part);
    }

    @Override
    public synchronized byte[] report() {
        return Json.toBytes(total);
    }
}
