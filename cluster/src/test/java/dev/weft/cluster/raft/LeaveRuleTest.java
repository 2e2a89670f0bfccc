package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways are digits, and workers are letters. */
final class LeaveRuleTest {
    @ParameterizedTest
    @CsvSource({
        "123,   '',    1, 23,    ''",
        "123,   '',    1, 2,     another gateway",
        "12345, '',    1, 23,    another gateway",
        "123,   abc,   a, 123bc, ''",
        "123,   abc,   a, 123b,  another witness",
        "12345, a,     a, 1234,  ''",
        "12345, a,     1, 234a,  ''",
        "12345, a,     a, 123,   another gateway or witness",
        "123,   abc,   a, 12bc,  ''",
        "123,   abc,   a, 12bd,  another witness",
        "123,   abc,   1, 23a,   another witness",
        "123,   abc,   d, 12a,   ''",
        "123,   abc,   1ad, 23bc, ''",
        "123,   abc,   1ab, 23cd, another witness",
        "123,   '',    12, 3,    another gateway",
        "1,     abcde, abc, 1de, another witness",
        "123,   a,     a, 12,    ''",
        "123,   ab,    1a, 23b,  ''",
        "123,   ab,    a, 123,   another witness",
        "12345, ab,    12, 345ab, ''",
        "12345, ab,    a, 123b,  another gateway or witness",
        "123,   abcd,  a, 123bc, another witness",
        "1,     ab,    a, 1b,    ''",
        "1,     ab,    a, 1,     another witness",
        "1,     abcde, a, 1bcd,  ''",
        "1,     abcde, a, 1bcf,  another witness",
        "1,     abcde, 1, abcde, ''"
    })
    void nodesGoOnlyIfTheRestCanCommit(String voters, String seated, String leavers, String staying, String awaited) {
        Panel panel = new Panel(1, each(seated, at -> new Panel.Seat(at.host(), at, 1)), Set.of());
        Jury jury = new Jury(each(seated, at -> new Jury.Juror(at.host(), at)), Set.of());
        boolean alone = voters.length() == 1;
        Quorum quorum = new Quorum(new Voters(each(voters, at -> at), Set.of()), List.of(alone ? Panel.NONE : panel));
        assertThat(new LeaveRule(quorum, alone ? jury : Jury.NONE)
                        .waitsFor(each(leavers, at -> at), each(staying, at -> at)))
                .isEqualTo(awaited.isEmpty() ? Optional.empty() : Optional.of(awaited + " to be back"));
    }

    private static <T> Set<T> each(String nodes, Function<Address, T> make) {
        return nodes.chars()
                .mapToObj(node -> make.apply(new Address(Character.toString(node), 1)))
                .collect(toSet());
    }
}
