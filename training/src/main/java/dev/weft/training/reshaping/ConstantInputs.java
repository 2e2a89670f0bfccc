package dev.weft.training.reshaping;

import com.google.common.collect.Streams;
import dev.weft.training.encoding.CalendarCycle;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.Feature.Scaling;
import dev.weft.training.reshaping.Carryover.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Brings to life the inputs of a kept feature that were held constant, and vary by now. They were fed as 0, so with weights of 0 no prediction moves. */
final class ConstantInputs {
    private final List<List<Term>> inputs;
    private boolean changed;

    private ConstantInputs(KeptFeature kept) {
        inputs = new ArrayList<>(kept.inputs());
    }

    static KeptFeature renewed(KeptFeature kept, Feature fitted, double maskRate) {
        var renewal = new ConstantInputs(kept);
        Feature feature = switch (kept.feature()) {
            case Feature.Numeric was when fitted instanceof Feature.Numeric now -> renewal.number(was, now);
            case Feature.Moment was when fitted instanceof Feature.Moment now -> renewal.moment(was, now, maskRate);
            case Feature.Vector was when fitted instanceof Feature.Vector now -> renewal.vector(was, now);
            case Feature.Series was
            when fitted instanceof Feature.Series now ->
                new Feature.Series(
                        was.column(),
                        was.input(),
                        was.channels(),
                        renewal.vector(was.summaries(), now.summaries()),
                        was.step(),
                        was.kept(),
                        was.maskRate());
            case Feature.Bag was when fitted instanceof Feature.Bag now -> renewal.bag(was, now);
            default -> kept.feature();
        };
        String change = feature instanceof Feature.Moment ? "gains waves" : "no longer constant";
        return renewal.changed
                ? new KeptFeature(
                        feature,
                        renewal.inputs,
                        Optional.of(kept.change()
                                .map(first -> first + "; " + change)
                                .orElse(change)))
                : kept;
    }

    private Feature number(Feature.Numeric was, Feature.Numeric now) {
        if (!was.scaling().isConstant() || now.scaling().isConstant()) {
            return was;
        }
        var number = new Feature.Numeric(was.column(), now.scaling(), was.flagsNull(), now.bins());
        List<Term> flag = was.flagsNull() ? inputs.get(1) : List.of();
        inputs.clear();
        IntStream.range(0, number.width()).forEach(input -> inputs.add(input == 1 ? flag : List.of()));
        changed = true;
        return number;
    }

    private Feature.Vector vector(Feature.Vector was, Feature.Vector now) {
        return new Feature.Vector(was.column(), scalings(was.elements(), now.elements()::get, 0), was.flagged());
    }

    private Feature moment(Feature.Moment was, Feature.Moment now, double maskRate) {
        List<Scaling> waves = new ArrayList<>();
        List<CalendarCycle> cycles = new ArrayList<>(was.cycles());
        for (CalendarCycle cycle : was.cycles()) {
            List<Scaling> found = wavesOf(now.cycles().contains(cycle) ? now : was, cycle);
            waves.addAll(scalings(wavesOf(was, cycle), found::get, was.cyclesStart() + waves.size()));
        }
        for (CalendarCycle cycle : now.cycles()) {
            if (!cycles.contains(cycle)) {
                inputs.addAll(was.cyclesStart() + waves.size(), Collections.nCopies(2, List.of()));
                cycles.add(cycle);
                waves.addAll(wavesOf(now, cycle));
                changed = true;
            }
        }
        Scaling line = was.cyclesOnly()
                ? was.scaling()
                : scalings(List.of(was.scaling()), _ -> now.scaling(), 0).getFirst();
        return new Feature.Moment(
                was.column(), line, cycles, was.cyclesOnly(), waves, was.flagsNull(), was.flagsNull() ? 0 : maskRate);
    }

    private static List<Scaling> wavesOf(Feature.Moment moment, CalendarCycle cycle) {
        int sine = 2 * moment.cycles().indexOf(cycle);
        return moment.waves().subList(sine, sine + 2);
    }

    private Feature bag(Feature.Bag was, Feature.Bag now) {
        Map<String, Scaling> found = new HashMap<>();
        Streams.forEachPair(now.terms().stream(), now.weights().stream(), found::put);
        List<Scaling> weights = scalings(
                was.weights(),
                term -> term < was.terms().size()
                        ? found.getOrDefault(
                                was.terms().get(term), was.weights().get(term))
                        : was.weights().get(term),
                0);
        return new Feature.Bag(was.column(), was.terms(), weights, was.flagsEmpty(), was.maskRate());
    }

    /** @param first the input of the first scaling, among the feature's own */
    private List<Scaling> scalings(List<Scaling> was, IntFunction<Scaling> now, int first) {
        List<Scaling> scalings = new ArrayList<>(was);
        for (int at = 0; at < was.size(); at++) {
            if (was.get(at).isConstant() && !now.apply(at).isConstant()) {
                scalings.set(at, now.apply(at));
                inputs.set(first + at, List.of());
                changed = true;
            }
        }
        return scalings;
    }
}
