package dev.weft.sql.models.input;

import static com.google.common.base.Preconditions.checkState;

import dev.weft.cluster.base.Json;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.query.Staging;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SourceStages;
import dev.weft.training.input.scan.SourceStages.Stage;
import dev.weft.training.input.scan.WantedRows;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Tells the optimizer which part of a scan's {@link SourceStages} one query is. */
record PlanCut(SourceScan.Task task, Function<Outline, Step> step) implements Staging {
    static Staging writing(SourceScan scan, SourceStages plan, Stage stage) {
        return new PlanCut(scan.task(), outline -> {
            requireAsPlanned(outline, plan);
            var function = new StageFunction.Write(
                    Json.write(scan),
                    outline.branches().get(stage.branch()).types(),
                    stage.choice().map(outline.choices()::get).map(choice -> columnsOf(choice, scan.task())),
                    stage.choice()
                            .map(choice -> !outline.choices().get(choice).merged())
                            .or(() -> stage.linkTo()
                                    .map(link -> !outline.links().get(link).merged()))
                            .orElse(false),
                    stage.partition().isPresent() ? plan.buckets() : 1,
                    plan.buckets(),
                    stage.linksFrom().size());
            return new Write(
                    stage.branch(), stage.choice(), stage.partition(), stage.linkTo(), stage.linksFrom(), function);
        });
    }

    static Staging reading(SourceScan scan, SourceStages plan, int bucket) {
        return new PlanCut(scan.task(), outline -> {
            requireAsPlanned(outline, plan);
            Map<Integer, ConnectorTableFunctionHandle> functions = new HashMap<>();
            for (int number = 0; number < plan.stages().size(); number++) {
                Stage stage = plan.stages().get(number);
                functions.put(
                        stage.branch(),
                        new StageFunction.Read(
                                scan.id(), number, stage.partition().isPresent() ? bucket : 0));
            }
            return new Read(functions);
        });
    }

    private static void requireAsPlanned(Outline outline, SourceStages plan) {
        checkState(
                StagePlanner.digestOf(outline).equals(plan.outline()), "The source's plan has changed during its scan");
    }

    private static InputColumns columnsOf(Choice choice, SourceScan.Task task) {
        List<String> all = task.wantedRows().orElseThrow().columns();
        return new InputColumns(choice.known().stream().map(all::get).toList(), choice.types(), choice.known());
    }

    @Override
    public List<Integer> choosingColumns() {
        return task.wantedRows().map(WantedRows::columns).orElse(List.of()).stream()
                .map(task.columns()::indexOf)
                .toList();
    }

    @Override
    public Step stepFor(Outline outline) {
        return step.apply(outline);
    }
}
