package dev.weft.faults.record;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** One line of a record. Times are Unix milliseconds on the recorder's clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
    @JsonSubTypes.Type(Event.Setup.class), @JsonSubTypes.Type(Event.Call.class),
    @JsonSubTypes.Type(Event.Fault.class), @JsonSubTypes.Type(Event.Trouble.class),
    @JsonSubTypes.Type(Event.Shortcut.class)
})
public sealed interface Event {
    /** The first line. Every model of the run is trained to {@code target}. */
    record Setup(int format, long seed, int nodes, List<String> gateways, int target) implements Event {
        public static final int FORMAT = 1;
    }

    /**
     * A statement and its outcome. {@code subject} is a model or a table, and {@link Ask} says what {@code argument}
     * and the columns mean. With an {@code error}, a change may or may not have been made.
     */
    record Call(
            String client,
            String gateway,
            Ask ask,
            String subject,
            long argument,
            String sql,
            long start,
            long end,
            List<List<String>> rows,
            String error)
            implements Event {
        /** The client that reads the run without faults. */
        public static final String REFERENCE = "reference";

        /** The client that reads once the faults are over and the cluster says that it is well. */
        public static final String LAST = "last";

        public static final long NO_ARGUMENT = -1;

        public boolean succeeded() {
            return error == null;
        }

        /** Whether it succeeded, or was told that there is no such thing. */
        @JsonIgnore
        public boolean isAnswered() {
            return succeeded() || Advice.in(error) == Advice.NO_SUCH_THING;
        }

        /** Another meaning of this call, with the same times and outcome. */
        public Call as(Ask ask, String subject, long argument, List<List<String>> rows) {
            return new Call(client, gateway, ask, subject, argument, sql, start, end, rows, error);
        }

        @JsonIgnore
        public boolean isNightly() {
            return subject.contains(Nights.INFIX);
        }

        /** This call as it would be if the client had heard nothing. */
        public Call unanswered() {
            return new Call(client, gateway, ask, subject, argument, sql, start, end, List.of(), "No answer");
        }

        public String describe() {
            return "%s's %s of %s at %s (%d to %d)".formatted(client, ask, subject, gateway, start, end);
        }
    }

    /**
     * In force from {@code start} to {@code end}. A partition's nodes are one of its two sides. Faults
     * with the same {@code storm} above 0 came without a wait for recovery between them.
     */
    record Fault(String kind, Effect effect, List<String> nodes, long start, long end, int storm) implements Event {
        public Fault(String kind, Effect effect, List<String> nodes, long start, long end) {
            this(kind, effect, nodes, start, end, 0);
        }

        public boolean overlaps(long from, long to) {
            return start <= to && from <= end;
        }
    }

    /** A statement was answered without a query of its own: with a shared result, or on the short path. */
    record Shortcut(long at, String gateway, String sql) implements Event {}

    /** Something that no fault excuses: a node that exits by itself, or a cluster that does not recover. */
    record Trouble(long at, String what) implements Event {}
}
