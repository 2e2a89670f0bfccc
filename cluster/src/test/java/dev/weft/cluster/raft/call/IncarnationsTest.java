package dev.weft.cluster.raft.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.raft.call.Incarnations.Incarnation;
import dev.weft.cluster.rpc.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IncarnationsTest {
    private static final Address GATEWAY = new Address("g", 1);

    @TempDir
    Path directory;

    @Test
    void aSupersededLifeStaysSoThroughARestartAndTheNextOutranksAClockThatWasAhead() {
        Incarnation original = open().begin(GATEWAY);
        Incarnation clone = new Incarnation(GATEWAY, original.number() * 2, 0);
        open().hear(List.of(clone));

        Incarnations restarted = open();
        restarted.hear(List.of(original));
        assertThat(restarted.all()).containsExactly(clone);
        assertThat(restarted.begin(GATEWAY).number()).isGreaterThan(clone.number());
    }

    @Test
    void aDamagedFileIsAnEmptyOne() throws IOException {
        Files.writeString(directory.resolve("lives.json"), "{\"format\":1,\"lives\":[{\"number\":1}]}");
        assertThat(open().all()).isEmpty();
    }

    private Incarnations open() {
        return new Incarnations(directory.resolve("lives.json"));
    }
}
