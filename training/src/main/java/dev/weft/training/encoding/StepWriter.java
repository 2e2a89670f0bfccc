package dev.weft.training.encoding;

import com.google.common.primitives.Ints;

/** Writes the {@link Feature.Steps} of a series. */
final class StepWriter implements FeatureEncoder.Writer {
    private final Feature.Steps steps;
    private final Feature.Scaling[] scalings;
    private final int[] flagged;

    StepWriter(Feature.Steps steps) {
        this.steps = steps;
        scalings = steps.series().step().elements().toArray(Feature.Scaling[]::new);
        flagged = Ints.toArray(steps.series().step().flagged());
    }

    @Override
    public void write(Cells cells, int row, float[] into, int offset) {
        if (cells.isNull(row)) {
            return;
        }
        Feature.Series series = steps.series();
        double[] readings = series.view(cells).readings(row);

        int kept = Math.min(series.kept(), readings.length / scalings.length);
        int at = offset + steps.width() - kept * steps.stepWidth();
        for (int first = readings.length - kept * scalings.length; first < readings.length; first += scalings.length) {
            for (int channel = 0; channel < scalings.length; channel++) {
                into[at++] = scalings[channel].apply(readings[first + channel]);
            }
            for (int channel : flagged) {
                into[at++] = Double.isFinite(readings[first + channel]) ? 0 : 1;
            }
            into[at++] = 1;
        }
    }
}
