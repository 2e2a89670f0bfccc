package dev.weft.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.bind.Binder;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.syntax.ProgramParser;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.print.PlanPrinter;
import dev.weft.planner.print.TemplatePrinter;
import dev.weft.planner.schedule.FrameScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Takes the model on the page {@code core/README.md} through every form, and compares each with the block that
 * the page shows for it. With -Dgolden.rewrite=true the page takes the new output; check that its prose still holds.
 * That saves editing by hand after an intended change, and is off because the page then cannot be found wrong. See
 * CONTRIBUTING.md.
 */
final class WalkthroughTest {
    private static final Path PAGE = Path.of("../../core/README.md");
    private static final Pattern PRINTED = Pattern.compile("(?s)(<!-- printed: ([\\w ]+) -->\n```text\n).*?```");
    private static final Signature SIGNATURE = new Signature(4, 3, 1, 0, Map.of("learning_rate", 0.1));

    @Test
    void thePageShowsWhatThePlannerMakes() throws IOException {
        String page = Files.readString(PAGE);
        Map<String, String> forms =
                formsOf(find("(?s)\nUSING RECURSIVE\n(.*?);", page), find("geometry = '(.*?)'", page));

        String printed = PRINTED.matcher(page)
                .replaceAll(block -> Matcher.quoteReplacement(block.group(1) + forms.remove(block.group(2)) + "```"));
        if (Boolean.getBoolean("golden.rewrite")) {
            Files.writeString(PAGE, printed);
        }
        assertThat(PAGE).hasContent(printed);
        assertThat(forms).as("forms that the page leaves out").isEmpty();
    }

    private static Map<String, String> formsOf(String text, String geometry) {
        Map<String, String> forms = new HashMap<>();
        var parsed = ProgramParser.parse(text);
        forms.put(
                "templates",
                TemplatePrinter.print(Binder.bind(parsed, SIGNATURE)
                        .subList(0, parsed.definitions().size())));

        Program program = ProgramCompiler.bind(text, SIGNATURE);
        forms.put("step 0", PlanPrinter.print(program.step(0)));
        forms.put("step 1", PlanPrinter.print(program.step(1)));

        Frame frame = Planner.steadyIteration(program);
        forms.put("frame", PlanPrinter.print(frame));

        var machines = Collections.nCopies(2, new Machine(100e9, 1, 1_000_000_000));
        Layout layout = Planner.plan(program, Geometry.parse(geometry), machines, LinkCosts.NETWORK)
                .layout();
        forms.put("layout", PlanPrinter.print(layout));

        for (int node = 0; node < layout.nodeCount(); node++) {
            int self = node;
            var scheduler = new FrameScheduler(layout, frame, other -> other == self);
            scheduler.resume(program, 0);
            forms.put(
                    "tasks of node " + node,
                    PlanPrinter.print(scheduler.next(frame).tasks(), layout));
        }
        return forms;
    }

    private static String find(String regex, String page) {
        return Pattern.compile(regex)
                .matcher(page)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }
}
