package dev.weft.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.raft.WitnessSchedule.Breach;
import dev.weft.simulation.machine.Seeds;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules for witnesses and for restarts, over a model of Raft. {@link Seeds} says how to run more schedules, or one. */
final class WitnessSimulationTest {
    private static final int SEARCH_MAX = 100_000;

    @Test
    void nothingConfirmedIsLostOrForkedOrMissedByARead() {
        int count = Seeds.count(400);
        Map<String, Long> events = Seeds.run(count, seed -> WitnessSchedule.run(seed, Plant.NONE, Breach.NONE));
        if (count >= 400) {
            assertThat(events)
                    .containsKeys(
                            "resumed",
                            "resumed as a leader",
                            "put back to an old disk",
                            "stopped by a witness",
                            "rejoined by witnesses",
                            "cut a twin",
                            "named a panel of 1 and a core");
        }
    }

    /** Some take thousands of schedules to show. So each search begins at a seed that does, until the model is changed. */
    @ParameterizedTest
    @CsvSource({
        "MAJORITY_COMMITS, 24, confirmed",
        "MAJORITY_ELECTS, 0, confirmed",
        "MAJORITY_READS, 85, A read",
        "READS_AT_THE_LEADERS_COMMIT, 236, A read",
        "ENTRIES_HAVE_NO_NONCE, 0, confirmed",
        "VOTES_OF_FORKED_LOGS_COUNT, 1005, confirmed",
        "FORKED_CANDIDATE_KEEPS_ITS_LOG, 2123, does not serve",
        "FORKED_CANDIDATE_DROPS_WHAT_WAS_WITNESSED, 17644, confirmed",
        "WITNESS_PROMISES_NOTHING, 664, confirmed",
        "WITNESS_TAKES_ANY_ENTRY_OF_ITS_TERM, 2848, confirmed",
        "EMPTY_WITNESS_KEEPS_ITS_SEAT, 106, confirmed",
        "NEW_PANEL_COUNTS_ALONE, 497, confirmed",
        "NEW_PANEL_COUNTS_ONCE_COMMITTED, 1630, confirmed",
        "ANY_MAJORITY_GOES_ON_WITHOUT_A_SINGLE_WITNESS, 194, confirmed",
        "REJOINS_WITHOUT_HEARING_WITNESSES, 172, confirmed",
        "REJOINS_WITH_A_VOUCHER_OUTSIDE_THE_CORE, 242, confirmed"
    })
    void eachRuleIsNeeded(Plant plant, long firstSeed, String failure) {
        assertThatSomeScheduleFails(firstSeed, plant, Breach.NONE, failure);
    }

    /** These are the assumptions in docs/guarantees.md. */
    @ParameterizedTest
    @CsvSource({"RESUMED_WITHOUT_A_BINDING_PANEL", "MOST_GATEWAYS_FORGET"})
    void eachAssumptionIsNeeded(Breach breach) {
        assertThatSomeScheduleFails(0, Plant.NONE, breach, "confirmed");
    }

    private static void assertThatSomeScheduleFails(long firstSeed, Plant plant, Breach breach, String failure) {
        assertThat(LongStream.range(firstSeed, firstSeed + SEARCH_MAX)
                        .filter(seed -> outcomeOf(seed, plant, breach).contains(failure))
                        .boxed()
                        .findFirst())
                .hasValueSatisfying(seed -> assertThat(outcomeOf(seed, Plant.NONE, Breach.NONE))
                        .as("seed %d under all the rules", seed)
                        .isEmpty());
    }

    /** The referee's complaint, or nothing. */
    private static String outcomeOf(long seed, Plant plant, Breach breach) {
        try {
            WitnessSchedule.run(seed, plant, breach);
            return "";
        } catch (AssertionError complaint) {
            return complaint.getMessage();
        }
    }
}
