package dev.weft.training.input.scan;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.encoding.fit.ProfileSize;
import dev.weft.training.encoding.fit.SplitProfile;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Makes a node's {@link SplitProfile}, and hands it over: in its {@link Report} if it is small, and otherwise piece by piece. */
final class SurveyCollector implements ScanCollector {
    /** All nodes' reports may reach the gateway at once. */
    private static final long REPORTED_BYTES_MAX = 1 << 20;

    record Report(ProfileSize size, Optional<SplitProfile> profile, int pieces, IdSpread ids) {}

    private final ColumnRoles roles;
    private final Optional<Holdout> holdout;
    private final SplitProfile total;
    private final IdSpread ids = IdSpread.empty();
    private final SurveyMemory.Claim claim;
    private final SurveyMemory ofLanes;
    private final Set<SurveyMemory.Claim> claimsOfLanes = ConcurrentHashMap.newKeySet();
    private final Map<Integer, SplitProfile.Piece> pieces = new HashMap<>();
    private @Nullable EncodingException refusal;
    private boolean takenApart;
    private volatile boolean closed;

    SurveyCollector(SourceScan.Survey survey) {
        this(survey, SurveyMemory.OF_SHARES, SurveyMemory.OF_LANES);
    }

    SurveyCollector(SourceScan.Survey survey, SurveyMemory ofShares, SurveyMemory ofLanes) {
        roles = survey.roles();
        holdout = survey.holdout();
        total = SplitProfile.empty(roles);
        claim = ofShares.open();
        this.ofLanes = ofLanes;
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        var lane = new Lane();
        claimsOfLanes.add(lane.own);
        if (closed) {
            lane.own.close();
        }
        return lane;
    }

    /** Keeps a profile of its own for as long as there is memory for that. */
    private final class Lane implements ScanLane {
        private final SurveyMemory.Claim own = ofLanes.open();
        private @Nullable SplitProfile part = SplitProfile.empty(roles);

        @Override
        public void add(RowPage page) {
            if (part != null && own.tryToCover(part.sizeWith(page, holdout))) {
                part.add(page, holdout);
            } else {
                finish();
                addToTotal(page);
            }
        }

        @Override
        public void countIds(long[] more) {
            synchronized (SurveyCollector.this) {
                Arrays.stream(more).forEach(ids::add);
            }
        }

        @Override
        public void finish() {
            if (part != null) {
                merge(part);
                part = null;
                own.close();
                claimsOfLanes.remove(own);
            }
        }
    }

    private synchronized void addToTotal(RowPage page) {
        cover(total.sizeWith(page, holdout));
        total.add(page, holdout);
    }

    private synchronized void merge(SplitProfile part) {
        cover(total.size().plus(part.size()));
        total.add(part);
    }

    /** After a refusal the scan fails, so the other lanes need not wait for memory in turn. */
    private void cover(ProfileSize size) {
        if (refusal != null) {
            throw refusal;
        }
        try {
            claim.cover(size);
        } catch (EncodingException e) {
            refusal = e;
            throw e;
        }
    }

    @Override
    public synchronized byte[] report() {
        if (takenApart) {
            throw handedOver();
        }
        ProfileSize size = total.size();
        if (size.bytes() <= REPORTED_BYTES_MAX) {
            return Json.toBytes(new Report(size, Optional.of(total), 0, ids));
        }
        takenApart = true;
        total.takeApart().forEach(piece -> pieces.put(pieces.size(), piece));
        return Json.toBytes(new Report(size, Optional.empty(), pieces.size(), ids));
    }

    /** Each piece is given once, so that a gateway which is also this node does not hold it twice. */
    synchronized byte[] piece(int index) {
        return Json.toBytes(Optional.ofNullable(pieces.remove(index)).orElseThrow(SurveyCollector::handedOver));
    }

    private static ClusterException handedOver() {
        return new ClusterException("A node was asked twice for what it had read of the model's source");
    }

    @Override
    public void close() {
        closed = true;
        claim.close();
        claimsOfLanes.forEach(SurveyMemory.Claim::close);
    }
}
