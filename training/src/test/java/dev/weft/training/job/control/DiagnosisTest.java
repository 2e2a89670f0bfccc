package dev.weft.training.job.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.executor.ScratchException;
import dev.weft.training.input.FeedException;
import dev.weft.training.job.control.Diagnosis.Outlook;
import dev.weft.training.model.ModelException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class DiagnosisTest {
    @Test
    void aFailureIsJudgedByItsTypeOnWhicheverNodeItWasThrown() {
        Map.<Throwable, Outlook>of(
                        ModelException.invalid("the node is down"),
                        Outlook.FINAL,
                        new FeedException("division by zero"),
                        Outlook.FINAL,
                        new StackOverflowError(),
                        Outlook.FINAL,
                        new ClusterException("File 7 is lost"),
                        Outlook.PASSING,
                        new UncheckedIOException(new IOException("no space")),
                        Outlook.PASSING,
                        new ScratchException("a page came back damaged", null),
                        Outlook.PASSING,
                        new NullPointerException(),
                        Outlook.SUSPECT,
                        new NoClassDefFoundError(),
                        Outlook.SUSPECT)
                .forEach((failure, outlook) -> {
                    assertThat(Diagnosis.of(failure).outlook())
                            .as("%s", failure)
                            .isEqualTo(outlook);
                    assertThat(Diagnosis.of(RemoteFailure.of(failure)).outlook())
                            .as("%s, on another node", failure)
                            .isEqualTo(outlook);
                });
    }
}
