package dev.weft.language.network;

import dev.weft.language.Slot;
import dev.weft.language.syntax.TextPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Tables of one family that MINIMIZE treats alike.
 *
 * @param patterns the brackets after the iteration's that define them, as in {@code [l:1...3]}
 * @param indices what refers to one of them, as in {@code [l]}
 * @param keyed whether they have a row for each key, which other tables of their family need not
 */
record TrainedTables(
        TextPosition position, String family, String patterns, String indices, boolean keyed, Layer layer) {
    /**
     * All of this family's tables that have no keys, in runs of neighbours that are the same kind of layer.
     *
     * @param variable a name for the index that varies in a run
     */
    List<TrainedTables> familyByLayer(SequencedMap<Slot, Layer> layers, String variable) {
        List<Map.Entry<Slot, Layer>> members = layers.entrySet().stream()
                .filter(member -> member.getKey().family().equals(family))
                .toList();
        List<TrainedTables> runs = new ArrayList<>();
        int first = 0;
        for (int last = 0; last < members.size(); last++) {
            if (last + 1 == members.size() || !continues(members.get(last), members.get(last + 1))) {
                runs.add(run(
                        members.get(first).getKey(),
                        last - first,
                        members.get(first).getValue(),
                        variable));
                first = last + 1;
            }
        }
        return runs;
    }

    private static boolean continues(Map.Entry<Slot, Layer> one, Map.Entry<Slot, Layer> next) {
        return one.getValue().equals(next.getValue())
                && outerBrackets(one.getKey()).equals(outerBrackets(next.getKey()))
                && one.getKey().indices().getLast() + 1
                        == next.getKey().indices().getLast();
    }

    private TrainedTables run(Slot first, int more, Layer kind, String variable) {
        if (first.indices().isEmpty()) {
            return new TrainedTables(position, family, "", "", false, kind);
        }
        String outer = outerBrackets(first);
        int from = first.indices().getLast();
        String range = "%s[%s:%d...%d]".formatted(outer, variable, from, from + more);
        return new TrainedTables(position, family, range, outer + "[" + variable + "]", false, kind);
    }

    private static String outerBrackets(Slot slot) {
        return new Slot("", slot.indices().subList(0, slot.indices().size() - 1)).toString();
    }
}
