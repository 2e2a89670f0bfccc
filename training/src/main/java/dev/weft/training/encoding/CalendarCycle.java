package dev.weft.training.encoding;

/** A period of the calendar, in which the end is next to the beginning. */
public enum CalendarCycle {
    DAY(1),
    WEEK(7),
    YEAR(365.2425);

    private final double days;

    CalendarCycle(double days) {
        this.days = days;
    }

    public double days() {
        return days;
    }

    /** The angle of a moment, given in days since 1970. */
    double angle(double moment) {
        double turns = moment / days;
        return 2 * Math.PI * (turns - Math.floor(turns));
    }

    /** Which of so many equal parts of the cycle a moment falls in, from 0. */
    public int part(double moment, int parts) {
        return Math.min(parts - 1, (int) (angle(moment) / (2 * Math.PI) * parts));
    }
}
