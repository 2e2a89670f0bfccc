package dev.weft.training.input.scan;

import dev.weft.training.input.order.Window;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Deals the examples in a bucket of rows to their segments, and shelves those that fall in their windows. The examples of different rows that share a
 * hash are numbered on from one to the next.
 */
final class ExampleDealer {
    /** What must be added to the counts where the tally has taken different rows for copies. */
    final DrawCounts correction;

    private final DrawRules rules;
    private final SpoolPieceWriter dealt;
    private final SpoolPieceWriter.Batch batch = new SpoolPieceWriter.Batch();
    private final ByteSink payload = new ByteSink();
    private final int[] copiesBySlot;
    private final int[] slotsReached;

    ExampleDealer(SourceScan.Draw draw, SpoolPieceWriter dealt) {
        this.dealt = dealt;
        rules = new DrawRules(draw);
        correction = DrawCounts.none(draw);
        copiesBySlot = new int[draw.examples().slots()];
        slotsReached = new int[copiesBySlot.length];
    }

    /** Deals what a {@link DrawCollector} has shelved in one slot, where every copy is an example. */
    void dealDrawn(SpoolRecords part, int slot) {
        int stratum = (int) IntStream.range(1, rules.examples.windows().size())
                .filter(later -> rules.examples.firstSlotOf(later) <= slot)
                .count();
        part.forEachHash(true, (content, rows) -> {
            long next = 0;
            for (SpoolRecords.Row row : rows) {
                deal(stratum, content, next, row.copies(), part.payload(row.record()));
                next += row.copies();
            }
        });
        dealt.take(batch);
    }

    /** Deals what a {@link GatherCollector} has shelved. */
    void dealGathered(SpoolRecords part) {
        part.forEachHash(true, (content, rows) -> {
            long[] examples = new long[rules.examples.windows().size()];
            Map<Lot, long[]> copiesAndTrained = new HashMap<>();
            for (SpoolRecords.Row row : rows) {
                MemorySegment bytes = part.payload(row.record());
                long length = GatherCollector.lengthOfExample(bytes);
                Lot lot = Lot.read(content, new ByteCursor(bytes, length));
                rules.requireDivisible(lot, row.copies());
                int stratum = rules.stratumOf(lot);
                long trained = rules.trainedAmong(lot, row.copies());
                deal(stratum, content, examples[stratum], trained * rules.portionsOf(lot), bytes.asSlice(0, length));
                examples[stratum] += trained * rules.portionsOf(lot);
                if (rows.size() > 1) {
                    DrawCounts.addUp(
                            copiesAndTrained.computeIfAbsent(lot, _ -> new long[2]),
                            new long[] {row.copies(), trained});
                }
            }
            copiesAndTrained.forEach(
                    (lot, counts) -> recount(content, lot, counts[1] - rules.trainedAmong(lot, counts[0]), examples));
        });
        dealt.take(batch);
    }

    /** @param examples of the hash, by stratum. They are brought nearer to what the tally found */
    private void recount(long content, Lot lot, long missed, long[] examples) {
        int stratum = rules.stratumOf(lot);
        long tallied = examples[stratum] - missed * rules.portionsOf(lot);
        correction.addRows(lot, rules.portionsOf(lot), missed, -missed);
        correction.spread(stratum, rules.windowOf(lot), content, tallied, examples[stratum]);
        examples[stratum] = tallied;
    }

    private void deal(int stratum, long content, long first, long copies, MemorySegment example) {
        Window window = rules.examples.windows().get(stratum);
        int firstSlot = rules.examples.firstSlotOf(stratum);
        int reached = 0;
        for (long copy = first; copy < first + copies; copy++) {
            int slot = window.slotOf(content, copy);
            if (slot < window.size() && copiesBySlot[slot]++ == 0) {
                slotsReached[reached++] = slot;
            }
        }
        payload.clear();
        payload.put(example);
        for (int index = 0; index < reached; index++) {
            int slot = slotsReached[index];
            batch.add(firstSlot + slot, content, copiesBySlot[slot], payload, 0, payload.size());
            copiesBySlot[slot] = 0;
            if (batch.isFull()) {
                dealt.take(batch);
            }
        }
    }
}
