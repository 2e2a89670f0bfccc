package dev.weft.training.job.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.training.job.protocol.JobCalls.ScoreAnswer;
import dev.weft.training.job.protocol.JobCalls.Scored;
import dev.weft.training.job.protocol.JobCalls.Scoring;
import dev.weft.training.job.protocol.RunId;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class AttemptScoringTest {
    private static final Peer NODE = new Peer.Named("a", new Address("node", 7000));
    private static final Scoring ORDER = new Scoring(new RunId(1, 1), 7, 7, new byte[0], new byte[0]);
    private static final Scored SCORED = new Scored(List.of(), Optional.empty());
    private static final ScoreAnswer DONE = new ScoreAnswer(Optional.of(SCORED));

    @Test
    void anOrderThatIsLostOrStillBeingScoredIsSoonSentAgain() {
        var silence = new Unreachable(NODE, "no answer", new SocketTimeoutException());
        assertThat(ask(silence, new ScoreAnswer(Optional.empty()), silence, DONE))
                .isSameAs(SCORED);
    }

    @Test
    void aNodeThatIsDownEndsTheScoringAtOnce() {
        var refusal = new Unreachable(NODE, "it refuses", new ConnectException());
        assertThatThrownBy(() -> ask(refusal, DONE)).isSameAs(refusal);
    }

    private static Scored ask(Object... outcomesOfCalls) {
        Iterator<Object> outcomes = List.of(outcomesOfCalls).iterator();
        Rpc rpc = Reflection.newProxy(Rpc.class, (_, _, arguments) -> {
            assertThat(arguments[2]).isSameAs(ORDER);
            assertThat((Duration) arguments[3]).isLessThan(Duration.ofMinutes(1));
            Object outcome = outcomes.next();
            if (outcome instanceof Unreachable failure) {
                throw failure;
            }
            return outcome;
        });
        return AttemptScoring.ask(rpc, NODE, ORDER, Deadline.after(Duration.ofHours(1)));
    }
}
