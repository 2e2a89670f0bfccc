package dev.weft.training.job.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.training.job.protocol.JobCalls.StartAnswer;
import dev.weft.training.job.protocol.RunId;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class BackgroundStartsTest {
    @Test
    void aSlowStartIsAnsweredMeanwhileAndRunsOnceOnAThreadThatCarriesNoCalls() throws InterruptedException {
        BackgroundStarts starts = new BackgroundStarts();
        CountDownLatch bound = new CountDownLatch(1);
        List<Thread> threads = new CopyOnWriteArrayList<>();
        Callable<Boolean> start = () -> {
            threads.add(Thread.currentThread());
            return bound.await(1, TimeUnit.MINUTES);
        };
        RunId run = new RunId(1, 1);

        StartAnswer answer = starts.ask(run, start);
        assertThat(answer).isEqualTo(StartAnswer.STARTING);
        bound.countDown();
        while (answer == StartAnswer.STARTING) {
            answer = starts.ask(run, start);
        }

        assertThat(answer).isEqualTo(StartAnswer.STARTED);
        assertThat(threads).singleElement().matches(thread -> !thread.isVirtual());
    }
}
