package dev.weft.acceptance.tables;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The form of a lookup in {@code items}, with random expressions that fail for some rows and literals. */
final class RandomLookup {
    private static final int DEPTH = 3;

    /** An operand: a number, a text or a condition. */
    private static final Pattern OPERAND = Pattern.compile("<([ntc])>");

    /** A literal: a number or a text. */
    private static final Pattern LITERAL = Pattern.compile("\\$([nt])");

    private static final Map<String, List<String>> LEAVES = Map.of(
            "n", List.of("id", "kind", "$n"),
            "t", List.of("name", "note", "$t"),
            "c", List.of("kind = $n", "note IS NULL", "name < $t"));

    private static final Map<String, List<String>> CALLS = Map.of(
            "n",
            List.of(
                    "(<n> + <n>)",
                    "(<n> / kind)",
                    "try(<n> % kind)",
                    "length(<t>)",
                    "try_cast(<t> AS bigint)",
                    "if(<c>, <n>, <n>)",
                    "element_at(transform(ARRAY[<n>], x -> x + id), 1)"),
            "t",
            List.of(
                    "(<t> || <t>)",
                    "CAST(<n> AS varchar)",
                    "nullif(<t>, <t>)",
                    "coalesce(note, <t>)",
                    "coalesce(note, fail($t))",
                    "CASE WHEN <c> THEN <t> ELSE fail('no ' || name) END"),
            "c",
            List.of("(<n> < <n>)", "(<t> = <t>)", "(<n> IN ($n, $n))", "(NOT (<c>))", "(<t> IS NULL)"));

    private static final Map<String, List<String>> LITERALS =
            Map.of("n", List.of("0", "1", "2", "7", "14"), "t", List.of("''", "'7'", "'item 2'", "'it''s'"));

    private final Random random;
    private final String form;

    RandomLookup(long seed) {
        random = new Random(new Random(seed).nextLong());
        form = expand(
                pick(List.of(
                        "SELECT <t> FROM items WHERE id = $n",
                        "SELECT id, <n> FROM items WHERE id = $n",
                        "SELECT id FROM items WHERE id = $n AND if(id = $n, true, <c>)",
                        "SELECT id, <t> FROM items WHERE id IN ($n, 3) ORDER BY id")),
                DEPTH);
    }

    /** The same form each time, with other literals. */
    String nextStatement() {
        return LITERAL.matcher(form).replaceAll(literal -> pick(LITERALS.getOrDefault(literal.group(1), List.of())));
    }

    private String expand(String text, int depth) {
        return OPERAND.matcher(text).replaceAll(operand -> {
            Map<String, List<String>> choices = random.nextInt(DEPTH) < depth ? CALLS : LEAVES;
            return Matcher.quoteReplacement(expand(pick(choices.getOrDefault(operand.group(1), List.of())), depth - 1));
        });
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
