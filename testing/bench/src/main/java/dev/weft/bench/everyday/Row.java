package dev.weft.bench.everyday;

import java.util.Locale;
import java.util.Optional;

/** A row of the table. */
record Row(String work, String weft, String peer, String ratio, Answers answers) {
    static final String HEADER = "| Work | Weft: median (range) | Peer | Ratio | Answers |\n|---|---|---|--:|---|";

    static Row alone(String work, String weft, Answers answers) {
        return new Row(work, weft, "", "", answers);
    }

    static Row beside(String work, Times ours, String peer, Optional<Times> theirs, Answers answers) {
        return new Row(
                work,
                ours.toString(),
                peer + ": " + theirs.map(Times::toString).orElse("not installed"),
                theirs.map(times -> String.format(Locale.ROOT, "%.1f", ours.median() / times.median()))
                        .orElse(""),
                answers);
    }

    String line() {
        return "| " + String.join(" | ", work, weft, peer, ratio, answers.toString()) + " |";
    }
}
