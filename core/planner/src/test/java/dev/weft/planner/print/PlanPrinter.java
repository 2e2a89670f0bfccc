package dev.weft.planner.print;

import static dev.weft.planner.print.TemplatePrinter.call;
import static java.util.stream.Collectors.joining;

import dev.weft.language.Operator;
import dev.weft.language.Step;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.View;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;

/** Prints steps, frames, layouts and tasks, one line for each part. The value of operator n is called {@code %n}. */
public final class PlanPrinter {
    private PlanPrinter() {}

    public static String print(Step step) {
        return operators(step.operators(), id -> {
            List<String> uses = new ArrayList<>();
            step.state().forEach((slot, filler) -> {
                if (filler == id) {
                    uses.add(slot.toString());
                }
            });
            if (step.result().orElse(-1) == id) {
                uses.add("loss");
            }
            return String.join(", ", uses);
        });
    }

    public static String print(Frame frame) {
        return operators(
                frame.operators(),
                id -> frame.results().stream()
                        .filter(result -> result.operator() == id)
                        .map(result -> result instanceof Frame.State state
                                ? state.slot().toString()
                                : kind(result))
                        .collect(joining(", ")));
    }

    public static String print(Layout layout) {
        return "%s on %d nodes, in micro-batches of %d rows\n"
                        .formatted(layout.strategy(), layout.nodeCount(), layout.microBatch())
                + layout.homes().stream()
                        .flatMap(home -> home.tiles().stream()
                                .map(tile ->
                                        "%s %s is on node %d\n".formatted(home.slot(), rect(tile.rect()), tile.node())))
                        .collect(joining());
    }

    /** Each line says how many operations the task becomes, what it writes, what it does and what it reads. */
    public static String print(List<Task> tasks, Layout layout) {
        return tasks.stream()
                .map(task -> "%-4s %-16s %-15s %s"
                                .formatted(
                                        task.granularity() == Granularity.ONCE ? "" : task.sliceCount(layout) + " x",
                                        task.write().map(PlanPrinter::view).orElse(""),
                                        work(task.work()),
                                        task.reads().stream()
                                                .map(PlanPrinter::view)
                                                .collect(joining(", ")))
                                .stripTrailing()
                        + "\n")
                .collect(joining());
    }

    private static String operators(List<Operator> operators, IntFunction<String> uses) {
        var text = new StringBuilder();
        for (int id = 0; id < operators.size(); id++) {
            Operator operator = operators.get(id);
            String shape = operator.shape().rows() + " x " + operator.shape().cols();
            String use = uses.apply(id);
            text.append("%-4s %-7s %s%s\n"
                    .formatted("%" + id, shape, operator(operator), use.isEmpty() ? "" : "  -> " + use));
        }
        return text.toString();
    }

    private static String operator(Operator operator) {
        return switch (operator) {
            case Operator.Read read -> "read " + read.slot();
            case Operator.Batch batch -> "the batch's " + lower(batch.part());
            case Operator.Product product ->
                call(
                        "matmul",
                        "%" + product.left() + (product.transposeLeft() ? "'" : ""),
                        "%" + product.right() + (product.transposeRight() ? "'" : ""));
            case Operator.Apply apply -> formula(apply.formula(), apply);
            case Operator.Reduce reduce ->
                "%s of %%%d over its %s".formatted(lower(reduce.fold()), reduce.input(), lower(reduce.over()));
            default ->
                call(
                        kind(operator),
                        operator.inputs().stream().map(id -> "%" + id).toArray(String[]::new));
        };
    }

    private static String formula(Formula formula, Operator.Apply owner) {
        return switch (formula) {
            case Formula.Input input -> "%" + owner.inputs().get(input.index());
            case Formula.Constant constant -> TemplatePrinter.number(String.valueOf(constant.value()));
            case Formula.Parameter parameter -> "parameter " + parameter.index();
            case Formula.Random random -> call(random.distribution());
            case Formula.Unary unary -> call(unary.function(), formula(unary.operand(), owner));
            case Formula.Binary binary ->
                call(binary.function(), formula(binary.left(), owner), formula(binary.right(), owner));
            default -> formula.toString();
        };
    }

    private static String work(Work work) {
        return switch (work) {
            case Work.Import imported -> "import " + imported.slot();
            case Work.Export exported -> "export " + exported.slot();
            case Work.Keep kept -> "keep " + kept.slot();
            case Work.Fetch fetch -> "fetch " + lower(fetch.part());
            case Work.Send send -> "send to " + send.route();
            default -> kind(work);
        };
    }

    private static String view(View view) {
        return "%" + view.value() + rect(view.rect());
    }

    private static String rect(Rect rect) {
        return "[%d:%d, %d:%d]"
                .formatted(
                        rect.rows().from(),
                        rect.rows().to(),
                        rect.cols().from(),
                        rect.cols().to());
    }

    /** A record's name in lower-case words, such as "report loss". */
    private static String kind(Object record) {
        return lower(record.getClass().getSimpleName().replaceAll("(?<=.)[A-Z]", " $0"));
    }

    private static String lower(Object name) {
        return name.toString().toLowerCase(Locale.ROOT);
    }
}
