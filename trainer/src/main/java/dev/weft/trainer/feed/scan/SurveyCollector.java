package dev.weft.trainer.feed.scan;

import dev.weft.cluster.base.Json;
import dev.weft.trainer.feed.encoding.Column;
import dev.weft.trainer.feed.encoding.Rows;
import dev.weft.trainer.feed.encoding.fit.Profile;
import dev.weft.trainer.feed.encoding.fit.Roles;
import java.util.List;

/** Reports a {@link Profile}. */
final class SurveyCollector implements Collector {
    private final Roles roles;
    private final Profile total;

    SurveyCollector(Scan.Survey survey) {
        roles = survey.roles();
        total = Profile.empty(roles);
    }

    @Override
    public Lane open(List<Column> columns) {
        Profile part = Profile.empty(roles);
        return new Lane() {
            @Override
            public void add(Rows rows) {
                part.add(rows);
            }

            @Override
            public void finish() {
                merge(part);
            }
        };
    }

    private synchronized void merge(Profile part) {
        total.add(part);
    }

    @Override
    public synchronized byte[] report() {
        return Json.toBytes(total);
    }
}
